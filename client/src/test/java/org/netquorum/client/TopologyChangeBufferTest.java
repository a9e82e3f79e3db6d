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
  void ageIncludesTheDelayBeyondTheShortestOfTheStream() throws InterruptedException {
    assertEquals(100, receiveAgeMillis(1_000, 10));
    assertEquals(298, receiveAgeMillis(1_400, 210), 0.01);
    assertEquals(100, receiveAgeMillis(1_401, 410));
    // The clock rates differ by 0.9%.
    assertEquals(100, receiveAgeMillis(1_010_401, 1_000_410));
    buffer.startStream();
    assertEquals(100, receiveAgeMillis(1_020_000, 10));

    nowMillis += 2_000;
    buffer.addMessage(createMessage().setWatchElapsedMs(210).build());
    buffer.close();
    assertNull(buffer.takeMessage());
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
