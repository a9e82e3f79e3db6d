package org.netquorum.topologyfile;

import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import javax.xml.stream.Location;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.jspecify.annotations.Nullable;
import org.netquorum.config.InvalidFileException;
import org.netquorum.topologyfile.ParsedGraph.Producer;

/** Parses GraphML with one flat graph. DTDs and external entities are never loaded. */
final class GraphmlParser {
  /** A {@code <key>} declaration; {@code domain} is its {@code for} attribute. */
  private record Key(
      String name, boolean isNumeric, String domain, @Nullable String defaultValue) {}

  /** Python's XML writers, which NetworkX uses, put single quotes in the declaration. */
  private static final String PYTHON_DECLARATION = "<?xml version='1.0' encoding='";

  private final Path file;
  private final boolean hasPythonDeclaration;
  private final XMLStreamReader reader;
  private final Map<String, Key> keys = new LinkedHashMap<>();
  private boolean hasIgraphComment;

  private GraphmlParser(Path file, XMLStreamReader reader, boolean hasPythonDeclaration) {
    this.hasPythonDeclaration = hasPythonDeclaration;
    this.file = file;
    this.reader = reader;
  }

  static ParsedGraph parse(Path file, byte[] content) throws InvalidFileException {
    XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    factory.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
    // Without a DTD these limits count only predefined entities such as &amp; (0 is no limit).
    factory.setProperty("jdk.xml.maxGeneralEntitySizeLimit", 0);
    factory.setProperty("jdk.xml.totalEntitySizeLimit", 0);
    String header =
        new String(
            content,
            0,
            Math.min(content.length, PYTHON_DECLARATION.length()),
            StandardCharsets.UTF_8);
    try {
      return new GraphmlParser(
              file,
              factory.createXMLStreamReader(new ByteArrayInputStream(content)),
              header.equals(PYTHON_DECLARATION))
          .parseDocument();
    } catch (XMLStreamException e) {
      String cause = String.valueOf(e.getMessage()).replaceFirst("(?s).*Message: ", "");
      Location location = e.getLocation();
      throw location == null
          ? new InvalidFileException(file, cause)
          : new InvalidFileException(
              file, location.getLineNumber(), location.getColumnNumber(), cause);
    }
  }

  private ParsedGraph parseDocument() throws XMLStreamException, InvalidFileException {
    if (!advanceToChild() || !reader.getLocalName().equals("graphml")) {
      throw createException("the root element must be <graphml>");
    }
    ParsedGraph graph = null;
    while (advanceToChild()) {
      switch (reader.getLocalName()) {
        case "key" -> parseKey();
        case "graph" -> {
          if (graph != null) {
            throw createException("a second <graph> is not supported");
          }
          graph = parseGraph();
        }
        default -> consumeText();
      }
    }
    if (graph == null) {
      throw createException("<graphml> contains no <graph>");
    }
    if (advanceToChild()) {
      throw createException("unexpected content after </graphml>");
    }
    return graph;
  }

  private void parseKey() throws XMLStreamException {
    String id = getAttribute("id", "");
    String name = getAttribute("attr.name", getAttribute("yfiles.type", id));
    boolean isNumeric = !getAttribute("attr.type", "string").equals("string");
    String domain = getAttribute("for", "all");
    String defaultValue = null;
    while (advanceToChild()) {
      boolean isDefault = reader.getLocalName().equals("default");
      String text = consumeText();
      defaultValue = isDefault ? text : defaultValue;
    }
    keys.put(id, new Key(name, isNumeric, domain, defaultValue));
  }

  private ParsedGraph parseGraph() throws XMLStreamException, InvalidFileException {
    ParsedGraph graph =
        new ParsedGraph(
            new ArrayList<>(),
            new ArrayList<>(),
            getAttribute("edgedefault", "undirected").equals("directed"),
            true,
            hasIgraphComment
                ? Producer.IGRAPH
                : hasNetworkxKeys() ? Producer.NETWORKX : Producer.OTHER);
    while (advanceToChild()) {
      switch (reader.getLocalName()) {
        case "node" -> graph.nodes().add(parseElement("node"));
        case "edge" -> graph.edges().add(parseElement("edge"));
        case "hyperedge" -> throw createException("<hyperedge> is not supported");
        default -> consumeText();
      }
    }
    return graph;
  }

  /** NetworkX numbers its keys and declares the last one first, or uses their names as ids. */
  private boolean hasNetworkxKeys() {
    return !keys.isEmpty()
        && (List.copyOf(keys.keySet()).getLast().equals("d0")
            || (hasPythonDeclaration
                && keys.entrySet().stream()
                    .allMatch(entry -> entry.getKey().equals(entry.getValue().name()))));
  }

  private Element parseElement(String domain) throws XMLStreamException, InvalidFileException {
    Location location = reader.getLocation();
    Element element = new Element(file, location.getLineNumber(), location.getColumnNumber());
    Set<String> statedNames = new HashSet<>();
    for (int index = 0; index < reader.getAttributeCount(); index++) {
      String name = reader.getAttributeLocalName(index);
      // Unless they are numbers, GraphML's own ports name the connection points of a drawing.
      if (!name.matches("(source|target)port")
          || reader.getAttributeValue(index).matches("[1-9][0-9]*")) {
        element.addValue(name, reader.getAttributeValue(index), false);
        statedNames.add(name);
      }
    }
    while (advanceToChild()) {
      if (reader.getLocalName().equals("graph")) {
        throw createException("a nested <graph> is not supported");
      }
      String keyId = getAttribute("key", "");
      Key key = keys.getOrDefault(keyId, new Key(keyId, false, domain, null));
      String value = consumeText();
      if (!value.isBlank()) {
        element.addValue(key.name(), value, key.isNumeric());
        statedNames.add(key.name());
      }
    }
    List<Key> defaultedKeys =
        keys.values().stream()
            .filter(key -> key.defaultValue() != null)
            .filter(key -> key.domain().equals(domain) || key.domain().equals("all"))
            .filter(key -> !statedNames.contains(key.name()))
            .filter(key ->
                LinkValues.findStandardKey(key.name()) == null || !element.hasValue(key.name()))
            .toList();
    for (Key key : defaultedKeys) {
      element.addValue(key.name(), key.defaultValue(), key.isNumeric());
    }
    return element;
  }

  /** Advances to the next child element; returns false at the end of the current element. */
  private boolean advanceToChild() throws XMLStreamException {
    while (reader.hasNext()) {
      int event = reader.next();
      hasIgraphComment |=
          event == XMLStreamConstants.COMMENT && reader.getText().contains("Created by igraph");
      if (event == XMLStreamConstants.START_ELEMENT || event == XMLStreamConstants.END_ELEMENT) {
        return event == XMLStreamConstants.START_ELEMENT;
      }
    }
    return false;
  }

  /** Consumes the current element and returns its text, including that of its descendants. */
  private String consumeText() throws XMLStreamException {
    StringBuilder text = new StringBuilder();
    for (int depth = 1; depth > 0; ) {
      switch (reader.next()) {
        case XMLStreamConstants.START_ELEMENT -> depth++;
        case XMLStreamConstants.END_ELEMENT -> depth--;
        case XMLStreamConstants.CHARACTERS, XMLStreamConstants.CDATA ->
            text.append(reader.getText());
        default -> {}
      }
    }
    return text.toString();
  }

  private String getAttribute(String name, String defaultValue) {
    return Objects.requireNonNullElse(reader.getAttributeValue(null, name), defaultValue);
  }

  private XMLStreamException createException(String cause) {
    return new XMLStreamException(cause, reader.getLocation());
  }
}
