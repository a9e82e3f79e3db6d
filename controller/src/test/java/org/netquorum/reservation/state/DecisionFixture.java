package org.netquorum.reservation.state;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Demand;
import org.netquorum.model.LegRole;
import org.netquorum.model.TrafficMatch;
import org.netquorum.reservation.wire.InventoryChange;
import org.netquorum.reservation.wire.InventoryChunk;

/**
 * A replica, and a writer of its blocks. The switches form a chain, in which directed links {@code
 * 4n} and {@code 4n + 2} lead from switch {@code n} to switch {@code n + 1}.
 */
final class DecisionFixture {
  static final int LOCAL_ID = 1;
  static final int SWITCH_COUNT = 6;
  static final int LINK_COUNT = 2 * (SWITCH_COUNT - 1);

  final ReservationStateMachine replica = new ReservationStateMachine(LOCAL_ID);
  final ReplicaState state = replica.getState();
  final BlockWriter writer = new BlockWriter();
  long logIndex;

  DecisionFixture(long capacityMbps) {
    long[] capacitiesMbps = new long[LINK_COUNT];
    Arrays.fill(capacitiesMbps, capacityMbps);
    Inventory inventory =
        new Inventory(
            0,
            IntStream.range(0, SWITCH_COUNT)
                .mapToObj(index -> new Inventory.Switch("s" + index, index + 1, "west"))
                .toList(),
            IntStream.range(0, 2 * LINK_COUNT).map(link -> link / 4 + link % 2).toArray(),
            IntStream.rangeClosed(1, 2 * LINK_COUNT).toArray(),
            capacitiesMbps,
            new int[LINK_COUNT]);
    // Sequence numbers differ from log indexes, so that a test notices a confusion of the two.
    writer.startBlock(1000, 0);
    changeInventory(InventoryChanges.computeChange(Inventory.EMPTY, inventory).toBuilder());
  }

  static ByteString writeSnapshot(ReplicaState state) throws IOException {
    ByteString.Output output = ByteString.newOutput();
    state.captureSnapshot().writeTo(output);
    return output.toByteString();
  }

  static ReservationStateMachine readSnapshot(ByteString snapshot) throws IOException {
    ReservationStateMachine loaded = new ReservationStateMachine(LOCAL_ID);
    loaded.readSnapshot(snapshot.newInput()).run();
    return loaded;
  }

  /** Adds a reserve on {@code links} to the open decision, and returns its slot. */
  int addCreate(
      ReplicaState leaderState, String id, TrafficMatch match, long bandwidthMbps, int... links) {
    int slot = leaderState.findFreeSlot();
    Demand demand = new Demand(links[0] / 4, links[0] / 4 + links.length, 1000, match);
    writer.addCreate(
        slot,
        id,
        demand,
        leaderState.findFreeBindingLabel(demand.source()),
        bandwidthMbps,
        links,
        leaderState.findFreeLabels(links),
        true);
    return slot;
  }

  /** Applies a reserve without a match, and returns its revision. */
  long createRecord(String id, long bandwidthMbps, int... links) {
    addCreate(state, id, null, bandwidthMbps, links);
    return applyDecision();
  }

  /** Applies a reserve of 1 Mbit/s whose links all get {@code label}, as in release 0.3.0. */
  void createRecordWithLabel(String id, int label, int... links) {
    Demand demand = new Demand(links[0] / 4, links[0] / 4 + links.length, 1000, null);
    int[] labels = new int[links.length];
    Arrays.fill(labels, label);
    int bindingLabel = state.findFreeBindingLabel(demand.source());
    writer.addCreate(state.findFreeSlot(), id, demand, bindingLabel, 1, links, labels, true);
    applyDecision();
  }

  long moveRecord(int slot, long bandwidthMbps, int... links) {
    writer.addMove(slot, bandwidthMbps, links, state.findFreeLabels(links), false);
    return applyDecision();
  }

  void confirmRevision(int slot, long revision) {
    writer.addConfirm(slot, LegRole.FORWARD_PRIMARY, revision);
    applyDecision();
  }

  long changeInventory(InventoryChange.Builder change) {
    writer.addInventoryChunk(LOCAL_ID, createChunk(change), true);
    return applyDecision();
  }

  InventoryChunk createChunk(InventoryChange.Builder change) {
    ByteString data =
        change.setBaseRevision(state.getInventory().getRevision()).build().toByteString();
    return InventoryChunk.newBuilder().setLast(true).setData(data).build();
  }

  /** Ends the open decision, applies its block, and returns its sequence number. */
  long applyDecision() {
    writer.endDecision();
    replica.apply(++logIndex, finishBlock());
    return replica.getLastSequence();
  }

  /** Returns the ended decisions as a block, and starts the next one. */
  ByteString finishBlock() {
    ByteString block = writer.finishBlock();
    writer.startBlock(writer.getSequence(), 0);
    return block;
  }
}
