package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.Reason;
import org.netquorum.api.Topology;
import org.netquorum.model.DemandOptions;
import org.netquorum.model.LinkState;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.inventory.InventoryUpdate;
import org.netquorum.reservation.request.WriteRequest;
import org.netquorum.reservation.wire.Request;

/** The only path of "r" has joined a risk group that "r" excludes, and still works (WRONG-892). */
class ExcludedPathTest {
  private static final String[] LINKS = {"a b 100 10", "a c 100 10"};

  private final ScriptedCluster cluster = new ScriptedCluster(LINKS);

  ExcludedPathTest() {
    addToRiskGroup(1);
    var exclusions = new DemandOptions.Exclusions(List.of(), List.of(), List.of("duct"));
    var endpoints =
        new WriteRequest.Endpoints(
            "a", "b", 100, null, DemandOptions.DEFAULT.withExclusions(exclusions));
    cluster.await(cluster.submit(2, Request.Kind.RESERVE, "r", 0, 10, endpoints));
    addToRiskGroup(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delayWithinTheBoundAffectsNoReservation(boolean isForced) {
    assertEquals(List.of(), cluster.await(loadDelay(100, isForced)).impact().downIds());
    cluster.advanceMillis(5000);
    assertEquals(ReservationRecord.Phase.ACTIVE, getRecord().phase());
  }

  @Test
  void delayAboveTheBoundIsRefused() {
    cluster.assertRefused(Reason.NO_PATH, loadDelay(101, /* isForced= */ false));
  }

  @Test
  void missingRuleUnconfirmsThePath() {
    cluster.confirmsIngress = false;
    cluster
        .replicas
        .get(1)
        .manager
        .getMissingRuleListener()
        .onRuleMissing(getRecord().slot(), getRecord().revision());
    cluster.advanceMillis(50);
    assertFalse(getRecord().isConfirmed());
  }

  @Test
  void failureThatHasEndedMarksNothingDown() {
    cluster.replicas.forEach(replica -> replica.withholdsProposals = true);
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(100);
    cluster.setLinkState(0, LinkState.UP);
    cluster.commit(cluster.withheldProposals.getFirst());
    cluster.advanceMillis(100);
    assertEquals(ReservationRecord.Phase.ACTIVE, getRecord().phase());
  }

  private void addToRiskGroup(int linkIndex) {
    Topology.Builder topology = ScriptedCluster.createTopology(LINKS).toBuilder();
    topology.getLinksBuilder(linkIndex).addRiskGroups("duct");
    cluster.await(cluster.loadTopology(topology.build()));
  }

  private CompletableFuture<InventoryUpdate> loadDelay(long delayMicros, boolean isForced) {
    Topology.Builder topology =
        ScriptedCluster.createTopology(LINKS).toBuilder().setForce(isForced);
    topology.getLinksBuilder(0).setDelayUs(delayMicros);
    return cluster.loadTopology(topology.build());
  }

  private ReservationRecord getRecord() {
    return cluster.getState().findRecord("r");
  }
}
