package org.netquorum.bench;

import java.util.Arrays;
import java.util.Locale;
import org.netquorum.model.DemandOptions;

/**
 * One line of a trace, or one generated request. Fields that its kind does not use are empty or 0.
 *
 * @param atMicros the scheduled start, relative to the start of the measurement
 * @param switchId the source of a reservation, or the switch that is read or changed
 */
public record Operation(
    long atMicros,
    Kind kind,
    String region,
    String id,
    String switchId,
    int port,
    String destination,
    long bandwidthMbps,
    long maxDelayMicros,
    Options options) {
  /** The optional fields of a reserve. */
  public record Options(boolean isBidirectional, boolean isProtected, int priority) {
    public static final Options DEFAULT = new Options(false, false, DemandOptions.DEFAULT_PRIORITY);
  }

  /** The lower-case names are the values of {@code op} in a trace. */
  public enum Kind {
    RESERVE,
    RESIZE,
    RELEASE,
    GET,
    OWNER,
    LINKS,
    TOPOLOGY,
    LOAD,
    LINK_DOWN,
    LINK_UP,
    SWITCH_DOWN,
    SWITCH_UP;

    private final String label = name().toLowerCase(Locale.ROOT);

    public boolean isWrite() {
      return this == RESERVE || this == RESIZE || this == RELEASE;
    }

    boolean isViewRead() {
      return this == TOPOLOGY || this == LOAD;
    }

    boolean isNetworkEvent() {
      return compareTo(LINK_DOWN) >= 0;
    }

    String getLabel() {
      return label;
    }

    static Kind parseLabel(String label) {
      for (Kind kind : values()) {
        if (kind.label.equals(label)) {
          return kind;
        }
      }
      throw new IllegalArgumentException(
          "operation \""
              + label
              + "\" is not one of "
              + Arrays.stream(values()).map(Kind::getLabel).toList());
    }
  }

  static Operation createForId(
      long atMicros, Kind kind, String region, String id, long bandwidthMbps) {
    return new Operation(atMicros, kind, region, id, "", 0, "", bandwidthMbps, 0, Options.DEFAULT);
  }

  static Operation createForSwitch(
      long atMicros, Kind kind, String region, String switchId, int port) {
    return new Operation(atMicros, kind, region, "", switchId, port, "", 0, 0, Options.DEFAULT);
  }
}
