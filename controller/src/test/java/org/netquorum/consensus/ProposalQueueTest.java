package org.netquorum.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.netquorum.consensus.wire.Command;
import org.netquorum.model.StateClass;
import org.netquorum.ownership.OwnershipStateMachine;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.wire.Request;
import org.netquorum.reservation.wire.Restore;
import org.netquorum.reservation.wire.Revisions;

class ProposalQueueTest {
  private static final int MAX_BYTES = 10_000;
  private static final Command RESERVE = createRequest(Request.Kind.RESERVE);
  private static final Command RELEASE = createRequest(Request.Kind.RELEASE);
  private static final List<Command> RELIEVING_COMMANDS =
      List.of(
          Command.newBuilder().setStateClass(StateClass.OWNERSHIP.ordinal()).build(),
          RELEASE,
          createCommand(createBody().setRetire(Revisions.getDefaultInstance())),
          createCommand(createBody().setRestore(Restore.getDefaultInstance())));

  private final ProposalQueue queue =
      new ProposalQueue(
          MAX_BYTES, List.of(new ReservationStateMachine(1), new OwnershipStateMachine()));

  @Test
  void overloadedLeaderShedsOnlyCommandsThatAddLoad() {
    assertFalse(queue.offer(RESERVE, true));
    assertFalse(queue.offer(createRequest(Request.Kind.RESIZE), true));
    RELIEVING_COMMANDS.forEach(command -> assertTrue(queue.offer(command, true)));
    assertEquals(RELIEVING_COMMANDS, queue.removeBatch(MAX_BYTES));
  }

  @Test
  void queueThatIsFullOfReservesAcceptsRelievingCommandsUpToItsBound() {
    fillQueue(RESERVE);
    assertEquals(MAX_BYTES, (double) queue.getQueuedBytes(), 200);
    RELIEVING_COMMANDS.forEach(command -> assertTrue(queue.offer(command, false)));
    fillQueue(RELEASE);
    assertEquals(2 * MAX_BYTES, (double) queue.getQueuedBytes(), 400);
  }

  private void fillQueue(Command command) {
    for (int count = 0; count < MAX_BYTES; count++) {
      queue.offer(command, false);
    }
  }

  private static org.netquorum.reservation.wire.Command.Builder createBody() {
    return org.netquorum.reservation.wire.Command.newBuilder();
  }

  private static Command createRequest(Request.Kind kind) {
    return createCommand(createBody().setRequest(Request.newBuilder().setKind(kind)));
  }

  private static Command createCommand(org.netquorum.reservation.wire.Command.Builder body) {
    return Command.newBuilder()
        .setStateClass(StateClass.RESERVATION.ordinal())
        .setBody(body.build().toByteString())
        .build();
  }
}
