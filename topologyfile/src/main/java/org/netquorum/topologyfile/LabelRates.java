package org.netquorum.topologyfile;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.netquorum.config.InvalidFileException;

/**
 * The rates that the free text of an edge names. Every reading is a lower bound, and text that has
 * none is refused.
 *
 * @param mbps the lowest rate, or null if the text mentions a rate that is ambiguous
 */
record LabelRates(Element edge, Element.Field field, @Nullable Long mbps) {
  private static final String NUMBER = "[0-9]{1,9}(?:\\.[0-9]{1,9})?";
  private static final String BIT_UNIT = "[bB](?:ps|/?s|its?(?:/s)?)?";

  /** Joins numbers that share a unit, as in "2-34 Mbit/s" or "10/100/1000 Mbps". */
  private static final String SEPARATOR =
      "\\h?(?:[\\p{Pd}\\u2212\\u2026~/|&+]|\\.{2,3}|(?i:to|or|and|bis))\\h?";

  /** A rate, a range of rates, an Ethernet type, or a SONET, SDH or PDH level. */
  private static final Pattern RATE =
      Pattern.compile(
          "(?<![0-9.,])(?:(?<grouped>(?<![\\w/-])[0-9]{1,3}(?: [0-9]{3}){1,3})|"
              + "(?<earlier>(?:%1$s%2$s){0,8})(?<number>%1$s)) ?".formatted(NUMBER, SEPARATOR)
              + "(?:(?<prefix>[kKmMgGtT])(?<unit>%1$sE?|E|igE)?|bps|bits?/s)\\b".formatted(BIT_UNIT)
              + "|\\b(?<ethernet>GigE|Gige|GbE|GE|FE)\\b"
              + "|\\b(?<optical>OC|STM)[- ]?(?<multiple>[0-9]{1,4}(?:/(?:3|4|12|16|48|64|192|256|768)\\b(?![.]| ?[kKmMgG])){0,4})"
              + "|\\b(?<level>(?:T|DS|E)-?[13])\\b");

  /** Also matches the rates that {@link #RATE} cannot read, such as "2,5 Gbit/s". */
  private static final Pattern RATE_MENTION =
      Pattern.compile(
          "(?i)[0-9][\\h_-]*(?:[kmgt]b|(?:kilo|mega|giga|tera)bit|(?:gig|meg)s?\\b)|[0-9],[0-9]+ ?[gt]\\b"
              + "|(?s)[0-9].*\\b[kmgt](?:bps|b/s|bit)");

  /** Also matches names such as "Gi0/1", and counts such as "2 x", which are no rates. */
  private static final Pattern NUMBER_OR_NAME =
      Pattern.compile(
          "[0-9]+\\h*[x*\\u00d7]|(?:\\bx|[*\\u00d7])\\h*[0-9]+"
              + "|\\p{L}(?:[0-9]+|-[0-9]+/[0-9]+)(?:[/.:][0-9]+)*|(?<bare>%s)".formatted(NUMBER));

  /** As in "2 OC-48" or "DS-3 (2)", after the rate was replaced by U+0000. */
  private static final Pattern COUNTED_RATE =
      Pattern.compile("(?:\\b[0-9]\\h)?\\x00(?:\\h?\\([0-9]\\))?");

  private static final Map<String, String> LEVEL_MBPS =
      Map.of(
          "OC", "51.84", "STM", "155.52", "T1", "1.544", "DS1", "1.544", "T3", "44.736", "DS3",
          "44.736", "E1", "2.048", "E3", "34.368");

  /** Returns an element for each label of {@code edge} that mentions a rate. */
  static List<LabelRates> findRates(Element edge) {
    return edge.getLabelFields().stream()
        .flatMap(field -> Stream.ofNullable(parseField(edge, field)))
        .toList();
  }

