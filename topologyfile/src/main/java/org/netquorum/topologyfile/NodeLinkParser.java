package org.netquorum.topologyfile;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.netquorum.config.InvalidFileException;
import org.netquorum.config.JsonFiles;
import org.netquorum.topologyfile.ParsedGraph.Producer;

/** Parses NetworkX node-link JSON. */
final class NodeLinkParser {
  private final Path file;
  private final JsonParser parser;
  private boolean hasNetworkxLayout;
  private boolean hasExactText;

  private NodeLinkParser(Path file, JsonParser parser) {
    this.file = file;
    this.parser = parser;
  }

  static ParsedGraph parse(Path file, byte[] content) throws IOException {
    try (JsonParser parser = JsonFiles.createParser(content)) {
      return new NodeLinkParser(file, parser).parseGraph();
    } catch (JsonProcessingException e) {
      throw JsonFiles.convertException(file, e);
    }
  }

  private ParsedGraph parseGraph() throws IOException {
    if (parser.nextToken() != JsonToken.START_OBJECT) {
      throw createException("expected an object with the keys \"nodes\" and \"links\"");
    }
    List<Element> nodes = List.of();
    List<Element> edges = null;
    boolean directed = false;
    boolean isMultigraph = true;
    Element attributes = new Element(file, 1, 1);
    List<String> keys = new ArrayList<>();
    for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
      parser.nextToken();
      keys.add(key);
      switch (key) {
        case "graph" -> parseValue(attributes, key);
        case "nodes" -> nodes = parseElements(key);
        case "links", "edges" -> {
          if (edges != null) {
            throw createException("both \"links\" and \"edges\" are present; remove one");
          }
          edges = parseElements(key);
        }
        case "directed" -> directed = parseFlag(key);
        case "multigraph" -> isMultigraph = parseFlag(key);
        case "exact_text" -> hasExactText = parseFlag(key);
        default -> {}
      }
      parser.skipChildren();
    }
    if (edges == null) {
      throw createException("the key \"links\" (or \"edges\") is required");
    }
    JsonFiles.requireEnd(file, parser);
    // Python's sort_keys and jq -S erase the order of an edge's keys.
    hasNetworkxLayout |=
        keys.containsAll(List.of("directed", "graph", "multigraph"))
            && keys.equals(keys.stream().sorted().toList());
    return new ParsedGraph(
            nodes,
            edges,
            directed,
            isMultigraph,
            hasNetworkxLayout ? Producer.NETWORKX : Producer.OTHER)
        .applyDefaults(attributes);
  }

  private List<Element> parseElements(String listKey) throws IOException {
    if (parser.currentToken() != JsonToken.START_ARRAY) {
      throw createException(listKey + " must be a list");
    }
    List<Element> elements = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      if (parser.currentToken() != JsonToken.START_OBJECT) {
        throw createException("each element of " + listKey + " must be an object");
      }
      JsonLocation location = parser.currentTokenLocation();
      Element element =
          new Element(file, location.getLineNr(), location.getColumnNr(), hasExactText);
      for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
        if (parser.nextToken().isStructStart() && Attribute.find(key) != null) {
          throw createException(key + " must be a string or a number");
        }
        // NetworkX writes the ends of an edge after its attributes.
        hasNetworkxLayout |=
            key.equals("source") && element.findText(Attribute.SOURCE_PORT) != null;
        parseValue(element, key);
      }
      elements.add(element);
    }
    return elements;
  }

  private void parseValue(Element element, String key) throws IOException {
    if (parser.currentToken().isStructStart()) {
      int index = 0;
      for (; !parser.nextValue().isStructEnd(); index++) {
        parseValue(
            element, key + "." + Objects.toString(parser.currentName(), Integer.toString(index)));
      }
      if (index == 0 && Attribute.normalizeKey(key).equals("riskgroups")) {
        element.addValue(key, InventoryAttributes.EMPTY_LIST, /* isNumeric= */ false);
      }
    } else {
      element.addValue(key, parser.getValueAsString(), parser.currentToken().isNumeric());
    }
  }

  private boolean parseFlag(String key) throws IOException {
    return switch (parser.getText().toLowerCase(Locale.ROOT)) {
      case "true", "1" -> true;
      case "false", "0" -> false;
      default -> throw createException(key + " must be true or false");
    };
  }

  private InvalidFileException createException(String cause) {
    return JsonFiles.createException(file, parser.currentTokenLocation(), cause);
  }
}
