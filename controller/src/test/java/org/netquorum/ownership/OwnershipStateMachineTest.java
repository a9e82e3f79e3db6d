package org.netquorum.ownership;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.netquorum.consensus.StateMachine;
import org.netquorum.model.Owner;
import org.netquorum.ownership.wire.Assignment;
import org.netquorum.ownership.wire.OwnershipCommand;

class OwnershipStateMachineTest {
  private final OwnershipStateMachine state = new OwnershipStateMachine();

  private void assignSwitches(long index, long basisIndex, int controllerId, Integer... switches) {
    var assignment =
        Assignment.newBuilder()
            .setControllerId(controllerId)
            .setIncarnation(99)
            .addAllSwitchIndexes(List.of(switches));
    var command =
        OwnershipCommand.newBuilder().setBasisIndex(basisIndex).addAssignments(assignment);
    state.apply(index, command.build().toByteString());
  }

  private void loadSnapshot(StateMachine.Snapshot snapshot) throws IOException {
    var output = new ByteArrayOutputStream();
    snapshot.writeTo(output);
    state.readSnapshot(new ByteArrayInputStream(output.toByteArray())).run();
  }

  @Test
  void competingCommandChangesOnlyTheSwitchesThatAreUnchangedSinceItsBasis() {
    assignSwitches(5, 4, 1, 0, 0);
    assignSwitches(6, 4, 2, 0, 1);
    assertEquals(new Owner(1, 99, 1, 5), state.getOwner(0));
    assertEquals(new Owner(2, 99, 1, 6), state.getOwner(1));
    assignSwitches(7, 5, 2, 0);
    assertEquals(new Owner(2, 99, 2, 7), state.getOwner(0));
  }

  @Test
  void invalidCommandsChangeNothing() {
    state.apply(1, ByteString.copyFromUtf8("not a command"));
    assignSwitches(2, 1, 0, 0);
    assignSwitches(3, 1, 256, 0);
    assignSwitches(4, 1, 1, -1, Integer.MAX_VALUE);
    assertEquals(0, state.getMaxEpoch());
  }

  @Test
  void epochsStayAboveTheLowerBoundAndWithinTheExactRangeOfJson() throws IOException {
    loadSnapshot(OwnershipStateMachine.createEmptySnapshot(OwnershipStateMachine.MAX_EPOCH - 1, 1));
    loadSnapshot(state.captureSnapshot());
    assignSwitches(1, 0, 1, 0);
    assignSwitches(2, 1, 2, 0);
    assertEquals(new Owner(1, 99, OwnershipStateMachine.MAX_EPOCH, 1), state.getOwner(0));
  }

  @Test
  void firstMeterIdIsKeptInLaterSnapshots() throws IOException {
    assertEquals(1, state.getFirstMeterId());
    loadSnapshot(OwnershipStateMachine.createEmptySnapshot(0, 101));
    assignSwitches(2, 1, 1, 0);
    StateMachine.Snapshot later = state.captureSnapshot();
    loadSnapshot(OwnershipStateMachine.createEmptySnapshot(0, 1));
    assertEquals(1, state.getFirstMeterId());
    loadSnapshot(later);
    assertEquals(101, state.getFirstMeterId());
  }

  @Test
  void snapshotHoldsTheCapturedStateAndReportsTheDifference() throws IOException {
    assignSwitches(1, 0, 1, 0, 1);
    StateMachine.Snapshot snapshot = state.captureSnapshot();
    assignSwitches(2, 1, 2, 1, 500);
    var changed = new IntArrayList();
    state.addListener(switches -> changed.addElements(0, switches));
    loadSnapshot(snapshot);
    assertEquals(IntArrayList.of(1, 500), changed);
    assertEquals(new Owner(1, 99, 1, 1), state.getOwner(1));
    assertEquals(Owner.NONE, state.getOwner(500));
  }
}
