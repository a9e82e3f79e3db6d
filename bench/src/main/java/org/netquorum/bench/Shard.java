package org.netquorum.bench;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One of {@code count} concurrent {@code bench} processes. The first does the work that is needed
 * once per cluster: it injects the failures, records the switches' events and reads the final
 * state.
 *
 * @param number from 1 to {@code count}
 */
record Shard(int number, int count) {
  static final Shard ONLY = new Shard(1, 1);

  private static final Pattern FORMAT = Pattern.compile("([1-9]\\d{0,3})/([1-9]\\d{0,3})");

  static Shard parse(String text) {
    Matcher matcher = FORMAT.matcher(text);
    if (matcher.matches()) {
      Shard shard =
          new Shard(Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2)));
      if (shard.number <= shard.count) {
        return shard;
      }
    }
    throw new IllegalArgumentException(
        "--shard must be NUMBER/COUNT with 1 <= NUMBER <= COUNT, but is \"" + text + "\"");
  }

  boolean isFirst() {
    return number == 1;
  }

  /** Returns the interval at which all shards together act once per {@code intervalMillis}. */
  long scaleInterval(long intervalMillis) {
    return intervalMillis * count;
  }
}
