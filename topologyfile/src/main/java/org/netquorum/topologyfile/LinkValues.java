package org.netquorum.topologyfile;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.netquorum.config.InvalidFileException;
import org.netquorum.topologyfile.Element.Field;

/**
 * Reads the capacity and the delay that an edge states. A unit is never guessed: it is part of the
 * key or of the value, or the user names it, or the edge is refused.
 */
final class LinkValues {
  static final long MAX_CAPACITY_MBPS = 1_000_000_000;
  static final long MAX_DELAY_MICROS = 10_000_000;

  /**
   * @param standardKey the key that overrides all others, and whose unit the result has
   * @param keyPattern matches a normalized key; group 1 is its unit, if any
   * @param factors by unit
   * @param selectSafer chooses between two values of one edge
   */
  private record Quantity(
      String name,
      String standardKey,
      long maximum,
      Pattern keyPattern,
      Map<String, String> factors,
      BinaryOperator<BigDecimal> selectSafer) {}

  private static final Quantity CAPACITY =
      new Quantity(
          "capacity",
          "capacity_mbps",
          MAX_CAPACITY_MBPS,
          Pattern.compile(
              "(?:link)?(?:capacity|bandwidth|bw|speed|(?:data)?rate|throughput)(raw|[kmgt]?(?:bps|bits?))?"),
          Map.of(
              "raw", "1e-6", "bps", "1e-6", "kbps", "1e-3", "mbps", "1", "gbps", "1e3", "tbps",
              "1e6"),
          BigDecimal::min);
  private static final Quantity DELAY =
      new Quantity(
          "delay",
          "delay_us",
          MAX_DELAY_MICROS,
          Pattern.compile("(?:link)?(?:delay|latency)([numµμ]?s)?"),
          Map.of("ns", "1e-3", "us", "1", "µs", "1", "μs", "1", "ms", "1e3", "s", "1e6"),
          BigDecimal::max);
  private static final Quantity DISTANCE =
      new Quantity(
          "distance",
          "dist",
          1_000_000,
          Pattern.compile("(?:link)?(?:dist|distance|length)(km|m)?"),
          Map.of("km", "1", "m", "1e-3"),
          BigDecimal::max);

  private static final Pattern CAPACITY_KEY =
      Pattern.compile(
          "capacity|bandwidth|speed|throughput|\\b(cap|bw|(data|bit|line)?rate|[kmgt]?bps|[kmgt]bits?)\\b");
  private static final Pattern DELAY_KEY = Pattern.compile("delay|latency|\\b(rtt|[num]s)\\b");
  private static final Pattern DISTANCE_KEY =
      Pattern.compile(
          "distance|kilomet|^length |(fib(er|re)|cable|span) length|\\b(dist|km|mi|miles)\\b");
  private static final Pattern DISTANCE_UNIT_KEY = Pattern.compile("(dist|distance|length) unit");
  private static final Pattern NUMBER_AND_UNIT = Pattern.compile("([-+0-9.eE]+)\\s*(.*)");

  /** "MB/s" and "MBps" may mean bytes, so they do not match. */
  private static final String RATE_UNIT = "([kKmMgGtT])(?:b(?:ps|/s|its?(?:/s)?)?)?";

  private static final Pattern RATE_UNIT_PATTERN = Pattern.compile(RATE_UNIT);

  private final Map<Quantity, String> defaultUnits;
  private final ImportSummary summary;

  LinkValues(ImportDefaults.Units units, ImportSummary summary) {
    defaultUnits = mapUnits(units);
    this.summary = summary;
  }

  private static Map<Quantity, String> mapUnits(ImportDefaults.Units units) {
    return Map.of(CAPACITY, units.capacity(), DELAY, units.delay(), DISTANCE, units.distance());
  }

  static void validateUnits(ImportDefaults.Units units) {
    mapUnits(units)
        .forEach((quantity, unit) -> {
          if (!unit.isEmpty() && findFactor(quantity, unit) == null) {
            throw new IllegalArgumentException(
                "the %s unit \"%s\" must be one of %s"
                    .formatted(
                        quantity.name(),
                        unit,
                        quantity.factors().keySet().stream()
                            .filter(known -> known.matches("[a-z]*[sm]"))
                            .sorted()
                            .toList()));
          }
        });
  }

  /** Returns the link's field that {@code key} gives a value of, or null. */
  static @Nullable String findStandardKey(String key) {
    String name = Attribute.normalizeKey(key);
    if (CAPACITY.keyPattern().matcher(name).matches()) {
      return CAPACITY.standardKey();
    }
    return DELAY.keyPattern().matcher(name).matches()
            || DISTANCE.keyPattern().matcher(name).matches()
        ? DELAY.standardKey()
        : null;
  }

