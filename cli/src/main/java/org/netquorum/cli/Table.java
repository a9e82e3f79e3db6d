package org.netquorum.cli;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;

/** Aligned columns of text that is safe to print on a terminal. */
final class Table {
  private static final int BUFFER_LENGTH = 1 << 16;

  /** The cells of each row, joined by tabs, which no escaped cell contains. */
  private final List<String> rows = new ArrayList<>();

  private final int[] widths;

  Table(String... headings) {
    widths = new int[headings.length];
    addRow((Object[]) headings);
  }

  Table addRow(Object... values) {
    String[] cells = new String[values.length];
    for (int column = 0; column < cells.length; column++) {
      cells[column] = formatCell(values[column]);
      widths[column] = Math.max(widths[column], cells[column].length());
    }
    rows.add(String.join("\t", cells));
    return this;
  }

  void print(PrintWriter output) {
    StringBuilder text = new StringBuilder();
    for (String row : rows) {
      appendRow(text, row);
      if (text.length() >= BUFFER_LENGTH) {
        output.print(text);
        text.setLength(0);
      }
    }
    output.print(text);
  }

  private void appendRow(StringBuilder text, String row) {
    String[] cells = row.split("\t", -1);
    for (int column = 0; column < cells.length - 1; column++) {
      text.append(cells[column]).repeat(' ', widths[column] - cells[column].length() + 2);
    }
    text.append(cells[cells.length - 1]).append('\n');
  }

  static String formatCell(Object value) {
    return switch (value) {
      case Double number -> Double.toString(Math.round(number * 10) / 10.0);
      case Boolean flag -> flag ? "yes" : "no";
      default -> value.equals("") ? "-" : escapeText(value.toString());
    };
  }

  static String formatPort(String switchId, int port) {
    return switchId + ":" + Integer.toUnsignedString(port);
  }

  /** Replaces control, line separator and bidirectional formatting characters with escapes. */
  static String escapeText(String text) {
    if (isPrintableAscii(text)) {
      return text;
    }
    StringBuilder escaped = new StringBuilder(text.length());
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      switch (Character.getType(character)) {
        case Character.CONTROL,
            Character.FORMAT,
            Character.LINE_SEPARATOR,
            Character.PARAGRAPH_SEPARATOR ->
            escaped.append("\\u%04x".formatted((int) character));
        default -> escaped.append(character);
      }
    }
    return escaped.toString();
  }

  private static boolean isPrintableAscii(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) < ' ' || text.charAt(index) > '~') {
        return false;
      }
    }
    return true;
  }
}
