package org.netquorum.view;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.netquorum.api.ViewRequest;
import org.netquorum.model.MessageFuzzer;
import org.netquorum.view.wire.ViewMessage;

/**
 * An unchecked exception halts the controller, so a damaged message may only close its connection.
 */
class ViewFuzzTest {
  private int rejectedCount;

  @Test
  void damagedMessagesThrowOnlyIoException() {
    for (int seed = 0; seed < 60; seed++) {
      runSeed(seed);
    }
    assertTrue(rejectedCount > 100, "only " + rejectedCount + " messages were rejected");
  }

  private void runSeed(int seed) {
    SimulatedViews views = new SimulatedViews(seed, 2, 2, 3);
    SimulatedNetwork network = views.network;
    MessageFuzzer fuzzer = new MessageFuzzer(seed);
    network.runMillis(400);
    network.interceptor =
        (sender, receiver, message) -> {
          if (network.random.nextInt(10) == 0) {
            try {
              receiver.receive(
                  sender.member.id(), fuzzer.damageMessage(ViewMessage.parseFrom(message)));
            } catch (IOException _) {
              rejectedCount++;
            }
          }
          return message;
        };
    for (int step = 0; step < 30; step++) {
      views.toggleLink(network.random.nextInt(views.switchCount));
      NetworkView view = views.getView(network.chooseControllerId());
      view.readTopology(ViewRequest.getDefaultInstance());
      view.readLoad(ViewRequest.getDefaultInstance());
      network.runMillis(30);
    }
  }
}
