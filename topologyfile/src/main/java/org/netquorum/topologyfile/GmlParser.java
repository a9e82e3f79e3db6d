package org.netquorum.topologyfile;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.apache.commons.text.StringEscapeUtils;
import org.jspecify.annotations.Nullable;
import org.netquorum.config.InvalidFileException;
import org.netquorum.topologyfile.ParsedGraph.Producer;

/** Parses the Graph Modelling Language: nested lists of key-value pairs. */
final class GmlParser {
  private static final Pattern KEY = Pattern.compile("[A-Za-z_][A-Za-z0-9_.-]*");
  private static final Pattern NETWORKX_NODE =
      Pattern.compile("\n  node \\[\\R    id 0\\R    label ");
  private static final int MAX_DEPTH = 100;
  private static final char BYTE_ORDER_MARK = 0xfeff;

  private final Path file;
  private final String text;
  private int offset;
  private int line = 1;
  private int lineOffset;
  private int tokenLine = 1;
  private int tokenColumn = 1;

  private GmlParser(Path file, String text) {
    this.file = file;
    this.text = text;
  }

  static ParsedGraph parse(Path file, byte[] content) throws InvalidFileException {
    ByteBuffer bytes = ByteBuffer.wrap(content);
    try {
      return new GmlParser(file, UTF_8.newDecoder().decode(bytes).toString()).parseDocument();
    } catch (CharacterCodingException e) {
      throw new InvalidFileException(
          file, "byte " + bytes.position() + " is not UTF-8; save the file as UTF-8");
    }
  }

  private ParsedGraph parseDocument() throws InvalidFileException {
    ParsedGraph graph = null;
    for (String token = readToken(); !token.isEmpty(); token = readToken()) {
      if (!validateKey(token).equalsIgnoreCase("graph")) {
        readValue(null, token, 0);
      } else if (graph == null) {
        graph = parseGraph();
      } else {
        throw createException("a second graph is not supported");
      }
    }
    if (graph == null) {
      throw createException("expected \"graph [\"");
    }
    return graph;
  }

  private ParsedGraph parseGraph() throws InvalidFileException {
    List<Element> nodes = new ArrayList<>();
    List<Element> edges = new ArrayList<>();
    boolean directed = false;
    boolean isMultigraph = true;
    Element attributes = new Element(file, tokenLine, tokenColumn);
    readListStart("graph");
    for (String key = readKey(); key != null; key = readKey()) {
      switch (key.toLowerCase(Locale.ROOT)) {
        case "node" -> nodes.add(parseElement(key));
        case "edge" -> edges.add(parseElement(key));
        case "directed" -> directed = readFlag(key);
        case "multigraph" -> isMultigraph = readFlag(key);
        default -> readValue(attributes, "graph." + key, 0);
      }
    }
    return new ParsedGraph(nodes, edges, directed, isMultigraph, detectProducer())
        .applyDefaults(attributes);
  }

  private Producer detectProducer() {
    if (text.contains("Creator \"igraph")) {
      return Producer.IGRAPH;
    }
    return NETWORKX_NODE.matcher(text).find() ? Producer.NETWORKX_GML : Producer.OTHER;
  }

  private Element parseElement(String listKey) throws InvalidFileException {
    Element element = new Element(file, tokenLine, tokenColumn);
    readListStart(listKey);
    int positionCount = 0;
    for (String key = readKey(); key != null; key = readKey()) {
      if (key.equalsIgnoreCase("node") || key.equalsIgnoreCase("edge")) {
        throw createException(
            "expected \"]\" to close the " + listKey + " of line " + element.getLine());
      }
      // NetworkX writes a list as a repeated key.
      readValue(element, key.equals("pos") ? "pos." + positionCount++ : key, 0);
    }
    return element;
  }

  private void readListStart(String key) throws InvalidFileException {
    if (!readToken().equals("[")) {
      throw createException("expected \"[\" after " + key);
    }
  }

  /** Returns the next key of the current list, or null at its end. */
  private @Nullable String readKey() throws InvalidFileException {
    String token = readRequiredToken();
    return token.equals("]") ? null : validateKey(token);
  }

  private String validateKey(String token) throws InvalidFileException {
    if (!KEY.matcher(token).matches()) {
      String excerpt = token.substring(0, Math.min(token.length(), 40));
      throw createException(
          "expected a key in UTF-8, found \"" + excerpt.replaceAll("\\p{Cc}", "?") + "\"");
    }
    return token;
  }

  /** Adds a scalar, or all scalars of a nested list, to {@code element} unless that is null. */
  private void readValue(@Nullable Element element, String key, int depth)
      throws InvalidFileException {
    String token = readRequiredToken();
    if (token.equals("]")) {
      throw createException(key + " has no value");
    }
    if (token.equals("[")) {
      if (depth == MAX_DEPTH) {
        throw createException("lists are nested more than " + MAX_DEPTH + " levels deep");
      }
      for (String nested = readKey(); nested != null; nested = readKey()) {
        readValue(element, key + "." + nested, depth + 1);
      }
    } else if (element != null) {
      boolean isString = token.startsWith("\"");
      element.addValue(
          key,
          isString
              ? StringEscapeUtils.unescapeHtml4(token.substring(1, token.length() - 1))
              : token,
          !isString);
    }
  }

  private boolean readFlag(String key) throws InvalidFileException {
    String token = readRequiredToken();
    if (!token.equals("0") && !token.equals("1")) {
      throw createException(key + " must be 0 or 1");
    }
    return token.equals("1");
  }

  private String readRequiredToken() throws InvalidFileException {
    String token = readToken();
    if (token.isEmpty()) {
      throw createException("unexpected end of file; expected a value or \"]\"");
    }
    return token;
  }

  /** Returns a bracket, a word, a string with its quotes, or "" at the end of the file. */
  private String readToken() throws InvalidFileException {
    boolean inComment = false;
    for (; offset < text.length(); advanceOffset()) {
      char next = text.charAt(offset);
      inComment = next == '#' || (inComment && next != '\n' && next != '\r');
      if (!inComment && !Character.isWhitespace(next) && next != BYTE_ORDER_MARK) {
        break;
      }
    }
    tokenLine = line;
    tokenColumn = offset - lineOffset + 1;
    int start = offset;
    int end = start;
    if (text.startsWith("\"", start)) {
      end = text.indexOf('"', start + 1) + 1;
      if (end == 0) {
        throw createException("the string has no closing quote");
      }
    } else if (text.startsWith("[", start) || text.startsWith("]", start)) {
      end++;
    } else {
      while (end < text.length()
          && !Character.isWhitespace(text.charAt(end))
          && "[]\"".indexOf(text.charAt(end)) < 0) {
        end++;
      }
    }
    while (offset < end) {
      advanceOffset();
    }
    return text.substring(start, end);
  }

  private void advanceOffset() {
    if (text.charAt(offset++) == '\n') {
      line++;
      lineOffset = offset;
    }
  }

  private InvalidFileException createException(String cause) {
    return new InvalidFileException(file, tokenLine, tokenColumn, cause);
  }
}
