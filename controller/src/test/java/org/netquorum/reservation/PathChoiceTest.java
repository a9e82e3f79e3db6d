package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.netquorum.api.Reason;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.LinkState;
import org.netquorum.model.SwitchCondition;
import org.netquorum.reservation.state.WireValues;
import org.netquorum.reservation.wire.Request;
import org.netquorum.reservation.wire.Route;

/** Paths around damped links, switches that cannot install rules, and links without labels. */
class PathChoiceTest {
  private static final int LINK_LABEL_COUNT = (1 << 19) - 16;

  // From a to b through x (links 0 and 1), y (2 and 3) or z (4 and 5), in order of delay.
  private final ScriptedCluster cluster =
      new ScriptedCluster(
          "a x 1000000 1", "x b 1000000 1", "a y 1000 2", "y b 1000 2", "a z 1000 3", "z b 1000 3");

  @ParameterizedTest
  @EnumSource(names = {"REFUSED_RULE", "UNANSWERED_BARRIER", "DUPLICATE_DPID"})
  void requestsAndRestorationsAvoidASwitchThatCannotInstallRules(SwitchCondition condition) {
    reserve("old");
    setCondition("y", condition);
    cluster.setLinkState(0, LinkState.DOWN);
    reserve("new");
    cluster.advanceMillis(200);
    assertEquals(List.of("z", "z"), List.of(getTransitSwitch("old"), getTransitSwitch("new")));

    cluster.setLinkState(4, LinkState.DOWN);
    String message =
        cluster
            .assertRefused(Reason.NO_CAPACITY, cluster.reserve(1, "r", "a", "b", 1))
            .getMessage();
    assertTrue(message.contains("switch \"y\""), message);
    setCondition("y", null);
    cluster.advanceMillis(500);
    assertEquals("y", getTransitSwitch("old"));
  }

  @Test
  void refusalAfterALostRaceNamesTheAvoidedSwitch() {
    cluster.leaderRepairs = true;
    setCondition("x", SwitchCondition.REFUSED_RULE);
    cluster.setLinkState(4, LinkState.DOWN);
    cluster.reserve(1, "winner", "a", "b", 600);
    String message =
        cluster
            .assertRefused(Reason.NO_CAPACITY, cluster.reserve(2, "loser", "a", "b", 600))
            .getMessage();
    assertTrue(message.contains("switch \"x\""), message);
  }

  @Test
  void onlyAPathThatIsNotInstalledLeavesASwitchThatRefusesRules() {
    reserve("installed");
    cluster.confirmsIngress = false;
    var reply = cluster.reserve(1, "pending", "a", "b", 1);
    cluster.advanceMillis(50);
    setCondition("x", SwitchCondition.REFUSED_RULE);
    cluster.advanceMillis(100);
    cluster.confirmsIngress = true;

    assertTrue(cluster.await(reply).orElseThrow().installed());
    assertEquals("y", getTransitSwitch("pending"));
    assertEquals("x", getTransitSwitch("installed"));
  }

  @Test
  void endsThatRefuseRulesDoNotPreventARestoration() {
    reserve("r");
    setCondition("a", SwitchCondition.REFUSED_RULE);
    setCondition("b", SwitchCondition.REFUSED_RULE);
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(200);
    assertEquals("y", getTransitSwitch("r"));
  }

  @Test
  void dampedLinkIsTheLastResort() {
    cluster.setLinkState(0, LinkState.DAMPED);
    reserve("old");
    assertEquals("y", getTransitSwitch("old"));

    cluster.setLinkState(2, LinkState.DOWN);
    cluster.setLinkState(4, LinkState.DOWN);
    reserve("new");
    for (int count = 0; count < 5; count++) {
      cluster.advanceMillis(40);
      assertEquals(List.of("x", "x"), List.of(getTransitSwitch("old"), getTransitSwitch("new")));
      cluster.setLinkState(0, LinkState.DOWN);
      cluster.advanceMillis(50);
      assertEquals(2, cluster.getState().getCounts().down());
      cluster.setLinkState(0, LinkState.DAMPED);
    }
  }

  @Test
  void pathLeavesAFlappingLinkOnlyForAStablePathOrAfterALongOutage() {
    reserve("old");
    cluster.linkStates.flappingLinks.addAll(List.of(0, 2));
    cluster.setLinkState(4, LinkState.DOWN);
    for (int count = 0; count < 20; count++) {
      cluster.setLinkState(0, count % 2 == 0 ? LinkState.DOWN : LinkState.DAMPED);
      cluster.setLinkState(2, count % 4 == 0 ? LinkState.DOWN : LinkState.DAMPED);
      cluster.advanceMillis(300);
      assertEquals(0, cluster.getState().getCounts().down());
      assertEquals("x", getTransitSwitch("old"));
    }

    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(2000);
    assertEquals("y", getTransitSwitch("old"));

    cluster.setLinkState(4, LinkState.UP);
    cluster.setLinkState(2, LinkState.DOWN);
    cluster.advanceMillis(50);
    assertEquals("z", getTransitSwitch("old"));
  }

  @Test
  void linkWithoutFreeLabelsIsAvoidedLikeAFullLink() {
    reserve("first");
    cluster.replicas.getFirst().withholdsProposals = true;
    cluster.reserve(1, "raced", "a", "b", 1);
    cluster.advanceMillis(10);
    cluster.replicas.getFirst().withholdsProposals = false;
    cluster.confirmsIngress = false;
    Request.Builder filler =
        Request.newBuilder()
            .setBandwidthMbps(1)
            .setCheckedSequence(Long.MAX_VALUE)
            .setDemand(WireValues.encodeDemand(cluster.getState().findRecord("first").demand()))
            .addCandidates(Route.newBuilder().addLinks(0).addLinks(2));
    for (int count = 1; count < LINK_LABEL_COUNT; count++) {
      cluster.commit(filler.setId("filler" + count));
    }

    cluster.commit(cluster.withheldProposals.getFirst());
    cluster.reserve(2, "new", "a", "b", 1);
    cluster.assertRefused(Reason.NO_CAPACITY, cluster.reserve(2, "large", "a", "b", 2000));
    cluster.advanceMillis(50);
    assertEquals(List.of("y", "y"), List.of(getTransitSwitch("raced"), getTransitSwitch("new")));
    cluster.setLinkState(2, LinkState.DOWN);
    cluster.advanceMillis(200);
    assertEquals("z", getTransitSwitch("new"));
  }

  private void reserve(String id) {
    cluster.await(cluster.reserve(1, id, "a", "b", 1));
  }

  private void setCondition(String switchId, SwitchCondition condition) {
    cluster.linkStates.setCondition(
        cluster.getState().getInventory().findSwitch(switchId), condition);
  }

  private String getTransitSwitch(String id) {
    Inventory inventory = cluster.getState().getInventory();
    int firstLink = cluster.getState().findRecord(id).getCurrentPath().links()[0];
    return inventory.getSwitch(inventory.getTarget(firstLink)).id();
  }
}
