package org.netquorum.reservation.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.netquorum.model.Gate;

/** Release 0.3.0 truncated the released path of an unreachable ingress to its first link. */
class TruncationReplayTest {
  /** Version 1, decision 1003, time 0: truncate path 1001 of slot 0. */
  private static final ByteString TRUNCATION = ByteString.fromHex("0001eb07000f000200");

  private final DecisionFixture fixture = new DecisionFixture(100);
  private final long releaseRevision;

  TruncationReplayTest() {
    fixture.createRecord("r", 10, 0, 4, 8);
    fixture.writer.addRelease(0, /* isAwaited= */ false);
    releaseRevision = fixture.applyDecision();
    fixture.replica.apply(++fixture.logIndex, TRUNCATION);
    fixture.writer.startBlock(releaseRevision + 2, 0);
  }

  private static List<Long> listBookings(ReservationStateMachine replica) {
    return Stream.of(0, 4, 8).map(replica.getBookings()::getBookedMbps).toList();
  }

  @Test
  void logAndSnapshotBookTheFirstLinkUntilTheIngressConfirms() throws IOException {
    assertEquals(List.of(10L, 0L, 0L), listBookings(fixture.replica));
    ByteString snapshot = DecisionFixture.writeSnapshot(fixture.state);
    assertEquals(List.of(10L, 0L, 0L), listBookings(DecisionFixture.readSnapshot(snapshot)));

    fixture.confirmRevision(0, releaseRevision);
    assertEquals(List.of(0L, 0L, 0L), listBookings(fixture.replica));
    assertNull(fixture.replica.getRecord(0));
  }

  @Test
  void gateFreesATruncatedPath() {
    fixture.writer.addSetGates(GateCodec.encodeGates(List.of(new Gate(0, Gate.State.CLOSED, 1))));
    fixture.applyDecision();
    assertEquals(List.of(0L, 0L, 0L), listBookings(fixture.replica));
  }
}
