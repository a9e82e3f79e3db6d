package org.netquorum.reservation.state;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Demand;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.Leg;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.TableKind;

/**
 * The bandwidth booked on each directed link of one inventory version, with the bookings of its
 * access ports and tables.
 *
 * <p>Only the thread that owns the state writes. Path searches read without synchronization: an
 * outdated value can only produce a candidate or a refusal that admission rejects.
 */
public final class LinkBookings {
  // The values of a link are adjacent, so a search reads them with one cache miss.
  private static final int FREE_MBPS = 0;
  private static final int LABELS_IN_USE = 1;
  private static final int RESERVED_MBPS = 2;
  private static final int HELD_MBPS = 3;
  private static final int STRIDE = 4;

  private final Inventory inventory;
  private final int[] values;
  private final TableBookings tables;

  /** The number of paths that one directed link can carry. */
  final int linkLabelCount;

  /** Shared with the bookings of the previous inventory version, since it names no link. */
  private final AccessPortBookings accessPorts;

  /** Shared likewise, since links keep their indexes. */
  private final PriorityBookings priorities;

  /**
   * Carries over the bookings of {@code previous}; a link that they overbook has negative free
   * bandwidth.
   */
  LinkBookings(Inventory inventory, LinkBookings previous) {
    this(inventory, previous, previous.linkLabelCount);
  }

  LinkBookings(Inventory inventory, @Nullable LinkBookings previous, int linkLabelCount) {
    this.linkLabelCount = linkLabelCount;
    this.inventory = inventory;
    accessPorts = previous == null ? new AccessPortBookings() : previous.accessPorts;
    priorities = previous == null ? new PriorityBookings() : previous.priorities;
    tables = new TableBookings(inventory, previous == null ? null : previous.tables);
    values =
        previous == null
            ? adjustCapacities(new int[0], Inventory.EMPTY, inventory)
            : adjustCapacities(previous.values, previous.inventory, inventory);
  }

  /** Returns {@code values} itself if both versions have the same links and capacities. */
  @SuppressWarnings("ReferenceEquality") // An array is shared until it is copied.
  private static int[] adjustCapacities(int[] values, Inventory base, Inventory inventory) {
    int length = STRIDE * inventory.getDirectedLinkCount();
    int[] adjusted = length == values.length ? values : Arrays.copyOf(values, length);
    BitSet changed = inventory.findChangedLinks(base);
    for (int index = changed.nextSetBit(0); index >= 0; index = changed.nextSetBit(index + 1)) {
      int link = 2 * index;
      long baseMbps = link < base.getDirectedLinkCount() ? base.getCapacityMbps(link) : 0;
      int addedMbps = (int) (inventory.getCapacityMbps(link) - baseMbps);
      if (addedMbps != 0) {
        adjusted = adjusted == values ? values.clone() : adjusted;
        adjusted[STRIDE * link + FREE_MBPS] += addedMbps;
        adjusted[STRIDE * (link + 1) + FREE_MBPS] += addedMbps;
      }
    }
    return adjusted;
  }

  private LinkBookings(LinkBookings original) {
    linkLabelCount = original.linkLabelCount;
    inventory = original.inventory;
    values = original.values.clone();
    accessPorts = original.accessPorts.copy();
    tables = original.tables.copy();
    priorities = original.priorities.copy();
  }

  public LinkBookings copy() {
    return new LinkBookings(this);
  }

  public Inventory getInventory() {
    return inventory;
  }

  public AccessPortBookings getAccessPorts() {
    return accessPorts;
  }

  public TableBookings getTables() {
    return tables;
  }

  /** See {@link TableBookings#isOverbooked}. */
  public boolean isOverbooked(int switchIndex) {
    return tables.isOverbooked(switchIndex);
  }

  public long getFreeMbps(int link) {
    return values[STRIDE * link + FREE_MBPS];
  }

  /**
   * Returns the bandwidth that preemptions in progress keep from other paths. It may exceed the
   * free bandwidth, and is 0 except in the state of the leader's admission.
   */
  public long getHeldMbps(int link) {
    return values[STRIDE * link + HELD_MBPS];
  }

