package org.netquorum.bench;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.netquorum.bench.Operation.Kind;

/**
 * A part of a generated workload with one rate and one mix.
 *
 * @param flapsPerSecond port events per second; a link transition is two
 * @param mix the relative weight of each kind of request
 */
record Phase(
    String name,
    double seconds,
    double requestsPerSecond,
    int flapsPerSecond,
    Map<Kind, Double> mix) {
  Phase {
    if (seconds <= 0
        || requestsPerSecond <= 0
        || flapsPerSecond < 0
        || !Double.isFinite(seconds + requestsPerSecond)) {
      throw new IllegalArgumentException(
          "phase %s: duration %s and rate %s must be positive, and flaps %d must not be negative"
              .formatted(name, seconds, requestsPerSecond, flapsPerSecond));
    }
    if (mix.values().stream().noneMatch(weight -> weight > 0)
        || mix.keySet().stream().anyMatch(Kind::isNetworkEvent)) {
      throw new IllegalArgumentException(
          "phase " + name + ": mix " + mix + " must have a positive weight and only requests");
    }
  }

  /** Returns this phase with the settings of {@code text}; any weight replaces the whole mix. */
  Phase withSettings(String text) {
    Map<String, String> settings = new HashMap<>();
    for (String pair : text.split(",", -1)) {
      String[] parts = pair.split("=", 2);
      if (parts.length != 2) {
        throw new IllegalArgumentException("\"" + pair + "\" in \"" + text + "\" is not KEY=VALUE");
      }
      settings.put(parts[0].strip(), parts[1].strip());
    }
    String newName = Objects.requireNonNullElse(settings.remove("name"), name);
    double newSeconds = removeNumber(settings, "duration", seconds);
    double newRate = removeNumber(settings, "rate", requestsPerSecond);
    int newFlaps = (int) removeNumber(settings, "flaps", flapsPerSecond);
    Map<Kind, Double> newMix = new EnumMap<>(Kind.class);
    for (String key : List.copyOf(settings.keySet())) {
      newMix.put(Kind.parseLabel(key), removeNumber(settings, key, 0));
    }
    return new Phase(newName, newSeconds, newRate, newFlaps, newMix.isEmpty() ? mix : newMix);
  }

  private static double removeNumber(
      Map<String, String> settings, String key, double defaultValue) {
    String value = settings.remove(key);
    if (value != null && !value.matches("\\d+(\\.\\d+)?")) {
      throw new IllegalArgumentException(
          key + " must be a non-negative number, but is \"" + value + "\"");
    }
    return value == null ? defaultValue : Double.parseDouble(value);
  }

  long getDurationMicros() {
    return Math.round(seconds * 1e6);
  }

  Kind drawKind(RandomGenerator random) {
    double total = 0;
    for (double weight : mix.values()) {
      total += weight;
    }
    double remaining = random.nextDouble(total);
    for (Map.Entry<Kind, Double> entry : mix.entrySet()) {
      remaining -= entry.getValue();
      if (remaining < 0) {
        return entry.getKey();
      }
    }
    return drawKind(random);
  }
}
