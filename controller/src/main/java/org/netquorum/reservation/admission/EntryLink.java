package org.netquorum.reservation.admission;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Objects;
import java.util.OptionalInt;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.DemandOptions.Payload;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.LegRole;
import org.netquorum.model.PathOverhead;
import org.netquorum.model.TrafficLimit;
import org.netquorum.reservation.state.ReplicaState;

/**
 * A link from an unlisted switch to a listed one, with the {@link LostTrafficResources} that its
 * packets can reach and the part of their bookings that covers those packets.
 */
final class EntryLink {
  final int link;

  /** The most that it carries without a limit. */
  final long capacityMbps;

  /** The bandwidth that was booked on {@link #link} when this object was created. */
  final long bookedMbps;

  /** The resources that its label stacks can reach. */
  final IntSet segmentResources;

  /** Those of the per-hop paths of unlisted sources, which no {@link TrafficLimit} covers. */
  private final IntSet perHopResources = new IntOpenHashSet();

  /**
   * By resource, the bookings of the paths on which {@link #link} is the last entry link before it.
   */
  private final Int2LongMap coveredMbpsByResource = new Int2LongOpenHashMap();

  /** The part of {@link #coveredMbpsByResource} that starts at an unlisted switch. */
  private final Int2LongMap unlistedMbpsByResource = new Int2LongOpenHashMap();

  /** The booked paths with segments, in Mbit/s times the bytes of a shortest frame with labels. */
  private long labeledVolume;

  private int labeledPathCount;

  EntryLink(
      ReplicaState state,
      LostTrafficResources resources,
      int link,
      long capacityMbps,
      IntSet segmentResources) {
    this.link = link;
    this.segmentResources = segmentResources;
    this.capacityMbps = capacityMbps;
    bookedMbps = state.getBookings().getBookedMbps(link);
    state
        .getIndex()
        .forEachOnLink(
            link,
            slot -> addPaths(state, resources, Objects.requireNonNull(state.viewRecord(slot))));
  }

  private void addPaths(ReplicaState state, LostTrafficResources resources, EncodedRecord record) {
    for (int path = record.getFirstPath();
        path < record.getLength();
        path = record.getNextPath(path)) {
      if (!record.crossesLink(path, link)) {
        continue;
      }
      LegRole role = record.getPathRole(path);
      boolean isUnlisted = state.awaitsLostLabels(record.getIngress(role));
      OptionalInt egressPort =
          !record.hasMatch()
              ? OptionalInt.empty()
              : role.isReverse()
                  ? resources.findEgressPort(record.getSource(), record.getInPort())
                  : resources.findEgressPort(record.getDestination(), record.getEgressPort());
      if (record.hasSegments(path)) {
        labeledPathCount++;
        labeledVolume +=
            (long) record.getBookedMbps(path)
                * (PathOverhead.MIN_FRAME_BYTES
                    + PathOverhead.getAddedFrameBytes(
                        record.isEthernet() ? Payload.ETHERNET : Payload.IPV4));
      } else if (isUnlisted) {
        // A per-hop rule matches its link, so it takes only the packets of its own path.
        perHopResources.addAll(IntList.of(record.decodePath(path).links()));
        egressPort.ifPresent(perHopResources::add);
      }
      // The legs and versions of one record can share a booking, so only one path counts.
      if ((record.hasSegments(path) || isUnlisted)
          && record.isCurrentPath(path)
          && !role.isStandby()) {
        for (int resource : listCoveredResources(state, record, path, egressPort)) {
          long mbps = record.getBookedMbps(path);
          coveredMbpsByResource.mergeLong(resource, mbps, Long::sum);
          unlistedMbpsByResource.mergeLong(resource, isUnlisted ? mbps : 0, Long::sum);
        }
      }
    }
  }

  private IntList listCoveredResources(
      ReplicaState state, EncodedRecord record, int path, OptionalInt egressPort) {
    Inventory inventory = state.getInventory();
    IntList covered = new IntArrayList();
    boolean isCovered = false;
    for (int hop = 0; hop < record.getHopCount(path); hop++) {
      int hopLink = record.getLink(path, hop);
      isCovered =
          hopLink == link || (isCovered && !state.awaitsLostLabels(inventory.getSource(hopLink)));
      if (isCovered) {
        covered.add(hopLink);
      }
    }
    if (isCovered) {
      egressPort.ifPresent(covered::add);
    }
    return covered;
  }

  /** Returns a new set of all resources that its packets can reach. */
  IntSet collectResources() {
    IntSet links = new IntOpenHashSet(segmentResources);
    links.addAll(perHopResources);
    return links;
  }

  /** Returns whether a limit lowers the traffic on {@code resource}. */
  boolean isLimitEffective(int resource) {
    return !perHopResources.contains(resource);
  }

  /** Returns the lowest limit that passes the booked traffic, even in the shortest frames. */
  long getMinLimitMbps() {
    return Math.ceilDiv(labeledVolume, PathOverhead.MIN_FRAME_BYTES);
  }

  /** Returns the number of booked paths that a limit covers. */
  int getLabeledPathCount() {
    return labeledPathCount;
  }

  /** Returns the most that it sends on {@code resource} beyond the bookings, under a limit. */
  long computeExcessMbps(int resource, long limitMbps) {
    long maxMbps = isLimitEffective(resource) ? Math.min(capacityMbps, limitMbps) : capacityMbps;
    return Math.max(0, maxMbps - coveredMbpsByResource.get(resource));
  }

  long getUnlistedMbps(int resource) {
    return unlistedMbpsByResource.get(resource);
  }
}
