package org.netquorum.topologyfile;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.netquorum.config.InvalidFileException;
import org.netquorum.config.JsonFiles;

/** Parses NetworkX node-link JSON. */
final class NodeLinkParser {
  private final Path file;
  private final JsonParser parser;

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
    for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
      parser.nextToken();
      switch (key) {
        case "nodes" -> nodes = parseElements(key);
        case "links", "edges" -> {
          if (edges != null) {
            throw createException("both \"links\" and \"edges\" are present; remove one");
          }
          edges = parseElements(key);
        }
        case "directed" -> directed = parser.getValueAsBoolean();
        default -> {}
      }
      parser.skipChildren();
    }
    if (edges == null) {
      throw createException("the key \"links\" (or \"edges\") is required");
    }
    JsonFiles.requireEnd(file, parser);
    return new ParsedGraph(nodes, edges, directed);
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
      Element element = new Element(file, location.getLineNr(), location.getColumnNr());
      for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
        JsonToken token = parser.nextToken();
        Attribute attribute = Attribute.find(key);
        if (key.equals("pos") && token == JsonToken.START_ARRAY) {
          parsePosition(element);
        } else if (attribute == null) {
          parser.skipChildren();
        } else if (token.isStructStart()) {
          throw createException(key + " must be a string or a number");
        } else {
          element.setIfAbsent(attribute, parser.getValueAsString());
        }
      }
      elements.add(element);
    }
    return elements;
  }

  /** Reads [longitude, latitude]. Layout tools use the same key, so other values are ignored. */
  private void parsePosition(Element element) throws IOException {
    List<Double> values = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      values.add(parser.getValueAsDouble(Double.NaN));
      parser.skipChildren();
    }
    if (values.size() == 2 && Math.abs(values.get(0)) <= 180 && Math.abs(values.get(1)) <= 90) {
      element.setIfAbsent(Attribute.LONGITUDE, values.get(0).toString());
      element.setIfAbsent(Attribute.LATITUDE, values.get(1).toString());
    }
  }

  private InvalidFileException createException(String cause) {
    return JsonFiles.createException(file, parser.currentTokenLocation(), cause);
  }
}