  private static @Nullable LabelRates parseField(Element edge, Element.Field field) {
    String text = field.value();
    boolean isName = Attribute.find(field.key()) == Attribute.LABEL;
    List<MatchResult> rates =
        RATE.matcher(text).results().filter(rate -> !isName || isRateInName(rate)).toList();
    if (RATE_MENTION.matcher(RATE.matcher(text).replaceAll(";")).find()
        || rates.stream()
            .anyMatch(rate ->
                rate.group("grouped") != null
                    || hasLowerReading(rate, text)
                    || (isName && isAmbiguous(rate, text)))) {
      return new LabelRates(edge, field, null);
    }
    if (rates.isEmpty()) {
      return null;
    }
    long mbps = rates.stream().mapToLong(rate -> convertRate(rate).longValue()).min().orElseThrow();
    return new LabelRates(edge, field, mbps > LinkValues.MAX_CAPACITY_MBPS ? null : mbps);
  }

  long requireMbps() throws InvalidFileException {
    if (mbps == null) {
      throw edge.createValueException(field, "is not read; state it as capacity_mbps");
    }
    return mbps;
  }

  /** In a name, "E1" and "GE" more likely identify the edge, and "3 m" is a length. */
  private static boolean isRateInName(MatchResult rate) {
    return (rate.group("number") != null || rate.group("grouped") != null)
        && !rate.group().endsWith("m");
  }

  /** Within other text, "5G" and the 12 of "Link 12 - 100 Mbps" need not be rates. */
  private static boolean isAmbiguous(MatchResult rate, String text) {
    return !rate.group().equals(text)
        && (isRange(rate) || (rate.group("prefix") != null && rate.group("unit") == null));
  }

  /** Wherever it stands, a number without a unit may be in that of {@code rate}, or in Mbit/s. */
  private static boolean hasLowerReading(MatchResult rate, String text) {
    BigDecimal mbps = convertRate(rate);
    String remainder = RATE.matcher(text).replaceAll("\0");
    if (rate.group("number") == null) {
      return findBareNumbers(COUNTED_RATE.matcher(remainder).replaceAll(";"))
          .anyMatch(number -> number.compareTo(mbps) < 0);
    }
    BigDecimal limit = getLowestNumber(rate).max(mbps);
    BigDecimal lastNumber = new BigDecimal(rate.group("number"));
    return findBareNumbers(remainder).anyMatch(number -> number.compareTo(limit) < 0)
        || findBareNumbers(rate.group("earlier"))
            .anyMatch(number -> number.compareTo(lastNumber) > 0 && number.compareTo(mbps) < 0);
  }

  private static Stream<BigDecimal> findBareNumbers(String text) {
    return NUMBER_OR_NAME
        .matcher(text)
        .results()
        .flatMap(token -> Stream.ofNullable(token.group("bare")))
        .map(BigDecimal::new);
  }

  private static boolean isRange(MatchResult rate) {
    return rate.group("number") != null
        && getLowestNumber(rate).compareTo(new BigDecimal(rate.group("number"))) < 0;
  }

  private static BigDecimal getLowestNumber(MatchResult rate) {
    return parseLowestNumber(rate.group("earlier") + rate.group("number"));
  }

  private static BigDecimal parseLowestNumber(String numbers) {
    return Stream.of(numbers.split(SEPARATOR))
        .map(BigDecimal::new)
        .min(BigDecimal::compareTo)
        .orElseThrow();
  }

  /** Returns Mbit/s. "GB/s" counts as bits, which is its lower reading. */
  private static BigDecimal convertRate(MatchResult rate) {
    if (rate.group("number") != null) {
      String prefix = rate.group("prefix");
      int exponent = prefix == null ? 0 : 3 + 3 * "kmgt".indexOf(prefix.toLowerCase(Locale.ROOT));
      return getLowestNumber(rate).scaleByPowerOfTen(exponent - 6);
    }
    if (rate.group("ethernet") != null) {
      return BigDecimal.valueOf(rate.group().equals("FE") ? 100 : 1000);
    }
    return rate.group("optical") != null
        ? new BigDecimal(LEVEL_MBPS.get(rate.group("optical")))
            .multiply(parseLowestNumber(rate.group("multiple")))
        : new BigDecimal(LEVEL_MBPS.get(rate.group("level").replace("-", "")));
  }
}