  /**
   * Holds what {@code path} lacks on its forward {@code link}, or frees it if {@code sign} is -1.
   */
  public void changeHeldBandwidth(int link, PathRequirement path, int sign) {
    changeHeldBandwidth(link, path, path.heldPaths(), sign);
    if (path.isBidirectional()) {
      changeHeldBandwidth(link ^ 1, path, path.heldReversePaths(), sign);
    }
  }

  private void changeHeldBandwidth(
      int link, PathRequirement path, List<PathVersion> heldPaths, int sign) {
    long sharedMbps = getSharedBookingMbps(link, heldPaths, heldPaths.size());
    int addedMbps = sign * (int) Math.max(0, path.bandwidthMbps() - sharedMbps);
    values[STRIDE * link + HELD_MBPS] += addedMbps;
    priorities.addHold(link, path.getPriority(), addedMbps, inventory.getDirectedLinkCount());
  }

  /** Returns false if no record has {@code priority}. */
  public boolean isPriorityInUse(int priority) {
    return priorities.isInUse(priority);
  }

  /**
   * Returns whether the link may take the path without its retiring bookings, and without the paths
   * and holds whose priority is {@code victimPriority} or lower. Labels and table entries are not
   * preempted.
   */
  public boolean fitsAfterPreemption(int link, PathRequirement path, int victimPriority) {
    return hasLabelAndRule(link, path) && hasCapacityAfterPreemption(link, path, victimPriority);
  }

  /** Like {@link #fitsAfterPreemption}, for the bandwidth alone. */
  public boolean hasCapacityAfterPreemption(int link, PathRequirement path, int victimPriority) {
    return getAttainableMbps(link, path.stored(), victimPriority) >= path.bandwidthMbps()
        && (!path.isBidirectional()
            || getAttainableMbps(link ^ 1, path.stored(), victimPriority) >= path.bandwidthMbps());
  }

  /** Returns the capacity less what others reserve or hold above {@code victimPriority}. */
  public long getAttainableMbps(int link, @Nullable ReservationRecord winner, int victimPriority) {
    long claimedMbps = getReservedMbps(link) + getHeldMbps(link);
    long retainedMbps = claimedMbps - priorities.sumReservedMbps(link, victimPriority, claimedMbps);
    if (winner != null && winner.demand().options().priority() < victimPriority) {
      for (Leg leg : winner.legs()) {
        PathVersion current = leg.getCurrentPath();
        if (current != null && Ints.contains(current.links(), link)) {
          retainedMbps -= winner.bandwidthMbps();
          break;
        }
      }
    }
    return inventory.getCapacityMbps(link) - retainedMbps;
  }

  /** Returns the bandwidth of the current paths on the link. */
  public long getReservedMbps(int link) {
    return values[STRIDE * link + RESERVED_MBPS];
  }

  /** Returns the bandwidth of all paths on the link that are not retired. */
  public long getBookedMbps(int link) {
    return inventory.getCapacityMbps(link) - getFreeMbps(link);
  }

  /**
   * Returns whether the link can carry {@code bandwidthMbps} for a record that already books {@code
   * heldPaths}.
   */
  public boolean hasCapacity(int link, long bandwidthMbps, List<PathVersion> heldPaths) {
    long freeMbps = getFreeMbps(link);
    freeMbps -= Math.clamp(freeMbps, 0, getHeldMbps(link));
    return freeMbps >= bandwidthMbps
        || freeMbps + getSharedBookingMbps(link, heldPaths, heldPaths.size()) >= bandwidthMbps;
  }

