package org.netquorum.reservation.admission;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Objects;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.PathOverhead;
import org.netquorum.model.DemandOptions.Payload;
import org.netquorum.model.TrafficLimit;
import org.netquorum.reservation.state.ReplicaState;

/**
 * A link from an unlisted switch to a listed one, with the links that its packets can reach and the
 * part of their bookings that covers those packets.
 */
final class EntryLink {
  final int link;
  final long capacityMbps;

  /** The bandwidth that was booked on {@link #link} when this object was created. */
  final long bookedMbps;

  /** The links that its label stacks can reach. */
  final IntSet segmentLinks;

  /** Those of the per-hop paths of unlisted sources, which no {@link TrafficLimit} covers. */
  private final IntSet perHopLinks = new IntOpenHashSet();

  /** By link, the bookings of the paths on which {@link #link} is the last entry link before it. */
  private final Int2LongMap coveredMbpsByLink = new Int2LongOpenHashMap();

  /** The part of {@link #coveredMbpsByLink} that starts at an unlisted switch. */
  private final Int2LongMap unlistedMbpsByLink = new Int2LongOpenHashMap();

  /** The booked paths with segments, in Mbit/s times the bytes of a shortest frame with labels. */
  private long labeledVolume;

  EntryLink(ReplicaState state, int link, IntSet segmentLinks) {
    this.link = link;
    this.segmentLinks = segmentLinks;
    capacityMbps = state.getInventory().getCapacityMbps(link);
    bookedMbps = state.getBookings().getBookedMbps(link);
    state
        .getIndex()
        .forEachOnLink(
            link, slot -> addPaths(state, Objects.requireNonNull(state.viewRecord(slot))));
  }

  private void addPaths(ReplicaState state, EncodedRecord record) {
    for (int path = record.getFirstPath();
        path < record.getLength();
        path = record.getNextPath(path)) {
      if (!record.crossesLink(path, link)) {
        continue;
      }
      boolean isUnlisted = state.awaitsLostLabels(record.getIngress(record.getPathRole(path)));
      if (record.hasSegments(path)) {
        labeledVolume +=
            (long) record.getBookedMbps(path)
                * (PathOverhead.MIN_FRAME_BYTES
                    + PathOverhead.getAddedFrameBytes(
                        record.isEthernet() ? Payload.ETHERNET : Payload.IPV4));
      } else if (isUnlisted) {
        // A per-hop rule matches its link, so it takes only the packets of its own path.
        perHopLinks.addAll(IntList.of(record.decodePath(path).links()));
      }
      // The legs and versions of one record can share a booking, so only one path counts.
      if ((record.hasSegments(path) || isUnlisted)
          && record.isCurrentPath(path)
          && !record.getPathRole(path).isStandby()) {
        addCoveredLinks(state, record, path, isUnlisted);
      }
    }
  }

  private void addCoveredLinks(
      ReplicaState state, EncodedRecord record, int path, boolean isUnlisted) {
    Inventory inventory = state.getInventory();
    boolean isCovered = false;
    for (int hop = 0; hop < record.getHopCount(path); hop++) {
      int hopLink = record.getLink(path, hop);
      isCovered =
          hopLink == link || (isCovered && !state.awaitsLostLabels(inventory.getSource(hopLink)));
      if (isCovered) {
        coveredMbpsByLink.mergeLong(hopLink, record.getBookedMbps(path), Long::sum);
        unlistedMbpsByLink.mergeLong(
            hopLink, isUnlisted ? record.getBookedMbps(path) : 0, Long::sum);
      }
    }
  }

  /** Returns a new set of all links that its packets can reach. */
  IntSet collectReachedLinks() {
    IntSet links = new IntOpenHashSet(segmentLinks);
    links.addAll(perHopLinks);
    return links;
  }

  /** Returns whether a limit lowers the traffic on {@code reachedLink}. */
  boolean isLimitEffective(int reachedLink) {
    return !perHopLinks.contains(reachedLink);
  }

  /** Returns the lowest limit that passes the booked traffic, even in the shortest frames. */
  long getMinLimitMbps() {
    return Math.ceilDiv(labeledVolume, PathOverhead.MIN_FRAME_BYTES);
  }

  /** Returns the most that it sends on {@code reachedLink} beyond the bookings, under a limit. */
  long computeExcessMbps(int reachedLink, long limitMbps) {
    long maxMbps = isLimitEffective(reachedLink) ? Math.min(capacityMbps, limitMbps) : capacityMbps;
    return Math.max(0, maxMbps - coveredMbpsByLink.get(reachedLink));
  }

  long getUnlistedMbps(int reachedLink) {
    return unlistedMbpsByLink.get(reachedLink);
  }
}
