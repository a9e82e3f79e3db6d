package org.netquorum.transport;

import static org.junit.jupiter.api.Assertions.*;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.netquorum.transport.TestNode.waitUntil;

import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.netquorum.model.Member;
import org.netquorum.runtime.PeerChannel;

class PeerNetworkTest {
  private final List<TestNode> nodes = new ArrayList<>();
  private TestNode first;
  private TestNode second;

  private TestNode startNode(int id) throws IOException {
    nodes.add(new TestNode("cluster", id, null, null));
    return nodes.getLast();
  }

  @BeforeEach
  void connectTwoNodes() throws IOException {
    first = startNode(1);
    second = startNode(2);
    second.network.setMembers(List.of(first.member, second.member));
    first.waitUntilConnected(second);
    first.network.setMembers(List.of(first.member, second.member));
  }

  @AfterEach
  void closeNodes() {
    nodes.forEach(TestNode::close);
  }

  @Test
  void messagesArriveOnTheThreadOfTheirChannel() throws Exception {
    first.logChannel.send(2, new byte[] {1});
    assertTrue(second.takeMessage().threadName().startsWith("log"));
    second.switchChannel.send(1, new byte[] {2});
    TestNode.Message message = first.takeMessage();
    assertTrue(message.threadName().startsWith("switch"));
    assertEquals(2, message.senderId());
  }

  @Test
  void largestMessageArrivesIntactAndALargerOneIsDiscarded() throws Exception {
    byte[] payload = new byte[PeerChannel.MAX_MESSAGE_BYTES];
    new Random(1).nextBytes(payload);
    payload[0] = 0;
    first.logChannel.send(2, payload);
    assertArrayEquals(payload, second.takeMessage().payload());
    first.logChannel.send(2, new byte[payload.length + 1]);
    // Messages arrive in order, so the next one shows that the larger one was not sent.
    first.logChannel.send(2, new byte[1]);
    assertEquals(1, second.takeMessage().payload().length);
  }

  @Test
  void messagesArriveInOrder() throws Exception {
    for (int sequence = 0; sequence < 2_000; sequence++) {

      first.logChannel.send(2, ByteBuffer.allocate(4).putInt(sequence).array());
    }
    for (int sequence = 0; sequence < 2_000; sequence++) {
      assertEquals(sequence, ByteBuffer.wrap(second.takeMessage().payload()).getInt());
    }
  }

  @Test
  void roundTripTimeReflectsTheDelay() {
    first.delayNanos = 10_000_000;
    second.delayNanos = 10_000_000;
    waitUntil(() -> first.network.getHealth().getRoundTripNanos(2) > 3_000_000);
  }

  @Test
  void partitionDiscardsMessagesAndHealsUnaided() throws Exception {
    second.blocked = true;
    first.logChannel.send(2, new byte[] {1});
    waitUntil(() -> !first.isAlive(second) && !second.isAlive(first));
    second.blocked = false;
    first.waitUntilConnected(second);
    first.logChannel.send(2, new byte[] {2});
    assertArrayEquals(new byte[] {2}, second.takeMessage().payload());
  }

  @Test
  void mainlyTheFailureDetectorDialsADeadPeerAndTheOtherThreadsFollow() throws Exception {
    second.blocked = true;
    for (int count = 1; count <= 40; count++) {
      int expectedCount = count;
      waitUntil(() -> countRefusals("switch") >= expectedCount);
    }
    // Each side needs 10 attempts for a backoff of over 10 s.
    assertTrue(countRefusals("log") <= 24, countRefusals("log") + " attempts");
    second.blocked = false;
    first.waitUntilConnected(second);
  }

  private long countRefusals(String threadName) {
    return second.refusingThreadNames.stream().filter(name -> name.startsWith(threadName)).count();
  }

  @Test
  void restartedPeerReconnectsFromANewAddress() throws Exception {
    assertEquals(
        new Member(2, "région", "127.0.0.1", 0, 2, 3), first.network.findConfiguredMember(2));
    second.close();
    waitUntil(() -> !first.isAlive(second) && first.network.findConfiguredMember(2) == null);
    TestNode restarted = startNode(2);
    restarted.network.setMembers(List.of(first.member));
    first.waitUntilConnected(restarted);
    assertEquals(List.of(), first.network.getProblems());
  }

  @Test
  void secondProcessOfAMemberIsRefusedUntilTheFirstIsSilent() throws Exception {
    TestNode copy = new TestNode("cluster", 2, null, null, "127.0.0.2");
    nodes.add(copy);
    copy.network.setMembers(List.of(first.member));
    String pattern = ".*two processes run as c2: .*on %s:.* connected.*on %s:.* refused.*";
    first.waitForProblem(pattern.formatted("127.0.0.1", "127.0.0.2"));
    copy.waitForProblem(pattern.formatted("127.0.0.1", "127.0.0.2"));
    assertFalse(copy.isAlive(first));
    first.waitUntilConnected(second);

    second.blocked = true;
    first.waitUntilConnected(copy);
    second.blocked = false;
    second.logChannel.send(1, new byte[] {1});
    first.waitForProblem(pattern.formatted("127.0.0.2", "127.0.0.1"));
    assertEquals(0, first.messages.size());
  }

  @Test
  void simultaneousDialsConvergeToAFullMesh() throws Exception {
    for (int id = 3; id <= 8; id++) {
      startNode(id);
    }
    List<Member> members = nodes.stream().map(node -> node.member).toList();
    nodes.forEach(node -> node.network.setMembers(members));
    for (TestNode sender : nodes) {
      nodes.stream().filter(node -> !node.equals(sender)).forEach(sender::waitUntilConnected);
    }
  }

  @Test
  void kernelProbesBothEndsOfEveryIdleConnection() {
    assumeTrue(Epoll.isAvailable());
    for (TestNode node : nodes) {
      assertTrue(node.socketOptions.size() >= 2);
      for (var options : node.socketOptions) {
        assertEquals(true, options.get(EpollChannelOption.SO_KEEPALIVE));
        assertEquals(2, options.get(EpollChannelOption.TCP_KEEPIDLE));
        assertEquals(10_000, options.get(EpollChannelOption.TCP_USER_TIMEOUT));
      }
    }
  }

  @Test
  void exceptionInATaskReachesTheFailureHandler() {
    first.logScheduler.schedule(1, () -> List.of().getFirst());
    waitUntil(() -> first.failures.size() == 1);
    first.failures.clear();
  }
}
