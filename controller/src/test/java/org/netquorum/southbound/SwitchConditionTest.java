package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.TrafficMatch;
import org.netquorum.southbound.openflow.ControllerMessage.AddMeter;
import org.netquorum.southbound.openflow.ControllerMessage.AddRule;
import org.netquorum.southbound.openflow.ControllerMessage.Command;
import org.netquorum.southbound.openflow.ControllerMessage.Request;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.SwitchMessage.ErrorReply;
import org.netquorum.southbound.openflow.TestRules;

/** Switch 2 refuses commands, loses messages or holds foreign rules. Durations are virtual. */
class SwitchConditionTest {
  private final DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);
  private final FakeController owner = fixture.getController(3);
  private final FakeSwitch faulty = fixture.getSwitch(2);

  private void assertConditionsAfter(long millis, String... expected) {
    fixture.events.runFor(millis);
    assertEquals(Set.of(expected), owner.conditions.keySet());
  }

  private void assertConditionPersists(String expected) {
    for (int step = 0; step < 3000; step++) {
      assertConditionsAfter(10, expected);
    }
  }

  @Test
  void ruleRefusalOutlastsItsPathAndItsConnectionUntilAProbeSucceeds() {
    faulty.refusal = command -> command instanceof AddRule;
    int slot = fixture.reserve(null, 100, 0, 2, 1);
    assertConditionsAfter(50, "s2 REFUSED_RULE");
    fixture.reroute(slot, 100, 0, 1);
    assertConditionPersists("s2 REFUSED_RULE");
    faulty.restart();
    fixture.connectAll();
    assertConditionPersists("s2 REFUSED_RULE");
    faulty.refusal = _ -> false;
    assertConditionsAfter(3500);
    fixture.invariants.checkConverged();
  }

  @Test
  void meterRefusalOutlastsItsReservationUntilAProbeSucceeds() {
    faulty.refusal = command -> command instanceof AddMeter;
    int slot = fixture.reserve(null, 100, 2, 1);
    assertConditionsAfter(50, "s2 REFUSED_METER");
    fixture.deactivate(slot, Phase.RELEASED);
    assertConditionPersists("s2 REFUSED_METER");
    faulty.refusal = _ -> false;
    assertConditionsAfter(5000);
    fixture.invariants.checkConverged();
  }

  @Test
  void meterProbeAboveTheHighestMeterIdCausesNoListingAndUsesAFreedId() {
    faulty.refusalError = new ErrorReply(12, 2); // OFPMMFC_INVALID_METER
    faulty.refusal =
        command -> command instanceof AddMeter add && add.meterId() > fixture.firstMeterId;
    int accepted = fixture.reserve(null, 100, 2, 1);
    int refused = fixture.reserve(null, 100, 2, 1);
    assertConditionsAfter(50, "s2 REFUSED_METER");
    fixture.deactivate(refused, Phase.RELEASED);
    assertConditionsAfter(5000, "s2 REFUSED_METER");
    int listingCount = faulty.listingCount;
    assertConditionPersists("s2 REFUSED_METER");
    assertEquals(listingCount, faulty.listingCount);
    fixture.deactivate(accepted, Phase.RELEASED);
    assertConditionsAfter(10_000);
    fixture.invariants.checkConverged();
  }

  @ParameterizedTest
  @CsvSource({"5, true", "5, false", "50, true", "50, false", "2000, true", "2000, false"})
  void slowSwitchStaysConnectedAndReportsOnlyItsBacklog(
      int commandsPerSecond, boolean prioritizesEchoes) {
    faulty.prioritizesEchoes = prioritizesEchoes;
    fixture.restartWithCommandRate(faulty, commandsPerSecond);
    owner.observations.clear();
    int reservationCount = 300;
    for (int count = 0; count < reservationCount; count++) {
      fixture.reserve(null, 1, 2, 1);
    }
    // Each reservation needs a meter and a rule.
    for (int step = 0; step < 25 * reservationCount / commandsPerSecond + 5; step++) {
      fixture.events.runFor(100);
      if (!owner.conditions.isEmpty()) {
        assertEquals(Set.of("s2 COMMAND_BACKLOG"), owner.conditions.keySet());
        assertTrue(commandsPerSecond < reservationCount);
      }
      assertEquals(List.of(), owner.observations);
    }
    assertConditionsAfter(0);
    fixture.invariants.checkConverged();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void switchThatBecomesSlowConvergesAfterOneReconnection(boolean prioritizesEchoes) {
    fixture.reserve(null, 1, 2, 1);
    fixture.events.runFor(100);
    faulty.nanosPerCommand = 200_000_000;
    faulty.prioritizesEchoes = prioritizesEchoes;
    for (int count = 0; count < 300; count++) {
      fixture.reserve(null, 1, 2, 1);
    }
    fixture.events.runFor(20_000);
    fixture.connectAll();
    assertConditionsAfter(150_000);
    fixture.invariants.checkConverged();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void switchWithoutADescriptionIsProgrammed(boolean ignoresRequest) {
    faulty.refusesDescription = true;
    faulty.refusalError = new ErrorReply(1, 5); // OFPBRC_EPERM
    faulty.messageLoss = message -> ignoresRequest && message == Request.DESCRIPTION;
    faulty.restart();
    fixture.connectAll();
    fixture.reserve(null, 100, 0, 2, 1);
    assertConditionsAfter(1000);
    fixture.invariants.checkConverged();
  }

  @Test
  void invalidPortOfOneReservationIsNoRuleRefusal() {
    faulty.refusalError = new ErrorReply(2, 4); // OFPBAC_BAD_OUT_PORT
    faulty.refusal = command -> command instanceof AddRule add && add.rule().outPort() == 70_000;
    int slot = fixture.reserve(new TrafficMatch(9, 0, 0, 0, 0, 0, 70_000), 100, 0, 2);
    assertConditionsAfter(1000, "s2 REFUSED_REQUEST");
    fixture.deactivate(slot, Phase.RELEASED);
    assertConditionsAfter(3500);
  }

  @Test
  void lostBatchIsWrittenAgainOnTheSameConnection() {
    faulty.messageLoss = message -> message == Request.BARRIER || message instanceof Command;
    int slot = fixture.reserve(null, 100, 0, 2, 1);
    fixture.events.runFor(1000);
    assertFalse(fixture.records.get(slot).isConfirmed());
    faulty.messageLoss = _ -> false;
    assertConditionsAfter(1500);
    fixture.invariants.checkConverged();
  }

  @Test
  void switchWithoutBarrierRepliesIsReportedAndDisconnectedUntilItAnswersOne() {
    faulty.messageLoss = message -> message == Request.BARRIER;
    int slot = fixture.reserve(null, 100, 0, 2, 1);
    assertConditionsAfter(4500, "s2 UNANSWERED_BARRIER");
    fixture.reroute(slot, 100, 0, 1);
    assertConditionsAfter(2500, "s2 UNANSWERED_BARRIER");
    assertNull(faulty.findConnection(owner));
    faulty.restart();
    fixture.connectAll();
    assertConditionsAfter(1000, "s2 UNANSWERED_BARRIER");
    faulty.messageLoss = _ -> false;
    assertConditionsAfter(2000);
    fixture.invariants.checkConverged();
  }

  @ParameterizedTest
  @EnumSource(names = {"RULES", "METERS", "PORTS"})
  void unansweredListingClosesTheConnection(Request request) {
    faulty.messageLoss = message -> message == request;
    fixture.assignOwner(2, 3);
    fixture.reserve(null, 100, 0, 2, 1);
    fixture.events.runFor(12_000);
    assertNull(faulty.findConnection(owner));
    faulty.messageLoss = _ -> false;
    fixture.connectAll();
    fixture.events.runFor(2000);
    fixture.invariants.checkConverged();
  }

  @Test
  void unansweredStatisticsRequestIsRepeated() {
    owner.pollsLoad = true;
    faulty.ignoresStatistics = true;
    fixture.events.runFor(1000);
    faulty.ignoresStatistics = false;
    fixture.events.runFor(11_000);
    assertTrue(owner.observations.getLast().startsWith("statistics 2"));
  }

  @Test
  void foreignRuleIsReportedWhileItIsInTableZero() {
    faulty.foreignRules.add(TestRules.createForeignRule(100, 65_535, 0, FlowMatch.ANY));
    fixture.reserve(new TrafficMatch(9, 0, 0, 0, 0, 0, 10), 100, 2, 1);
    assertConditionsAfter(30_000);
    assertEquals(2, faulty.listingCount, "an unchanged count must cause no further listing");
    faulty.foreignRules.add(TestRules.createForeignRule(0, 32_768, 0, FlowMatch.ANY));
    assertConditionsAfter(5500, "s2 FOREIGN_RULE");
    assertTrue(
        owner
            .conditions
            .get("s2 FOREIGN_RULE")
            .endsWith("such as table 0, priority 32768, cookie 0x0"));
    faulty.foreignRules.add(TestRules.createForeignRule(0, 50_000, 0xab, FlowMatch.ANY));
    assertConditionsAfter(5500, "s2 FOREIGN_RULE");
    assertTrue(
        owner
            .conditions
            .get("s2 FOREIGN_RULE")
            .endsWith("reserved packets: table 0, priority 50000, cookie 0xab"));
    faulty.foreignRules.removeIf(rule -> rule.table() == 0);
    assertConditionsAfter(5500);
  }

  @Test
  void conditionMovesToTheNextOwner() {
    faulty.foreignRules.add(TestRules.createForeignRule(0, 50_000, 0, FlowMatch.ANY));
    fixture.reserve(null, 100, 2, 1);
    assertConditionsAfter(5500, "s2 FOREIGN_RULE");
    fixture.assignOwner(2, 1);
    assertConditionsAfter(1000);
    assertEquals(Set.of("s2 FOREIGN_RULE"), fixture.getController(1).conditions.keySet());
  }

  @Test
  void nextOwnerKeepsARefusalUntilItsOwnProbeSucceeds() {
    faulty.refusal = command -> command instanceof AddRule;
    int slot = fixture.reserve(null, 100, 0, 2, 1);
    fixture.reroute(slot, 100, 0, 1);
    assertConditionsAfter(1000, "s2 REFUSED_RULE");
    fixture.assignOwner(2, 1);
    assertConditionsAfter(10_000);
    assertEquals(Set.of("s2 REFUSED_RULE"), fixture.getController(1).conditions.keySet());
    faulty.refusal = _ -> false;
    fixture.events.runFor(3500);
    assertEquals(Set.of(), fixture.getController(1).conditions.keySet());
  }
}
