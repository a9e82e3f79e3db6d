package org.netquorum.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.netquorum.api.LinkStatus;
import org.netquorum.api.LinkStatus.State;
import org.netquorum.api.TopologyView;

class TopologyChangeBufferTest {
  private long nowMillis;
  private final TopologyChangeBuffer buffer = new TopologyChangeBuffer(() -> nowMillis * 1_000_000);

  @Test
  void slowConsumerGetsTheNetChangeWithItsTrueAge() throws InterruptedException {
    buffer.addMessage(createMessage(createLink(3, State.UP)).build());
    buffer.addMessage(
        createMessage(createLink(1, State.UP), createLink(2, State.UP)).setReset(true).build());
    buffer.addMessage(createMessage(createLink(1, State.DOWN)).build());
    nowMillis += 30_000;
    buffer.addMessage(createMessage().build());
    nowMillis += 150;

    TopologyView view = buffer.takeMessage();
    assertEquals(List.of(createLink(2, State.UP), createLink(1, State.DOWN)), view.getLinksList());
    assertEquals(250, view.getAgeMs());
    assertTrue(view.getReset());
  }

  @Test
  void ageIncludesEveryDelaySinceTheCall() throws InterruptedException {
    nowMillis = 1_000;
    buffer.startStream();
    assertEquals(390, receiveAgeMillis(1_300, 10));
    assertEquals(100, receiveAgeMillis(1_410, 410));
    // A lasting delay is not taken for a difference of the clock rates.
    assertEquals(400, receiveAgeMillis(1_910, 610));
    assertEquals(400, receiveAgeMillis(101_910, 100_610));
    // The controller's clock has gained 900 ms.
    assertEquals(100, receiveAgeMillis(201_000, 200_900));
    assertEquals(300, receiveAgeMillis(201_400, 201_100));

    buffer.startStream();
    nowMillis += 2_000;
    buffer.addMessage(createMessage().setWatchElapsedMs(210).build());
    buffer.close();
    assertNull(buffer.takeMessage());
  }

  @Test
  void slowControllerClockWithholdsNoMessage() throws InterruptedException {
    buffer.startStream();
    int streamCount = 1;
    long startMillis = nowMillis;
    for (int index = 0; index < 10_000; index++) {
      nowMillis += 100;
      // The clock rates differ by 0.9%.
      double elapsedMillis = 0.991 * (nowMillis - startMillis);
      boolean isKept = buffer.addMessage(createMessage().setWatchElapsedMs(elapsedMillis).build());
      double expectedAgeMillis = 100 + nowMillis - startMillis - elapsedMillis;
      assertTrue(expectedAgeMillis < 300, "age " + expectedAgeMillis);
      assertEquals(expectedAgeMillis, buffer.takeMessage().getAgeMs(), 0.01);
      if (!isKept) {
        buffer.startStream();
        startMillis = nowMillis;
        streamCount++;
      }
    }
    assertTrue(streamCount < 50, "streams " + streamCount);
  }

  @Test
  void streamIsReplacedOnceItsMessagesStayTooOld() {
    for (int timeoutMillis : new int[] {1_000, 2_000}) {
      buffer.startStream();
      nowMillis += 5_000;
      assertTrue(
          buffer.addMessage(createMessage().setWatchElapsedMs(1).setIncomplete(true).build()));
      nowMillis += 5_000;
      assertTrue(
          buffer.addMessage(createMessage().setWatchElapsedMs(2).setIncomplete(true).build()));
      nowMillis += timeoutMillis;
      assertTrue(buffer.addMessage(createMessage().setWatchElapsedMs(3).build()));
      nowMillis += 1;
      assertFalse(buffer.addMessage(createMessage().setWatchElapsedMs(4).build()));
    }
  }

  private double receiveAgeMillis(long arrivalMillis, double elapsedMillis)
      throws InterruptedException {
    nowMillis = arrivalMillis;
    buffer.addMessage(createMessage().setWatchElapsedMs(elapsedMillis).build());
    return buffer.takeMessage().getAgeMs();
  }

  @Test
  void changeAboveTheAgeBoundIsNotDelivered() throws InterruptedException {
    buffer.addMessage(createMessage(createLink(1, State.UP)).build());
    nowMillis += 401;
    buffer.close();

    assertNull(buffer.takeMessage());
  }

  @Test
  void removalThatEndsTheWatchIsDeliveredWithItsTrueAge() throws InterruptedException {
    buffer.addMessage(createMessage(createLink(1, State.REMOVED)).build());
    nowMillis += 1_000;
    buffer.close();

    TopologyView view = buffer.takeMessage();
    assertEquals(List.of(createLink(1, State.REMOVED)), view.getLinksList());
    assertEquals(1_100, view.getAgeMs());
    assertNull(buffer.takeMessage());
  }

  @Test
  void largeChangeIsSplit() throws InterruptedException {
    for (int port = 0; port <= 20_000; port++) {
      buffer.addMessage(createMessage(createLink(port, State.UP)).setReset(port == 0).build());
    }

    assertTrue(buffer.takeMessage().getIncomplete());
    TopologyView last = buffer.takeMessage();
    assertEquals(1, last.getLinksCount());
    assertFalse(last.getIncomplete() || last.getReset());
  }

  private static TopologyView.Builder createMessage(LinkStatus... links) {
    return TopologyView.newBuilder().setAgeMs(100).addAllLinks(List.of(links));
  }

  private static LinkStatus createLink(int port, State state) {
    return LinkStatus.newBuilder().setSourcePort(port).setState(state).build();
  }
}
