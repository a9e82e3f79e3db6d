package org.netquorum.topologyfile;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.netquorum.config.InvalidFileException;

/** A node or an edge as a file states it: attributes as text, and the position for errors. */
final class Element {
  /** Bounds the digits and the exponent, and with them the cost of rounding. */
  private static final int MAX_NUMBER_LENGTH = 400;

  private static final Pattern WORD_BOUNDARY = Pattern.compile("[^A-Za-z]+|(?<=[a-z])(?=[A-Z])");

  private final Path file;
  private final int line;
  private final int column;
  private final boolean hasExactText;
  private final Map<Attribute, String> values = new EnumMap<>(Attribute.class);
  private final List<Field> otherFields = new ArrayList<>(2);
  private final List<Field> labelFields = new ArrayList<>(0);
  private boolean hasNumericDpid;

  /** A key that is no {@link Attribute}, as written, and its value. Dots join nested keys. */
  record Field(String key, String value) {}

  Element(Path file, int line, int column) {
    this(file, line, column, /* hasExactText= */ false);
  }

  /** With {@code hasExactText}, a string keeps its outer spaces, and "NaN" is a value. */
  Element(Path file, int line, int column, boolean hasExactText) {
    this.hasExactText = hasExactText;
    this.file = file;
    this.line = line;
    this.column = column;
  }

  /**
   * Adds a value; a null or blank one counts as absent.
   *
   * @param isNumeric whether the file types the value as a number, and not as a string
   */
  void addValue(String key, @Nullable String value, boolean isNumeric) throws InvalidFileException {
    if (value == null || (isNumeric && isNotANumber(value))) {
      return;
    }
    Field field = new Field(key, hasExactText ? value : value.strip());
    if (field.value().isEmpty()) {
      return;
    }
    Attribute attribute = Attribute.find(key);
    if (attribute == null) {
      if (hasExactText || !isNotANumber(field.value())) {
        otherFields.add(field);
      }
      return;
    }
    hasNumericDpid |= attribute == Attribute.DPID && isNumeric;
    if (attribute == Attribute.LABEL
        || attribute == Attribute.LINK_LABEL
        || attribute == Attribute.LINK_TYPE) {
      labelFields.add(field);
    }
    String first = values.putIfAbsent(attribute, field.value());
    if (first != null && !first.equals(field.value()) && !attribute.allowsSeveralValues()) {
      throw createValueException(field, "contradicts an earlier value of " + attribute);
    }
  }

  /** Adds the attributes that this element lacks. A list is one attribute, and so never merged. */
  void addDefaults(List<Field> defaults) throws InvalidFileException {
    for (Field field : defaults.stream().filter(field -> !hasValue(field.key())).toList()) {
      addValue(field.key(), field.value(), false);
    }
  }

  /** Returns whether the element states the value of {@code key}, under any spelling or unit. */
  boolean hasValue(String key) {
    String name = getValueName(key);
    return values.containsKey(Attribute.find(key))
        || otherFields.stream().anyMatch(field -> getValueName(field.key()).equals(name));
  }

  private static String getValueName(String key) {
    return Objects.requireNonNullElse(
        LinkValues.findStandardKey(key), InventoryAttributes.getAttributeName(key));
  }

  /** Data frames write NaN for absent values. */
  private static boolean isNotANumber(String value) {
    return value.equalsIgnoreCase("NaN");
  }

  List<Field> getOtherFields() {
    return otherFields;
  }

  /** Returns every value of free text, also of keys that are synonyms. */
  List<Field> getLabelFields() {
    return labelFields;
  }

  boolean hasNumericDpid() {
    return hasNumericDpid;
  }

  /** Refuses a key that suggests a value of {@code expectedKey}, which a default would replace. */
  void refuseUnreadField(Pattern keyPattern, String expectedKey) throws InvalidFileException {
    for (Field field : otherFields) {
      String words = WORD_BOUNDARY.matcher(field.key()).replaceAll(" ").toLowerCase(Locale.ROOT);
      if (keyPattern.matcher(words).find()) {
        throw createValueException(
            field, "is not read; state it as " + expectedKey + ", or remove it");
      }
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

  boolean readFlag(Attribute attribute, boolean defaultValue) throws InvalidFileException {
    return switch (values
        .getOrDefault(attribute, String.valueOf(defaultValue))
        .toLowerCase(Locale.ROOT)) {
      case "true", "1" -> true;
      case "false", "0" -> false;
      default -> throw createValueException(attribute, "must be true, false, 1 or 0");
    };
  }

  /** Returns null if the attribute is absent or NaN. */
  @Nullable BigDecimal findNumber(Attribute attribute, long minimum, long maximum)
      throws InvalidFileException {
    String text = values.get(attribute);
    if (text == null || isNotANumber(text)) {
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
  int findPort(Attribute attribute) throws InvalidFileException {
    return findInteger(attribute, 1, InventoryAttributes.MAX_PORT).orElse(0);
  }

  OptionalInt findInteger(Attribute attribute, int minimum) throws InvalidFileException {
    return findInteger(attribute, minimum, Integer.MAX_VALUE);
  }

  /** A result above {@link Integer#MAX_VALUE} is unsigned. */
  private OptionalInt findInteger(Attribute attribute, int minimum, long maximum)
      throws InvalidFileException {
    BigDecimal number = findNumber(attribute, minimum, maximum);
    if (number != null && !isInteger(number)) {
      throw createValueException(attribute, "must be an integer");
    }
    return number == null ? OptionalInt.empty() : OptionalInt.of(number.intValue());
  }

  static boolean isInteger(BigDecimal number) {
    return number.setScale(0, RoundingMode.FLOOR).compareTo(number) == 0;
  }

  static @Nullable BigDecimal parseNumber(String text) {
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
    return createValueException(
        new Field(attribute.toString(), String.valueOf(values.get(attribute))), cause);
  }

  InvalidFileException createValueException(Field field, String cause) {
    String text = field.value();
    String excerpt = text.length() > 80 ? text.substring(0, 80) + "..." : text;
    return createException(field.key() + " \"" + excerpt + "\" " + cause);
  }

  InvalidFileException createException(String cause) {
    return new InvalidFileException(file, line, column, cause);
  }
}