  /** Returns null if the edge states no capacity. */
  @Nullable Long readCapacityMbps(Element edge) throws InvalidFileException {
    BigDecimal mbps = readQuantity(edge, CAPACITY);
    if (mbps == null) {
      edge.refuseUnreadField(CAPACITY_KEY, CAPACITY.standardKey());
    }
    return mbps == null
        ? null
        : roundValue(mbps, RoundingMode.FLOOR, "links with capacity rounded down to whole Mbit/s");
  }

  /** Returns null if the edge states neither a delay nor a distance. */
  @Nullable Long readDelayMicros(Element edge) throws InvalidFileException {
    BigDecimal micros = readQuantity(edge, DELAY);
    if (micros != null) {
      return roundValue(micros, RoundingMode.CEILING, "links with delay rounded up to whole us");
    }
    edge.refuseUnreadField(DELAY_KEY, DELAY.standardKey());
    String latitude = edge.findText(Attribute.LATITUDE);
    if (latitude != null && edge.findText(Attribute.LONGITUDE) == null) {
      throw edge.createValueException(
          new Field("lat", latitude), "is not read; state a latency as delay_us, or remove it");
    }
    BigDecimal kilometers = readQuantity(edge, DISTANCE);
    if (kilometers == null) {
      edge.refuseUnreadField(DISTANCE_KEY, DISTANCE.standardKey());
      return null;
    }
    edge.refuseUnreadField(DISTANCE_UNIT_KEY, "part of the key, as in length_km");
    summary.count("links with delay from dist, at 5 us/km");
    return Math.round(kilometers.doubleValue() * Coordinates.MICROS_PER_KILOMETER);
  }

  private @Nullable BigDecimal readQuantity(Element edge, Quantity quantity)
      throws InvalidFileException {
    String standardKey = Attribute.normalizeKey(quantity.standardKey());
    BigDecimal result = null;
    for (Field field : edge.getOtherFields()) {
      if (Attribute.normalizeKey(field.key()).equals(standardKey)) {
        BigDecimal value = checkRange(edge, field, Element.parseNumber(field.value()), quantity);
        result = result == null ? value : quantity.selectSafer().apply(result, value);
      }
    }
    if (result != null) {
      return result;
    }
    String resultKey = null;
    for (Field field : edge.getOtherFields()) {
      Matcher key = quantity.keyPattern().matcher(Attribute.normalizeKey(field.key()));
      if (key.matches()) {
        BigDecimal value = convertValue(edge, field, key.group(1), quantity);
        result = result == null ? value : quantity.selectSafer().apply(result, value);
        resultKey = result.compareTo(value) == 0 ? field.key() : resultKey;
      }
    }
    if (resultKey != null) {
      summary.count("links with " + quantity.name() + " from " + resultKey);
    }
    return result;
  }

  private BigDecimal convertValue(
      Element edge, Field field, @Nullable String keyUnit, Quantity quantity)
      throws InvalidFileException {
    String number = field.value();
    String unit = keyUnit;
    Matcher parts = NUMBER_AND_UNIT.matcher(number);
    if (unit == null && parts.matches()) {
      number = parts.group(1);
      unit =
          parts.group(2).isEmpty() && field.key().equalsIgnoreCase("LinkSpeed")
              ? edge.findText(Attribute.LINK_SPEED_UNITS)
              : parts.group(2);
      unit = unit == null || unit.isEmpty() ? defaultUnits.get(quantity) : unit;
    }
    BigDecimal factor = unit == null ? null : findFactor(quantity, unit);
    if (factor == null) {
      throw edge.createValueException(
          field,
          "has no known unit; state it as %s, remove it, or use \"topology convert --%s-unit\" for bare numbers"
              .formatted(quantity.standardKey(), quantity.name()));
    }
    BigDecimal value = Element.parseNumber(number);
    return checkRange(edge, field, value == null ? null : value.multiply(factor), quantity);
  }

  private static @Nullable BigDecimal findFactor(Quantity quantity, String unit) {
    Matcher rate = RATE_UNIT_PATTERN.matcher(unit);
    String factor =
        quantity
            .factors()
            .get(
                quantity.equals(CAPACITY) && rate.matches()
                    ? rate.group(1).toLowerCase(Locale.ROOT) + "bps"
                    : unit);
    return factor == null ? null : new BigDecimal(factor);
  }

  private static BigDecimal checkRange(
      Element edge, Field field, @Nullable BigDecimal value, Quantity quantity)
      throws InvalidFileException {
    if (value == null
        || value.signum() < 0
        || value.compareTo(BigDecimal.valueOf(quantity.maximum())) > 0) {
      throw edge.createValueException(
          field,
          "must be a number, with "
              + quantity.standardKey()
              + " in the range 0 to "
              + quantity.maximum());
    }
    return value;
  }

  private long roundValue(BigDecimal value, RoundingMode mode, String description) {
    if (!Element.isInteger(value)) {
      summary.count(description);
    }
    return value.setScale(0, mode).longValueExact();
  }
}
