package org.netquorum.reservation.state;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import org.netquorum.model.Demand;
import org.netquorum.model.DemandEdit;
import org.netquorum.model.DemandOptions;
import org.netquorum.model.DownReason;
import org.netquorum.model.Leg;
import org.netquorum.model.LegRole;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.SegmentStack;
import org.netquorum.model.TrafficMatch;
import org.netquorum.reservation.wire.Proposal;
import org.netquorum.reservation.wire.StoredDemand;
import org.netquorum.reservation.wire.StoredEdit;
import org.netquorum.reservation.wire.StoredMatch;
import org.netquorum.reservation.wire.StoredOptions;
import org.netquorum.reservation.wire.StoredRecord;
import org.netquorum.runtime.WriteFence;

/** Converts model values to and from their protobuf form. */
public final class WireValues {
  private static final ReservationRecord.Phase[] PHASES = ReservationRecord.Phase.values();
  private static final DownReason[] DOWN_REASONS = DownReason.values();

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
              .setEgressPort(match.egressPort())
              .setEgressVlan(match.egressVlan()));
    }
    if (!demand.options().equals(DemandOptions.DEFAULT)) {
      stored.setOptions(encodeOptions(demand.options()));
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
                match.getEgressPort(),
                match.getEgressVlan())
            : null,
        stored.hasOptions() ? decodeOptions(stored.getOptions()) : DemandOptions.DEFAULT);
  }

  public static StoredEdit encodeEdit(DemandEdit edit) {
    StoredEdit.Builder stored = StoredEdit.newBuilder().setReroutes(edit.reroutes());
    Optional.ofNullable(edit.maxDelayMicros()).ifPresent(stored::setMaxDelayMicros);
    Optional.ofNullable(edit.priority()).ifPresent(stored::setPriority);
    Optional.ofNullable(edit.protection())
        .ifPresent(
            protection -> stored.setIsProtected(protection == DemandOptions.Protection.STANDBY));
    Optional.ofNullable(edit.description()).ifPresent(stored::setDescription);
    Optional.ofNullable(edit.exclusions())
        .map(exclusions -> encodeOptions(DemandOptions.DEFAULT.withExclusions(exclusions)))
        .ifPresent(stored::setExclusions);
    return stored.build();
  }

  public static DemandEdit decodeEdit(StoredEdit stored) {
    return new DemandEdit(
        stored.hasMaxDelayMicros() ? stored.getMaxDelayMicros() : null,
        stored.hasPriority() ? stored.getPriority() : null,
        stored.hasIsProtected()
            ? (stored.getIsProtected()
                ? DemandOptions.Protection.STANDBY
                : DemandOptions.Protection.NONE)
            : null,
        stored.hasExclusions() ? decodeOptions(stored.getExclusions()).exclusions() : null,
        stored.hasDescription() ? stored.getDescription() : null,
        stored.getReroutes());
  }

  private static StoredOptions encodeOptions(DemandOptions options) {
    return StoredOptions.newBuilder()
        .setAllowOverlap(options.allowOverlap())
        .setBidirectional(options.bidirectional())
        .setPayload(options.payload().ordinal())
        .setPriority(options.priority())
        .setProtection(options.protection().ordinal())
        .addAllExcludedSwitches(options.exclusions().switches())
        .addAllExcludedRegions(options.exclusions().regions())
        .addAllExcludedRiskGroups(options.exclusions().riskGroups())
        .setDescription(options.description())
        .setTenant(options.tenant())
        .build();
  }

  private static DemandOptions decodeOptions(StoredOptions stored) {
    return new DemandOptions(
        stored.getAllowOverlap(),
        stored.getBidirectional(),
        DemandOptions.Payload.values()[stored.getPayload()],
        stored.getPriority(),
        DemandOptions.Protection.values()[stored.getProtection()],
        new DemandOptions.Exclusions(
            List.copyOf(stored.getExcludedSwitchesList()),
            List.copyOf(stored.getExcludedRegionsList()),
            List.copyOf(stored.getExcludedRiskGroupsList())),
        stored.getDescription(),
        stored.getTenant());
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
            .setConfirmedRevision(record.legs().getFirst().confirmedRevision())
            .addAllPaths(encodePaths(record.paths()))
            .setSharesEgress(record.legs().getFirst().sharesEgress())
            .setReverseBindingLabel(record.reverseBindingLabel())
            .setDownReason(record.downReason().ordinal())
            .setChangedAtMillis(record.changedAtMillis())
            .setModifiedIndex(record.modifiedIndex())
            .setAwaitedRevision(record.awaitedRevision())
            .setSupersededRevision(record.supersededRevision())
            .setLastHopCount(
                !record.paths().isEmpty()
                        && record.paths().getLast().links().length == record.lastHopCount()
                    ? 0
                    : record.lastHopCount());
    for (Leg leg : record.legs().subList(1, record.legs().size())) {
      stored.addFurtherLegs(
          StoredRecord.Leg.newBuilder()
              .setRole(leg.role().ordinal())
              .setActive(leg.isActive())
              .setSharesEgress(leg.sharesEgress())
              .setConfirmedRevision(leg.confirmedRevision())
              .addAllPaths(encodePaths(leg.paths())));
    }
    return stored.build();
  }

  private static List<StoredRecord.Path> encodePaths(List<PathVersion> paths) {
    List<StoredRecord.Path> storedPaths = new ArrayList<>(paths.size());
    for (PathVersion path : paths) {
      StoredRecord.Path.Builder stored =
          StoredRecord.Path.newBuilder()
              .setRevision(path.revision())
              .setBookedMbps(path.bookedMbps());
      for (int hop = 0; hop < path.links().length; hop++) {
        stored.addLinks(path.links()[hop]).addLabels(path.labels()[hop]);
      }
      if (path.segments() != null) {
        stored.addAllSegmentStack(IntList.of(path.segments().toFields()));
      }
      storedPaths.add(stored.build());
    }
    return storedPaths;
  }

  static ReservationRecord decodeRecord(StoredRecord stored) {
    ReservationRecord.Phase phase = PHASES[stored.getPhase()];
    List<PathVersion> paths = decodePaths(stored.getPathsList());
    Leg[] legs = new Leg[1 + stored.getFurtherLegsCount()];
    legs[0] =
        new Leg(
            LegRole.FORWARD_PRIMARY,
            phase == ReservationRecord.Phase.ACTIVE,
            stored.getConfirmedRevision(),
            paths,
            stored.getSharesEgress());
    for (int index = 1; index < legs.length; index++) {
      StoredRecord.Leg leg = stored.getFurtherLegs(index - 1);
      legs[index] =
          new Leg(
              LegRole.ALL.get(leg.getRole()),
              leg.getActive(),
              leg.getConfirmedRevision(),
              decodePaths(leg.getPathsList()),
              leg.getSharesEgress());
    }
    return new ReservationRecord(
        stored.getId(),
        stored.getSlot(),
        stored.getCreatedRevision(),
        decodeDemand(stored.getDemand()),
        stored.getBindingLabel(),
        stored.getReverseBindingLabel(),
        phase,
        DOWN_REASONS[stored.getDownReason()],
        stored.getBandwidthMbps(),
        stored.getRevision(),
        stored.getModifiedIndex(),
        stored.getChangedAtMillis(),
        List.of(legs),
        stored.getAwaitedRevision(),
        stored.getSupersededRevision(),
        stored.getLastHopCount() > 0 || paths.isEmpty()
            ? stored.getLastHopCount()
            : paths.getLast().links().length);
  }

  private static List<PathVersion> decodePaths(List<StoredRecord.Path> storedPaths) {
    PathVersion[] paths = new PathVersion[storedPaths.size()];
    for (int index = 0; index < paths.length; index++) {
      StoredRecord.Path path = storedPaths.get(index);
      paths[index] =
          new PathVersion(
              path.getRevision(),
              toArray(path.getLinksCount(), path::getLinks),
              toArray(path.getLabelsCount(), path::getLabels),
              path.getBookedMbps(),
              path.getSegmentStackCount() == 0
                  ? null
                  : SegmentStack.fromFields(
                      toArray(path.getSegmentStackCount(), path::getSegmentStack), 0));
    }
    return List.of(paths);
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
