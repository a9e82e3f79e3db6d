package org.netquorum.southbound.openflow;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnsentBytesLimiterTest {
  private final UnsentBytesLimiter limiter = new UnsentBytesLimiter(100);
  private final List<Backlog> closedConnections = new ArrayList<>();

  private final class Backlog implements UnsentBytesLimiter.Connection {
    long bytes;
    boolean isInInventory;

    @Override
    public long getUnsentBytes() {
      return bytes;
    }

    @Override
    public boolean isInInventory() {
      return isInInventory;
    }

    @Override
    public void closeUnread() {
      bytes = 0;
      closedConnections.add(this);
    }
  }

  @Test
  void unknownDevicesCloseFirstAndThenTheLargestBacklog() {
    Backlog largest = addBacklog(60, true);
    Backlog unknown = addBacklog(20, false);
    addBacklog(30, true);
    assertEquals(List.of(unknown), closedConnections);

    addBacklog(30, true);
    assertEquals(List.of(unknown, largest), closedConnections);
  }

  @Test
  void backlogThatHasDrainedClosesNothing() {
    addBacklog(90, true).bytes = 0;
    addBacklog(90, false);

    assertEquals(List.of(), closedConnections);
  }

  private Backlog addBacklog(long bytes, boolean isInInventory) {
    Backlog backlog = new Backlog();
    backlog.bytes = bytes;
    backlog.isInInventory = isInInventory;
    limiter.updateConnection(backlog);
    return backlog;
  }
}
