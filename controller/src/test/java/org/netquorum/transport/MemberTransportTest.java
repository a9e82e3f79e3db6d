package org.netquorum.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.netquorum.transport.TestNode.waitUntil;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.netquorum.runtime.MemberTransport;
import org.netquorum.runtime.PeerChannel;

class MemberTransportTest {
  private static final int TOPIC = 9;

  private volatile boolean admitted;

  @Test
  void messagesPassInBothDirectionsOnlyWhileThePeerIsAdmitted() throws Exception {
    try (var member = new TestNode("cluster", 1, null, null);
        var peer = new TestNode("cluster", 2, null, null)) {
      PeerChannel memberChannel =
          new MemberTransport(member.network, _ -> admitted)
              .openChannel(member.logScheduler, TOPIC);
      PeerChannel peerChannel = peer.network.openChannel(peer.logScheduler, TOPIC);
      List<Byte> received = new CopyOnWriteArrayList<>();
      memberChannel.setReceiver((_, message) -> received.add(message[0]));
      peerChannel.setReceiver((_, message) -> received.add(message[0]));
      member.network.setRemovedMembers(List.of(peer.member));
      member.waitUntilConnected(peer);

      memberChannel.send(2, new byte[] {0});
      peerChannel.send(1, new byte[] {0});
      // The probes follow those messages on the same connection.
      member.waitUntilConnected(peer);
      peer.waitUntilConnected(member);

      admitted = true;
      memberChannel.send(2, new byte[] {1});
      peerChannel.send(1, new byte[] {1});
      waitUntil(() -> received.size() >= 2);
      assertEquals(List.of((byte) 1, (byte) 1), received);
    }
  }
}
