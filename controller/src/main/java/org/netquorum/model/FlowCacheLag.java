package org.netquorum.model;

import java.util.concurrent.TimeUnit;
import org.netquorum.inventory.Inventory;

/**
 * The time for which a switch may forward by its old rules after it has confirmed a rule change. An
 * ingress owner delays its confirmation this long, unless the switch is an Open vSwitch that shows
 * the end of its revalidation.
 */
public record FlowCacheLag(int millis) {
  /** 1.5 times the longest lag that was measured on Open vSwitch, with 64,000 cached flows. */
  public static final FlowCacheLag DEFAULT = new FlowCacheLag(400);

  public static final FlowCacheLag NONE = new FlowCacheLag(0);

  /** A write waits 4.5 s for its confirmation. */
  public static final int MAX_MILLIS = 3000;

  public static final FlowCacheLag MAX = new FlowCacheLag(MAX_MILLIS);

  public FlowCacheLag {
    if (millis < 0 || millis > MAX_MILLIS) {
      throw new IllegalArgumentException(
          "flow_cache_lag_ms " + millis + " must be in the range 0 to " + MAX_MILLIS);
    }
  }

  /** Returns the lag that {@code inventory} states for the switch, or else this one. */
  public FlowCacheLag forSwitch(Inventory inventory, int switchIndex) {
    Integer switchMillis = inventory.getSwitchAttributes(switchIndex).flowCacheLagMillis();
    return switchMillis == null ? this : new FlowCacheLag(switchMillis);
  }

  public long toNanos() {
    return TimeUnit.MILLISECONDS.toNanos(millis);
  }

  /** Returns the delay that the confirmation of {@code record} is expected to include. */
  public long getDelayNanos(ReservationRecord record) {
    PathVersion path = record.getCurrentPath();
    boolean changesRule =
        path == null ? !record.isConfirmed() : path.revision() > record.confirmedRevision();
    return changesRule ? toNanos() : 0;
  }
}
