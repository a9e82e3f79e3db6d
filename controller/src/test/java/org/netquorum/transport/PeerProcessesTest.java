package org.netquorum.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.netquorum.transport.PeerProcesses.PeerProcess;
import org.netquorum.transport.wire.Hello;

class PeerProcessesTest {
  private long nowNanos;
  private boolean alive = true;
  private final PeerProcesses processes = new PeerProcesses(() -> nowNanos, _ -> alive);

  @Test
  void successorOfAnExitedProcessIsAdmittedWithoutDelay() throws IOException {
    addConnection(1).removeConnection();
    assertNotNull(addConnection(2));
  }

  @Test
  void successorOfAFailedHostIsAdmittedWithoutAnError() throws IOException {
    PeerProcess first = addConnection(1);
    assertNull(addConnection(2));
    nowNanos += FailureDetector.SILENCE_TIMEOUT_NANOS;
    alive = false;
    assertNotNull(addConnection(2));
    assertTrue(first.isReplaced());
  }

  @Test
  void simultaneousProcessesDoNotGetOneConnectionEach() throws IOException {
    alive = false;
    PeerProcess first = addConnection(1);
    assertNull(addConnection(2));
    assertEquals(first, addConnection(1));
    alive = true;
    nowNanos += PeerProcesses.DUPLICATE_TIMEOUT_NANOS;
    assertThrows(IOException.class, () -> addConnection(2));
    assertFalse(first.isReplaced());
  }

  @Test
  void problemIsListedOnceAndExpires() {
    var problems = new HandshakeProblems(() -> nowNanos);
    problems.recordProblem(2, "refused");
    problems.recordProblem(3, "refused");
    assertEquals(List.of("refused"), problems.listProblems());
    nowNanos += HandshakeProblems.EXPIRY_NANOS;
    assertEquals(List.of(), problems.listProblems());
  }

  private PeerProcess addConnection(long incarnation) throws IOException {
    return processes.addConnection(
        Hello.newBuilder().setSenderId(2).setIncarnation(incarnation).build(), "host");
  }
}
