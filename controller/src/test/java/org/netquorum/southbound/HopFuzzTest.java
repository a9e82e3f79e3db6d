package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.UncheckedIOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.netquorum.model.LabelRule;
import org.netquorum.model.LegRole;
import org.netquorum.model.MessageFuzzer;
import org.netquorum.model.PathVersion;
import org.netquorum.southbound.confirmation.HopMessages;
import org.netquorum.southbound.wire.ConnectionPeriod;
import org.netquorum.southbound.wire.HopBatch;
import org.netquorum.southbound.wire.RuleConfirmation;

/**
 * An unchecked exception halts the controller, so a damaged message may only close its connection.
 * The protocol trusts well-formed confirmations, so no later path is expected to install.
 */
class HopFuzzTest {
  @Test
  void damagedMessagesThrowOnlyIoExceptionAndInstalledRulesStay() {
    DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);
    int slot = fixture.reserve(null, 100, 0, 1, 2, 3);
    fixture.events.runFor(100);
    PathVersion path = fixture.records.get(slot).getCurrentPath();
    List<LabelRule> rules =
        fixture
            .getController(1)
            .listRules(fixture.records.get(slot), LegRole.FORWARD_PRIMARY, path);
    MessageFuzzer fuzzer = new MessageFuzzer(1);
    int rejectedCount = 0;
    for (int step = 0; step < 20_000; step++) {
      LabelRule rule = rules.get(step % rules.size());
      RuleConfirmation confirmation = HopMessages.createConfirmation(rule, 1, 0, path.revision());
      HopBatch batch =
          HopBatch.newBuilder()
              .addConfirmations(confirmation)
              .addQueries(confirmation.getMatch())
              .addEndedPeriods(
                  ConnectionPeriod.newBuilder().setSwitchIndex(rule.switchIndex()).setEpoch(1))
              .build();
      int receiverId = 1 + step / 6 % 3;
      try {
        fixture.getController(receiverId).receive(1 + receiverId % 3, fuzzer.damageMessage(batch));
      } catch (UncheckedIOException _) {
        rejectedCount++;
      }
      fixture.events.runFor(1);
    }
    assertTrue(rejectedCount > 100, "only " + rejectedCount + " messages were rejected");

    fixture.events.runFor(5000);
    fixture.invariants.checkConverged();
  }
}