  public boolean hasCapacity(int[] links, long bandwidthMbps, List<PathVersion> heldPaths) {
    for (int link : links) {
      if (!hasCapacity(link, bandwidthMbps, heldPaths)) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether the forward {@code link} has the bandwidth in each direction of the path. */
  public boolean hasCapacity(int link, PathRequirement path) {
    return hasCapacity(link, path, 0, 0)
        && !reclaimsHeldBandwidth(link, path)
        && !(path.isBidirectional() && reclaimsHeldBandwidth(link ^ 1, path));
  }

  /** A path shares its record's retiring booking, unless a preemption waits for that bandwidth. */
  private boolean reclaimsHeldBandwidth(int link, PathRequirement path) {
    return getHeldMbps(link) > 0
        && path.stored() != null
        && getReservedMbps(link) + getHeldMbps(link) + path.bandwidthMbps()
            > inventory.getCapacityMbps(link)
        && !Ints.contains(path.stored().getCurrentLinks(), link);
  }

  /** Like {@link #hasCapacity(int, PathRequirement)}, with extra bandwidth per direction. */
  public boolean hasCapacity(
      int link, PathRequirement path, long extraMbps, long reverseExtraMbps) {
    return hasCapacity(link, path.bandwidthMbps() + extraMbps, path.heldPaths())
        && (!path.isBidirectional()
            || hasCapacity(
                link ^ 1, path.bandwidthMbps() + reverseExtraMbps, path.heldReversePaths()));
  }

  /** Returns whether the path can cross none of {@code links}, even after all confirmations. */
  public boolean areAllFull(int[] links, PathRequirement path) {
    for (int link : links) {
      if (canAddPath(link, path) || fitsAfterConfirmations(link, path)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns whether the link or its target has retiring bookings, and can take the path without
   * them.
   */
  public boolean fitsAfterConfirmations(int link, PathRequirement path) {
    long retiringMbps = getRetiringMbps(link);
    long reverseRetiringMbps = path.isBidirectional() ? getRetiringMbps(link ^ 1) : 0;
    int freeCount = countFreeTransitRules(link, path);
    int retiringCount =
        freeCount > 0 ? 0 : tables.getRetiringCount(inventory.getTarget(link), TableKind.RULES);
    return retiringMbps + reverseRetiringMbps + retiringCount > 0
        && freeCount + retiringCount > 0
        && hasCapacity(link, path, -retiringMbps, -reverseRetiringMbps);
  }

  private long getRetiringMbps(int link) {
    return getBookedMbps(link) - getReservedMbps(link);
  }

  /**
   * Returns whether the link has the capacity and a label, and its target a rule, per direction.
   */
  public boolean canAddPath(int link, PathRequirement path) {
    return hasCapacity(link, path) && hasLabelAndRule(link, path);
  }

  /** Like {@link #canAddPath}, whatever the bandwidth. */
  public boolean hasLabelAndRule(int link, PathRequirement path) {
    return hasFreeLabel(link)
        && (!path.isBidirectional() || hasFreeLabel(link ^ 1))
        && hasFreeTransitRule(link, path);
  }

  /** Also true for a link into the destination, whose rule is the same on every path. */
  public boolean hasFreeTransitRule(int link, PathRequirement path) {
    return countFreeTransitRules(link, path) > 0;
  }

  /** Omits the rule that the reverse direction takes. */
  private int countFreeTransitRules(int link, PathRequirement path) {
    return !tables.mayHaveLimits() || inventory.getTarget(link) == path.demand().destination()
        ? TableKind.NO_LIMIT
        : tables.getFreeCount(inventory.getTarget(link), TableKind.RULES, path.mayUseHeadroom())
            - (path.isBidirectional() ? 1 : 0);
  }

  /** Returns the number of paths on the link that are not retired. */
  int getPathCount(int link) {
    return values[STRIDE * link + LABELS_IN_USE];
  }

  boolean hasFreeLabel(int link) {
    return getPathCount(link) < linkLabelCount;
  }

  /**
   * Returns whether a path of {@code demand} may lack an entry of an overbooked switch. An ingress
   * rule changes in place, so a one-way path needs only a meter of its source.
   */
  public boolean crossesOverbookedSwitch(Demand demand, int[] links) {
    for (int link : links) {
      if (isOverbooked(inventory.getTarget(link))) {
        return true;
      }
    }
    return links.length > 0
        && (demand.options().bidirectional()
            ? isOverbooked(demand.source())
            : tables.isOverbooked(demand.source(), TableKind.METERS));
  }

  /**
   * Returns whether each direction has the current paths of its demand, and they can carry {@code
   * bandwidthMbps}.
   */
  public boolean fitsCurrentPath(ReservationRecord record, long bandwidthMbps) {
    for (Leg leg : record.legs()) {
      PathVersion path = leg.getCurrentPath();
      if (path != null
          && (!leg.role().isStandby() || record.demand().isProtected())
          && !hasCapacity(
              path.links(), bandwidthMbps, record.listHeldPaths(leg.role().isReverse()))) {
        return false;
      }
    }
    return record.getCurrentPath() != null;
  }

  /** Replaces the bookings of {@code before} by those of {@code after}, and asserts P2. */
  void replaceRecord(@Nullable EncodedRecord before, @Nullable EncodedRecord after) {
    priorities.addRecord(before, -1, inventory.getDirectedLinkCount());
    priorities.addRecord(after, 1, inventory.getDirectedLinkCount());
    if (before != null && after != null && before.hasSameBookings(after)) {
      return;
    }
    accessPorts.replaceRecord(inventory, before, after);
    if (before != null) {
      addBookings(before, -1);
    }
    if (after != null) {
      addBookings(after, 1);
    }
  }

  /** See {@link BlockPrefetcher}. */
  long prefetchLinks(IntArrayList links) {
    long sum = 0;
    for (int index = 0; index < links.size(); index++) {
      int offset = STRIDE * links.getInt(index);
      sum +=
          offset >= 0 && offset < values.length ? values[offset] + values[offset + STRIDE - 1] : 0;
    }
    return sum;
  }

  void requireNotOverbooked(int link) {
    if (getFreeMbps(link) < 0) {
      throw new IllegalStateException(
          "P2 is violated: directed link %d has %d Mbps booked and a capacity of %d Mbps"
              .formatted(link, getBookedMbps(link), inventory.getCapacityMbps(link)));
    }
  }

  /** Adds the record's bookings if {@code sign} is 1, and removes them if it is -1. */
  private void addBookings(EncodedRecord record, int sign) {
    tables.addRecord(record, sign);
    for (int path = record.getFirstPath();
        path < record.getLength();
        path = record.getNextPath(path)) {
      boolean isCurrent = record.isCurrentPath(path);
      int bookedMbps = record.getBookedMbps(path);
      for (int hop = record.getHopCount(path) - 1; hop >= 0; hop--) {
        int link = record.getLink(path, hop);
        values[STRIDE * link + FREE_MBPS] -=
            sign * Math.max(0, bookedMbps - getSharedBookingMbps(link, record, path));
        values[STRIDE * link + LABELS_IN_USE] += sign;
        if (isCurrent && !hasEarlierCurrentPath(link, record, path)) {
          values[STRIDE * link + RESERVED_MBPS] += sign * record.getBandwidthMbps();
        }
        requireNotOverbooked(link);
      }
    }
  }

  /**
   * The ingress feeds one path at a time, so the paths of one direction share a link at the largest
   * booking.
   */
  private static long getSharedBookingMbps(int link, List<PathVersion> paths, int pathCount) {
    long bookedMbps = 0;
    for (int pathIndex = 0; pathIndex < pathCount; pathIndex++) {
      PathVersion path = paths.get(pathIndex);
      for (int pathLink : path.links()) {
        if (pathLink == link) {
          bookedMbps = Math.max(bookedMbps, path.bookedMbps());
        }
      }
    }
    return bookedMbps;
  }

  /**
   * Returns the largest booking on {@code link} among the paths before {@code endPath} that have
   * its direction. The directions add, since one ingress moves before the other.
   */
  private static int getSharedBookingMbps(int link, EncodedRecord record, int endPath) {
    int bookedMbps = 0;
    for (int path = record.getFirstPath(); path < endPath; path = record.getNextPath(path)) {
      if (sharesLink(link, record, path, endPath)) {
        bookedMbps = Math.max(bookedMbps, record.getBookedMbps(path));
      }
    }
    return bookedMbps;
  }

  /** A primary and a standby path that share {@code link} reserve it once. */
  private static boolean hasEarlierCurrentPath(int link, EncodedRecord record, int endPath) {
    for (int path = record.getFirstPath(); path < endPath; path = record.getNextPath(path)) {
      if (record.isCurrentPath(path) && sharesLink(link, record, path, endPath)) {
        return true;
      }
    }
    return false;
  }

  private static boolean sharesLink(int link, EncodedRecord record, int path, int otherPath) {
    return record.getPathRole(path).isReverse() == record.getPathRole(otherPath).isReverse()
        && record.crossesLink(path, link);
  }
}
