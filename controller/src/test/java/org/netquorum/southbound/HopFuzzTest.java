package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.UncheckedIOException;
import org.junit.jupiter.api.Test;
import org.netquorum.model.MessageFuzzer;
import org.netquorum.model.PathVersion;
import org.netquorum.southbound.wire.EarlyConfirmation;
import org.netquorum.southbound.wire.HopBatch;
import org.netquorum.southbound.wire.HopId;
import org.netquorum.southbound.wire.HopQuery;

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
    MessageFuzzer fuzzer = new MessageFuzzer(1);
    int rejectedCount = 0;
    for (int step = 0; step < 20_000; step++) {
      int hop = step % path.links().length;
      HopId id =
          HopId.newBuilder()
              .setSlot(step % 2)
              .setPathRevision(path.revision())
              .setIndex(hop)
              .build();
      HopBatch batch =
          HopBatch.newBuilder()
              .addConfirmations(id)
              .addEarlyConfirmations(
                  EarlyConfirmation.newBuilder()
                      .setPathRevision(path.revision())
                      .setIndex(hop)
                      .setLink(path.links()[hop]))
              .addQueries(
                  HopQuery.newBuilder()
                      .setHop(id)
                      .setLink(path.links()[hop])
                      .setLabel(path.labels()[hop]))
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
