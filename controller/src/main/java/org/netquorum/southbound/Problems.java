package org.netquorum.southbound;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The current problems of switches, for the status. A problem is logged when it appears. */
final class Problems {
  private static final Logger LOG = LoggerFactory.getLogger(Problems.class);
  private static final int MAX_LISTED_COUNT = 10;

  /** A switch has at most one problem of each kind. */
  enum Kind {
    UNKNOWN_SWITCH,
    REFUSED_REQUEST,
    REFUSED_COMMAND,
    MISSING_PORTS,
    UNKNOWN_PORTS
  }

  private record Key(long dpid, Kind kind) {}

  private final Map<Key, String> descriptions = new ConcurrentHashMap<>();

  void report(long dpid, Kind kind, String description) {
    if (descriptions.put(new Key(dpid, kind), description) == null
        && descriptions.size() <= MAX_LISTED_COUNT) {
      LOG.warn("{}", description);
    }
  }

  void clear(long dpid, Kind kind) {
    descriptions.remove(new Key(dpid, kind));
  }

  /** Returns the most severe problems and the count of the others. Callable from any thread. */
  List<String> getDescriptions() {
    List<Map.Entry<Key, String>> entries = new ArrayList<>(descriptions.entrySet());
    entries.sort(
        Map.Entry.comparingByKey(Comparator.comparing(Key::kind).thenComparingLong(Key::dpid)));
    List<String> result = new ArrayList<>();
    entries.stream().limit(MAX_LISTED_COUNT).forEach(entry -> result.add(entry.getValue()));
    if (entries.size() > MAX_LISTED_COUNT) {
      result.add((entries.size() - MAX_LISTED_COUNT) + " more switch problems are not listed");
    }
    return result;
  }
}
