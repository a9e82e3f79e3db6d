package org.netquorum.topologyfile;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.netquorum.config.InvalidFileException;

/** A node or an edge as a file states it: attributes as text, and the position for errors. */
final class Element {
  /** Bounds the digits and the exponent, and with them the cost of rounding. */
  private static final int MAX_NUMBER_LENGTH = 400;

  private final Path file;
  private final int line;
  private final int column;
  private final Map<Attribute, String> values = new EnumMap<>(Attribute.class);

  Element(Path file, int line, int column) {
    this.file = file;
    this.line = line;
    this.column = column;
  }

  /** Sets the attribute unless it is unknown or already set; a blank value counts as absent. */
  void setIfAbsent(@Nullable Attribute attribute, @Nullable String value) {
    if (attribute != null && value != null && !value.isBlank()) {
      values.putIfAbsent(attribute, value.strip());
    }
  }

  @Nullable String findText(Attribute attribute) {
    return values.get(attribute);
  }

  String getText(Attribute attribute) throws InvalidFileException {
    String text = values.get(attribute);
    if (text == null) {
      throw createException(attribute + " is required");
    }
    return text;
  }

  /** Returns null if the attribute is absent or NaN, which data frames write for absent values. */
  @Nullable BigDecimal findNumber(Attribute attribute, long minimum, long maximum)
      throws InvalidFileException {
    String text = values.get(attribute);
    if (text == null || text.equalsIgnoreCase("NaN")) {
      return null;
    }
    BigDecimal number = parseNumber(text);
    if (number == null
        || number.compareTo(BigDecimal.valueOf(minimum)) < 0
        || number.compareTo(BigDecimal.valueOf(maximum)) > 0) {
      throw createValueException(
          attribute, "must be a number in the range " + minimum + " to " + maximum);
    }
    return number;
  }

  /** Returns 0 if the attribute is absent. */
  int findPositiveInteger(Attribute attribute) throws InvalidFileException {
    BigDecimal number = findNumber(attribute, 1, Integer.MAX_VALUE);
    if (number != null && !isInteger(number)) {
      throw createValueException(attribute, "must be an integer");
    }
    return number == null ? 0 : number.intValue();
  }

  static boolean isInteger(BigDecimal number) {
    return number.setScale(0, RoundingMode.FLOOR).compareTo(number) == 0;
  }

  private static @Nullable BigDecimal parseNumber(String text) {
    try {
      BigDecimal number = text.length() > MAX_NUMBER_LENGTH ? null : new BigDecimal(text);
      return number == null || Math.abs((long) number.scale()) > MAX_NUMBER_LENGTH ? null : number;
    } catch (NumberFormatException e) {
      return null;
    }
  }

  int getLine() {
    return line;
  }

  InvalidFileException createValueException(Attribute attribute, String cause) {
    String text = String.valueOf(values.get(attribute));
    String excerpt = text.length() > 80 ? text.substring(0, 80) + "..." : text;
    return createException(attribute + " \"" + excerpt + "\" " + cause);
  }

  InvalidFileException createException(String cause) {
    return new InvalidFileException(file, line, column, cause);
  }
}
