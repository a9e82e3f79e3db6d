package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.netquorum.api.Reason;
import org.netquorum.api.Topology;
import org.netquorum.model.Gate;
import org.netquorum.model.LegRole;
import org.netquorum.model.LinkState;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.reservation.state.GateCodec;
import org.netquorum.reservation.wire.Proposal;

/** The decisions about gates, on the chain a, m, n, b. Reservation "r" fills it from a to b. */
class GateScenariosTest {
  private static final String[] LINKS = {"a m 10 1", "m n 10 1", "n b 10 1"};
  private static final List<Long> BOOKED = List.of(10L, 10L, 10L);
  private static final List<Long> FREE = List.of(0L, 0L, 0L);

  private final ScriptedCluster cluster = new ScriptedCluster(LINKS);

  GateScenariosTest() {
    cluster.await(cluster.reserve(1, "r", "a", "b", 10));
    cluster.confirmsIngress = false;
  }

  private List<Long> listBookings() {
    return IntStream.range(0, LINKS.length).mapToObj(cluster::getBookedMbps).toList();
  }

  private Gate getFirstGate() {
    return cluster.getState().getGates().getGate(0);
  }

  private ReservationRecord getRecord() {
    return cluster.getState().getRecord(0);
  }

  private void failIngress() {
    cluster.setReachable("a", false);
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(1500);
  }

  private void reportGate(Gate gate, Gate.State reachedState) {
    cluster.reportGate(gate, reachedState);
    cluster.advanceMillis(50);
  }

  /** Bypasses the filters of the proposer, as a delayed proposal does. */
  private void commitProposal(Gate.State state, long number) {
    cluster.commit(
        Proposal.newBuilder().setGates(GateCodec.encodeGates(List.of(new Gate(0, state, number)))));
  }

  @Test
  void onlyTheConfirmationOfAGateFreesThePath() throws IOException {
    cluster.reportsGates = false;
    failIngress();
    cluster.reloadSnapshots();
    assertEquals(Gate.State.CLOSING, getFirstGate().state());
    assertEquals(BOOKED, listBookings(), "bookings");

    reportGate(getFirstGate(), Gate.State.CLOSED);
    cluster.reloadSnapshots();
    assertEquals(Gate.State.CLOSED, getFirstGate().state());
    assertEquals(FREE, listBookings(), "bookings");
    assertEquals(Phase.DOWN, getRecord().phase());
    assertFalse(getRecord().isConfirmed());
    cluster.await(cluster.reserve(1, "other", "m", "b", 10));
  }

  @Test
  void releaseBehindAGateIsConfirmedOnlyByItsIngress() {
    cluster.await(cluster.resize("r", 5));
    long activeRevision = getRecord().revision();
    failIngress();
    cluster
        .replicas
        .getLast()
        .manager
        .getInstallListener()
        .onIngressConfirmed(0, LegRole.FORWARD_PRIMARY, activeRevision);
    assertFalse(cluster.await(cluster.release("r")).orElseThrow().isTrafficStopped());
    assertEquals(FREE, listBookings());
    assertNotNull(getRecord());

    cluster.confirmsIngress = true;
    cluster.advanceMillis(100);
    assertNull(getRecord());
  }

  @Test
  void unreachableIngressKeepsItsBookingsWhileItsLinkIsUp() {
    cluster.setReachable("a", false);
    cluster.await(cluster.release("r"));
    cluster.advanceMillis(5000);
    assertEquals(BOOKED, listBookings());
  }

  @Test
  void gateDoesNotCloseOnALinkThatIsUp() {
    cluster.await(cluster.release("r"));
    commitProposal(Gate.State.CLOSING, 0);
    assertEquals(Gate.State.OPEN, getFirstGate().state(), "the gate");
  }

  @Test
  void downLinkOfAReachableIngressGetsNoGate() {
    cluster.reportsGates = false;
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(10_000);
    assertEquals(Phase.DOWN, getRecord().phase());
    assertTrue(cluster.getState().getGates().isEmpty());
  }

  @Test
  void linkOnWhichNoRetiredPathStartsGetsNoGate() {
    cluster.setReachable("m", false);
    cluster.setLinkState(1, LinkState.DOWN);
    cluster.advanceMillis(5000);
    cluster.commit(
        Proposal.newBuilder()
            .setGates(GateCodec.encodeGates(List.of(new Gate(2, Gate.State.CLOSING, 0)))));
    assertEquals(Phase.DOWN, getRecord().phase());
    assertTrue(cluster.getState().getGates().isEmpty());
  }

  @Test
  void flapsBehindAClosedGateCauseNoDecision() {
    failIngress();
    cluster.advanceMillis(5000);
    Gate gate = getFirstGate();
    long revision = getRecord().revision();
    for (int flap = 0; flap < 100; flap++) {
      cluster.setLinkState(0, flap % 2 == 0 ? LinkState.UNREACHABLE : LinkState.DOWN);
      cluster.advanceMillis(150);
    }
    assertEquals(gate, getFirstGate());
    assertEquals(revision, getRecord().revision());
  }

  @Test
  void reportOfTheIngressFreesThePathAndOpensAnUnconfirmedGate() {
    cluster.reportsGates = false;
    failIngress();
    reportGate(getFirstGate(), Gate.State.OPENING);
    assertEquals(Gate.State.OPENING, getFirstGate().state());
    assertEquals(FREE, listBookings(), "bookings");
  }

