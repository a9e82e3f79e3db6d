package org.netquorum.migration;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.netquorum.migration.wire.LegacyCommand;
import org.netquorum.migration.wire.LegacyCommand.Confirmations;
import org.netquorum.migration.wire.LegacyCommand.Request;
import org.netquorum.migration.wire.LegacyCommand.Restore;
import org.netquorum.migration.wire.LegacyCommand.Route;
import org.netquorum.model.Demand;
import org.netquorum.model.DownReason;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.LegRole;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.reservation.state.BlockWriter;
import org.netquorum.reservation.state.Outcome;
import org.netquorum.reservation.state.ReplicaState;
import org.netquorum.reservation.state.ReservationKeys;
import org.netquorum.reservation.state.WireValues;
import org.netquorum.reservation.wire.InventoryChunk;

/**
 * Decides one command of release 0.1.0 by the rules of that release, and applies the result as a
 * decision whose sequence number is the command's log index.
 *
 * <p>Clients have received these outcomes, so the rules must never change. That is why they are not
 * shared with admission.
 */
final class LegacyCommandReplay {
  private static final long NO_TOMBSTONE = 0;
  private static final int MAX_PATH_COUNT = 16;

  private final ReplicaState state;
  private final long index;
  private final BlockWriter writer = new BlockWriter();

  private LegacyCommandReplay(ReplicaState state, long index) {
    this.state = state;
    this.index = index;
    writer.startBlock(index, /* leaderTimeMillis= */ 0);
  }

  static void replayCommand(ReplicaState state, long index, ByteString body) {
    LegacyCommandReplay replay = new LegacyCommandReplay(state, index);
    try {
      LegacyCommand command = LegacyCommand.parseFrom(body);
      switch (command.getKindCase()) {
        case REQUEST -> replay.writeRequest(command.getRequest());
        case RESTORE -> replay.writeRestore(command.getRestore());
        case CONFIRMATIONS -> replay.writeConfirmations(command.getConfirmations());
        case INVENTORY_CHUNK -> replay.writeChunk(command.getInventoryChunk());
        case REMOVAL_CHUNK -> replay.writeChunk(command.getRemovalChunk());
        case KIND_NOT_SET ->
            throw new InvalidProtocolBufferException("the command kind is unknown");
      }
    } catch (InvalidProtocolBufferException e) {
      // Skipping the entry could make this replica diverge from one that understands it.
      throw new IllegalStateException(
          "log entry " + index + " is neither a block nor a command of release 0.1.0", e);
    }
    replay.applyOperations();
  }

  /** Each part of a command depends on the parts before it, and has the same sequence number. */
  private void applyOperations() {
    state.applyDecision(writer.endDecision(), index);
    writer.startBlock(index, /* leaderTimeMillis= */ 0);
  }

  private void writeRequest(Request request) {
    if (state.findOutcome(request.getRequestId()) != null
        || (request.hasIndexBeforeRequest()
            && state.hasEvictedAfter(request.getIndexBeforeRequest()))) {
      return;
    }
    long idKey = ReservationKeys.hashId(request.getId());
    Outcome outcome =
        writeChange(request, request.getCheckedIndex() < state.getFenceSequence(idKey));
    if (outcome.isFinal()) {
      boolean needsTombstone =
          outcome != Outcome.APPLIED || request.getKind() == Request.Kind.RELEASE;
      writer.addHistoryEntry(
          request.getRequestId(), needsTombstone ? idKey : NO_TOMBSTONE, index, outcome);
    }
  }

  private Outcome writeChange(Request request, boolean isSuperseded) {
    ReservationRecord record = state.findRecord(request.getId());
    if (request.getKind() == Request.Kind.RESERVE) {
      return writeReserve(request, record, isSuperseded);
    }
    if (record == null) {
      return Outcome.NOT_FOUND;
    }
    if (isSuperseded) {
      return Outcome.SUPERSEDED;
    }
    if (request.getKind() == Request.Kind.RESIZE) {
      return writeResize(request, record);
    }
    writer.addRelease(record.slot(), /* isAwaited= */ false);
    return Outcome.APPLIED;
  }

