package org.netquorum.reservation.state;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.netquorum.model.Demand;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.TrafficMatch;
import org.netquorum.reservation.wire.Proposal;
import org.netquorum.reservation.wire.StoredDemand;
import org.netquorum.reservation.wire.StoredMatch;
import org.netquorum.reservation.wire.StoredRecord;
import org.netquorum.runtime.WriteFence;

/** Converts model values to and from their protobuf form. */
public final class WireValues {
  private static final ReservationRecord.Phase[] PHASES = ReservationRecord.Phase.values();

  private WireValues() {}

  public static StoredDemand encodeDemand(Demand demand) {
    StoredDemand.Builder stored =
        StoredDemand.newBuilder()
            .setSource(demand.source())
            .setDestination(demand.destination())
            .setMaxDelayMicros(demand.maxDelayMicros());
    TrafficMatch match = demand.match();
    if (match != null) {
      stored.setMatch(
          StoredMatch.newBuilder()
              .setInPort(match.inPort())
              .setVlan(match.vlan())
              .setSourceAddress(match.sourceAddress())
              .setSourcePrefixLength(match.sourcePrefixLength())
              .setDestinationAddress(match.destinationAddress())
              .setDestinationPrefixLength(match.destinationPrefixLength())
              .setEgressPort(match.egressPort()));
    }
    return stored.build();
  }

  public static Demand decodeDemand(StoredDemand stored) {
    StoredMatch match = stored.getMatch();
    return new Demand(
        stored.getSource(),
        stored.getDestination(),
        stored.getMaxDelayMicros(),
        stored.hasMatch()
            ? new TrafficMatch(
                match.getInPort(),
                match.getVlan(),
                match.getSourceAddress(),
                match.getSourcePrefixLength(),
                match.getDestinationAddress(),
                match.getDestinationPrefixLength(),
                match.getEgressPort())
            : null);
  }

  public static StoredRecord encodeRecord(ReservationRecord record) {
    StoredRecord.Builder stored =
        StoredRecord.newBuilder()
            .setId(record.id())
            .setSlot(record.slot())
            .setCreatedRevision(record.createdRevision())
            .setDemand(encodeDemand(record.demand()))
            .setBindingLabel(record.bindingLabel())
            .setPhase(record.phase().ordinal())
            .setBandwidthMbps(record.bandwidthMbps())
            .setRevision(record.revision())
            .setRetiredRevision(record.retiredRevision())
            .setModifiedIndex(record.modifiedIndex())
            .setAwaitedRevision(record.awaitedRevision())
            .setSupersededRevision(record.supersededRevision())
            .setLastHopCount(record.paths().isEmpty() ? record.lastHopCount() : 0);
    for (PathVersion path : record.paths()) {
      StoredRecord.Path.Builder storedPath =
          StoredRecord.Path.newBuilder()
              .setRevision(path.revision())
              .setBookedMbps(path.bookedMbps());
      for (int hop = 0; hop < path.links().length; hop++) {
        storedPath.addLinks(path.links()[hop]).addLabels(path.labels()[hop]);
      }
      stored.addPaths(storedPath);
    }
    return stored.build();
  }

  static ReservationRecord decodeRecord(StoredRecord stored) {
    PathVersion[] paths = new PathVersion[stored.getPathsCount()];
    for (int pathIndex = 0; pathIndex < paths.length; pathIndex++) {
      StoredRecord.Path path = stored.getPaths(pathIndex);
      paths[pathIndex] =
          new PathVersion(
              path.getRevision(),
              toArray(path.getLinksCount(), path::getLinks),
              toArray(path.getLabelsCount(), path::getLabels),
              path.getBookedMbps());
    }
    return new ReservationRecord(
        stored.getId(),
        stored.getSlot(),
        stored.getCreatedRevision(),
        decodeDemand(stored.getDemand()),
        stored.getBindingLabel(),
        PHASES[stored.getPhase()],
        stored.getBandwidthMbps(),
        stored.getRevision(),
        stored.getRetiredRevision(),
        stored.getModifiedIndex(),
        List.of(paths),
        stored.getAwaitedRevision(),
        stored.getSupersededRevision(),
        paths.length == 0 ? stored.getLastHopCount() : paths[paths.length - 1].links().length);
  }

  /** Copies a repeated field without boxing. */
  static int[] toArray(int count, IntUnaryOperator getElement) {
    int[] values = new int[count];
    Arrays.setAll(values, getElement);
    return values;
  }

  /** Starts the proposal of the write that has {@code fence}. */
  public static Proposal.Builder createProposal(WriteFence fence) {
    return Proposal.newBuilder()
        .setTokenId(fence.tokenId())
        .setConnectionId(fence.order().connectionId())
        .setRequestNumber(fence.order().requestNumber());
  }
}