  @Test
  void linkIsUnusableUntilItsOpeningIsConfirmed() {
    failIngress();
    cluster.reportsGates = false;
    cluster.setReachable("a", true);
    cluster.setLinkState(0, LinkState.UP);
    reportGate(getFirstGate(), Gate.State.OPENING);
    cluster.advanceMillis(2000);
    assertEquals(Phase.DOWN, getRecord().phase(), "the phase");
    cluster.assertRefused(Reason.STALE_VIEW, cluster.reserve(1, "other", "a", "m", 1));

    reportGate(getFirstGate(), Gate.State.OPEN);
    cluster.advanceMillis(500);
    assertEquals(Phase.ACTIVE, getRecord().phase());
    assertTrue(cluster.getState().getGates().isEmpty());
  }

  @Test
  void reportOfAnEarlierClosingHasNoEffect() {
    failIngress();
    Gate earlier = getFirstGate();
    cluster.setReachable("a", true);
    cluster.setLinkState(0, LinkState.UP);
    cluster.advanceMillis(1000);
    cluster.reportsGates = false;
    failIngress();
    Gate later = getFirstGate();
    assertEquals(Gate.State.CLOSING, later.state());

    List.of(Gate.State.CLOSED, Gate.State.OPENING, Gate.State.OPEN)
        .forEach(state -> commitProposal(state, earlier.number()));
    assertEquals(later, getFirstGate(), "the gate");
    assertEquals(BOOKED, listBookings());
  }

  /**
   * The link is down only during the leader's decision, so restoration sees nothing but the gate.
   */
  @Test
  void closedGateBreaksACurrentPathAndFreesItWhenItIsRetired() {
    cluster.confirmsIngress = true;
    cluster.await(cluster.resize("r", 5));
    cluster.await(cluster.reserve(1, "released", "a", "b", 5));
    cluster.confirmsIngress = false;
    cluster.await(cluster.release("released"));
    cluster.setReachable("a", false);
    cluster.replicas.forEach(replica -> replica.ready = false);
    cluster.setLinkState(0, LinkState.DOWN);
    commitProposal(Gate.State.CLOSING, 0);
    cluster.setLinkState(0, LinkState.UP);
    commitProposal(Gate.State.CLOSED, getFirstGate().number());
    assertEquals(List.of(5L, 5L, 5L), listBookings());

    cluster.replicas.forEach(replica -> replica.ready = true);
    cluster.advanceMillis(5000);
    assertEquals(Phase.DOWN, getRecord().phase(), "the phase");
    assertEquals(FREE, listBookings(), "bookings");
  }

  @Test
  void removalOfADeadIngressRepliesAfterItsGate() {
    cluster.setReachable("a", false);
    cluster.reportsGates = false;
    var reply = cluster.removeSwitch("a");
    cluster.advanceMillis(2000);
    assertFalse(reply.isDone(), "the reply");
    assertEquals(BOOKED, listBookings(), "bookings");

    cluster.reportsGates = true;
    cluster.await(reply);
    assertEquals(FREE, listBookings());
    assertNull(getRecord());
    assertEquals(Gate.State.CLOSED, getFirstGate().state());
  }

  @Test
  void nextLinkStandsInForARemovedNeighbor() {
    cluster.setReachable("a", false);
    cluster.setReachable("m", false);
    cluster.await(cluster.removeSwitch("a"));
    assertEquals(BOOKED, listBookings());

    cluster.await(cluster.removeSwitch("m"));
    cluster.advanceMillis(500);
    assertEquals(FREE, listBookings());
    assertNull(getRecord());
    assertEquals(Gate.State.CLOSING, getFirstGate().state());
    assertEquals(Gate.State.CLOSED, cluster.getState().getGates().getGate(2).state());
  }

  @Test
  void removalOfAllSwitchesOfAPathEndsIt() {
    List.of("a", "m", "n", "b").forEach(id -> cluster.setReachable(id, false));
    List.of("a", "m", "n", "b").forEach(id -> cluster.await(cluster.removeSwitch(id)));
    cluster.advanceMillis(500);
    assertNull(getRecord());
  }

  @Test
  void gateOfARemovedLinkBlocksItsPortUntilTheNextLinkIsVerified() {
    cluster.setReachable("a", false);
    cluster.await(cluster.removeSwitch("a"));
    cluster.setLinkState(LINKS.length, LinkState.UNVERIFIED);
    Topology replacement = ScriptedCluster.createTopology("c m 10 1");
    cluster.await(cluster.loadTopology(replacement));
    cluster.advanceMillis(2000);
    assertEquals(Gate.State.CLOSED, getFirstGate().state());
    assertTrue(cluster.getState().getGates().blocksLink(2 * LINKS.length));

    cluster.setLinkState(LINKS.length, LinkState.UP);
    cluster.await(cluster.reserve(1, "other", "c", "b", 10));
    assertTrue(cluster.getState().getGates().isEmpty());
  }

  @Test
  void gateIsConfirmedAgainAfterALossOfEntries() {
    failIngress();
    long number = getFirstGate().number();
    cluster.getState().skipLostIdentifiers(1000, 0);
    assertEquals(Gate.State.CLOSING, getFirstGate().state());
    assertTrue(getFirstGate().number() > number);
  }
}
