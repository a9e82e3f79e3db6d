package org.netquorum.view;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.netquorum.api.ViewRequest;
import org.netquorum.model.MessageFuzzer;
import org.netquorum.view.wire.FeedDelta;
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

  private static byte[] damageMessage(
      MessageFuzzer fuzzer, RandomGenerator random, ViewMessage message) throws IOException {
    if (message.getDeltasCount() == 0 || random.nextBoolean()) {
      return fuzzer.damageMessage(message);
    }
    int index = random.nextInt(message.getDeltasCount());
    byte[] delta = fuzzer.damageMessage(FeedDelta.parseFrom(message.getDeltas(index)));
    return message.toBuilder().setDeltas(index, ByteString.copyFrom(delta)).build().toByteArray();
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
                  sender.member.id(),
                  damageMessage(fuzzer, network.random, ViewMessage.parseFrom(message)));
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