  private Outcome writeReserve(
      Request request, @Nullable ReservationRecord record, boolean isSuperseded) {
    Demand demand = WireValues.decodeDemand(request.getDemand());
    long bandwidthMbps = request.getBandwidthMbps();
    if (record != null) {
      return record.demand().equals(demand) && record.bandwidthMbps() == bandwidthMbps
          ? Outcome.APPLIED
          : Outcome.ID_IN_USE;
    }
    if (state.findIdWithSameMatch(demand) != null) {
      return Outcome.MATCH_IN_USE;
    }
    if (!isCurrentInventory(request.getInventoryRevision())) {
      return Outcome.CONFLICT;
    }
    if (request.hasRefusal()) {
      return checkRefusal(request, List.of());
    }
    if (isSuperseded) {
      return Outcome.SUPERSEDED;
    }
    int[] links = selectCandidate(request.getCandidatesList(), bandwidthMbps, List.of());
    if (links == null) {
      return Outcome.CONFLICT;
    }
    int bindingLabel = state.findLegacyBindingLabel(demand.source());
    int[] labels = state.findLegacyLabels(links);
    if (bindingLabel < 0 || labels == null) {
      return Outcome.LABELS_EXHAUSTED;
    }
    int slot = state.findFreeSlot();
    writer.addCreate(
        slot,
        request.getId(),
        demand,
        bindingLabel,
        bandwidthMbps,
        links,
        labels,
        /* isAwaited= */ false);
    return Outcome.APPLIED;
  }

  private Outcome writeResize(Request request, ReservationRecord record) {
    long bandwidthMbps = request.getBandwidthMbps();
    if (state.getBookings().fitsCurrentPath(record, bandwidthMbps)) {
      if (bandwidthMbps != record.bandwidthMbps()) {
        writer.addResize(record.slot(), bandwidthMbps, /* isAwaited= */ false);
      }
      return Outcome.APPLIED;
    }
    if (!isCurrentInventory(request.getInventoryRevision())
        || !record.demand().equals(WireValues.decodeDemand(request.getDemand()))) {
      return Outcome.CONFLICT;
    }
    return request.hasRefusal()
        ? checkRefusal(request, record.paths())
        : writeMove(record, bandwidthMbps, request.getCandidatesList());
  }

  private Outcome writeMove(ReservationRecord record, long bandwidthMbps, List<Route> candidates) {
    int[] links = selectCandidate(candidates, bandwidthMbps, record.paths());
    if (links == null || record.paths().size() >= MAX_PATH_COUNT) {
      return Outcome.CONFLICT;
    }
    int[] labels = state.findLegacyLabels(links);
    if (labels == null) {
      return Outcome.LABELS_EXHAUSTED;
    }
    writer.addMove(record.slot(), bandwidthMbps, links, labels, /* isAwaited= */ false);
    return Outcome.APPLIED;
  }

  private void writeRestore(Restore restore) {
    if (!isCurrentInventory(restore.getInventoryRevision())) {
      return;
    }
    for (Restore.Change change : restore.getChangesList()) {
      ReservationRecord record = state.getRecord(change.getSlot());
      if (record == null
          || record.revision() != change.getExpectedRevision()
          || record.phase() == Phase.RELEASED) {
        continue;
      }
      if (change.getCandidatesCount() > 0) {
        writeMove(record, record.bandwidthMbps(), change.getCandidatesList());
      } else if (record.phase() == Phase.ACTIVE) {
        writer.addMarkDown(record.slot(), DownReason.NONE);
      }
      applyOperations();
    }
  }

  private void writeConfirmations(Confirmations confirmations) {
    for (int itemIndex = 0; itemIndex < confirmations.getSlotsCount(); itemIndex++) {
      EncodedRecord record = state.viewRecord(confirmations.getSlots(itemIndex));
      long revision = confirmations.getRevisions(itemIndex);
      if (record != null && record.isUnconfirmedRevision(LegRole.FORWARD_PRIMARY, revision)) {
        writer.addConfirm(record.getSlot(), LegRole.FORWARD_PRIMARY, revision);
        applyOperations();
      }
    }
  }

  private void writeChunk(InventoryChunk chunk) {
    // The process that proposed the chunk has ended, so no origin is told the result.
    writer.addInventoryChunk(/* originId= */ 0, chunk, state.findRefusal(chunk) == null);
  }

  private Outcome checkRefusal(Request request, List<PathVersion> heldPaths) {
    for (int link : request.getRefusal().getFullLinksList()) {
      if (state.getBookings().hasCapacity(link, request.getBandwidthMbps(), heldPaths)) {
        return Outcome.CONFLICT;
      }
    }
    return request.getRefusal().getNoPath() ? Outcome.NO_PATH : Outcome.NO_CAPACITY;
  }

  private int @Nullable [] selectCandidate(
      List<Route> candidates, long bandwidthMbps, List<PathVersion> heldPaths) {
    for (Route candidate : candidates) {
      int[] links = new int[candidate.getLinksCount()];
      Arrays.setAll(links, candidate::getLinks);
      if (state.getBookings().hasCapacity(links, bandwidthMbps, heldPaths)) {
        return links;
      }
    }
    return null;
  }

  private boolean isCurrentInventory(long revision) {
    return revision == state.getInventory().getRevision();
  }
}
