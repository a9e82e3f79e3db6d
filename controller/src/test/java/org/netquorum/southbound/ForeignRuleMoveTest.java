package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.southbound.openflow.TestRules.createForeignRule;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.netquorum.api.ApiException;
import org.netquorum.api.MoveForeignRulesResponse;
import org.netquorum.api.Reason;
import org.netquorum.southbound.openflow.ControllerMessage.AddRule;
import org.netquorum.southbound.openflow.ControllerMessage.DeleteForeignRule;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.wire.MoveRequest;
import org.netquorum.switchmodel.Field;
import org.netquorum.switchmodel.Lookup;
import org.netquorum.switchmodel.Packet;

/** The move of foreign rules on a switch that reorders commands, in virtual time. */
class ForeignRuleMoveTest {
  private static final int FIRST_PORT = 10;
  private static final int RULE_COUNT = 6;

  private final DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);
  private final FakeSwitch target = fixture.getSwitch(0);

  /**
   * The rule with the cookie {@code n} takes port {@code FIRST_PORT + n}; rule 0 takes all others.
   */
  @BeforeEach
  void fillTableZero() {
    target.restart();
    target.foreignRules.clear();
    for (int index = 0; index < RULE_COUNT; index++) {
      FlowMatch match = FlowMatch.ANY.withInPort(index == 0 ? 0 : FIRST_PORT + index);
      target.foreignRules.add(createForeignRule(0, index, index, match));
    }
    fixture.connectAll();
    fixture.events.runFor(1000);
  }

  private void assertPacketsKeepTheirRules() {
    for (int index = 0; index < RULE_COUNT; index++) {
      Packet packet = new Packet().setField(Field.IN_PORT, FIRST_PORT + index);
      var rules = target.tables.model.tracePacket(packet, Lookup.TABLES).rules();
      assertEquals(index, target.tables.decodeRule(rules.getLast()).cookie());
    }
  }

  private void runAndCheckPackets(int millis) {
    // A refusal is tested before each command, so it sees the tables after the previous one.
    var refusal = target.refusal;
    target.refusal =
        command -> {
          assertPacketsKeepTheirRules();
          return refusal.test(command);
        };
    target.staticRefusal = target.refusal;
    fixture.events.runFor(millis);
    assertPacketsKeepTheirRules();
    target.refusal = refusal;
    target.staticRefusal = _ -> false;
  }

  private CompletableFuture<MoveForeignRulesResponse> startMove(
      int controllerId, boolean isDryRun) {
    return fixture
        .getController(controllerId)
        .southbound
        .moveForeignRules(
            MoveRequest.newBuilder()
                .setEpoch(fixture.getVisibleEpoch(0))
                .setDryRun(isDryRun)
                .build());
  }

  private static Reason getReason(CompletableFuture<?> result) {
    return ApiException.fromThrowable(result.exceptionNow()).getReason();
  }

  private void assertMoveCompletes(int controllerId) {
    var result = startMove(controllerId, /* isDryRun= */ false);
    runAndCheckPackets(100);
    assertEquals(100, result.resultNow().getHandoffTable());
    assertEquals(Map.of(), fixture.getController(controllerId).conditions);
    runAndCheckPackets(12_000);
    assertEquals(
        IntStream.range(0, RULE_COUNT).mapToObj(_ -> 100).toList(),
        target.foreignRules.stream().map(FlowRule::table).toList());
  }

  @Test
  void dryRunCountsTheRulesAndChangesNothing() {
    List<FlowRule> rules = target.tables.listAllRules();
    var result = startMove(1, /* isDryRun= */ true);
    fixture.events.runFor(12_000);
    assertEquals(RULE_COUNT, result.resultNow().getRuleCount());
    assertEquals(rules, target.tables.listAllRules());
  }

  @Test
  void nextOwnerCompletesAMoveThatWasInterruptedAtAnyTime() {
    List<Boolean> interruptions = new ArrayList<>();
    for (int delayMillis = 0; delayMillis < 16; delayMillis++) {
      int firstOwner = 1 + delayMillis % 2;
      var result = startMove(firstOwner, /* isDryRun= */ false);
      runAndCheckPackets(delayMillis);
      List.copyOf(target.connections).forEach(FakeSwitch.Connection::close);
      fixture.assignOwner(0, 3 - firstOwner);
      fixture.connectAll();
      runAndCheckPackets(7000);
      assertTrue(result.isDone());
      interruptions.add(result.isCompletedExceptionally());
      assertMoveCompletes(3 - firstOwner);
      fillTableZero();
    }
    assertTrue(interruptions.getFirst() && !interruptions.getLast(), interruptions::toString);
  }

  @Test
  void refusedCopyEndsTheMoveBeforeAnyDeletion() {
    target.refusal = command -> command instanceof AddRule add && add.rule().cookie() == 3;
    var result = startMove(1, /* isDryRun= */ false);
    runAndCheckPackets(12_000);
    assertEquals(Reason.OUTCOME_UNKNOWN, getReason(result));
    assertEquals(
        RULE_COUNT, target.foreignRules.stream().filter(rule -> rule.table() == 0).count());
    target.refusal = _ -> false;
    assertMoveCompletes(1);
  }

  @Test
  void refusedHandoffRuleEndsTheMoveBeforeAnyDeletion() {
    target.refusal = command -> command instanceof AddRule add && add.rule().isOwn();
    var result = startMove(1, /* isDryRun= */ false);
    runAndCheckPackets(12_000);
    assertEquals(Reason.OUTCOME_UNKNOWN, getReason(result));
    target.refusal = _ -> false;
    runAndCheckPackets(12_000);
    assertEquals(2 * RULE_COUNT, target.foreignRules.size());
    assertMoveCompletes(1);
  }

  @Test
  void originalsReturnIfTheDeletionOfOneHasNoEffect() {
    target.messageLoss =
        message ->
            message instanceof DeleteForeignRule deletion
                && deletion.cookie() == 3
                && deletion.key().table() == 0;
    var result = startMove(1, /* isDryRun= */ false);
    runAndCheckPackets(12_000);
    assertEquals(Reason.OUTCOME_UNKNOWN, getReason(result));
    assertTrue(result.exceptionNow().getMessage().contains("priority 3, cookie 0x3"));
    assertEquals(
        RULE_COUNT, target.foreignRules.stream().filter(rule -> rule.table() == 0).count());
    assertEquals(1, target.foreignRules.stream().filter(rule -> rule.cookie() == 3).count());
  }

  @Test
  void onlyTheOwnerMovesAndOnlyOnceAtATime() {
    assertEquals(Reason.OVERLOADED, getReason(startMove(2, /* isDryRun= */ false)));
    var first = startMove(1, /* isDryRun= */ false);
    assertEquals(Reason.OVERLOADED, getReason(startMove(1, /* isDryRun= */ false)));
    runAndCheckPackets(100);
    assertEquals(RULE_COUNT, first.resultNow().getRuleCount());
  }
}
