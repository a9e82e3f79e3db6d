package org.netquorum.consensus.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.UncheckedIOException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.netquorum.consensus.wire.PeerMessage;
import org.netquorum.model.MessageFuzzer;

/**
 * An unchecked exception halts the controller, so a damaged message may only close its connection.
 * The protocol trusts well-formed messages, so the run ends with the delivery.
 */
class ConsensusFuzzTest {
  private record Sent(int senderId, int receiverId, PeerMessage message) {}

  @Test
  void damagedMessagesThrowOnlyIoException() {
    int rejectedCount = 0;
    for (int seed = 0; seed < 200; seed++) {
      rejectedCount += deliverDamagedMessages(seed);
    }
    assertTrue(rejectedCount > 100, "only " + rejectedCount + " messages were rejected");
  }

  /** Returns the number of rejected messages. */
  private static int deliverDamagedMessages(int seed) {
    Scenario scenario = new Scenario(5);
    Map<PeerMessage.BodyCase, Sent> lastByKind = new EnumMap<>(PeerMessage.BodyCase.class);
    scenario.network.setDropFilter((senderId, receiverId, message) -> {
      lastByKind.put(message.getBodyCase(), new Sent(senderId, receiverId, message));
      return false;
    });
    scenario.getController(3).wipeDisk();
    scenario.getController(3).start();
    scenario.getAdministration(2).transferLeadership(2);
    scenario.runTraffic(4, 5, 50 + seed % 200);
    scenario.cluster.disableInvariants();
    List<Sent> samples = List.copyOf(lastByKind.values());
    MessageFuzzer fuzzer = new MessageFuzzer(seed);
    int rejectedCount = 0;
    for (int step = 0; step < 20; step++) {
      Sent sent = samples.get((seed + step) % samples.size());
      try {
        scenario
            .getController(sent.receiverId())
            .receive(sent.senderId(), fuzzer.damageMessage(sent.message()));
      } catch (UncheckedIOException _) {
        rejectedCount++;
      }
    }
    return rejectedCount;
  }
}
