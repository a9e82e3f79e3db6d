package org.netquorum.view.read;

import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.inventory.Inventory;
import org.netquorum.view.peer.ViewClock;

/** The parts that topology and load replies share. Immutable, and usable on any thread. */
public record ReplyLabel(
    ViewClock clock,
    Inventory inventory,
    long inventoryVerifiedNanos,
    long lastVerifiedNanos,
    BitSet staleSwitches,
    String sessionToken) {
  private static final int NAMED_SWITCH_COUNT = 5;

  /** Returns the age now, or throws {@code STALE_VIEW} if it exceeds the bound. */
  public double checkAgeMillis() {
    return checkAgeMillis(clock.getAgeNanos(lastVerifiedNanos));
  }

  public static double checkAgeMillis(long ageNanos) {
    double ageMillis = convertToMillis(ageNanos);
    if (ageNanos > ViewClock.MAX_AGE_NANOS) {
      throw new ApiException(
          Reason.STALE_VIEW,
          "the reply has age_ms " + ageMillis + "; the limit is 500; retry or narrow the scope");
    }
    return ageMillis;
  }

  public double getInventoryAgeMillis() {
    return convertToMillis(clock.getAgeNanos(inventoryVerifiedNanos));
  }

  private static double convertToMillis(long nanos) {
    return Math.ceilDiv(nanos, 1000) / 1000.0;
  }

  public List<String> getStaleSwitchIds() {
    return staleSwitches.stream().mapToObj(index -> inventory.getSwitch(index).id()).toList();
  }

  public ApiException createStaleError() {
    int count = staleSwitches.cardinality();
    String names =
        staleSwitches.stream()
            .limit(NAMED_SWITCH_COUNT)
            .mapToObj(index -> inventory.getSwitch(index).id())
            .collect(Collectors.joining(", ", "", count > NAMED_SWITCH_COUNT ? ", ..." : ""));
    return new ApiException(
        Reason.STALE_VIEW,
        count
            + " switch(es) have not confirmed their state within 500 ms: "
            + names
            + "; narrow the scope, or set partial to read the rest");
  }
}
