package org.netquorum.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PeerResolverTest {
  private volatile InetAddress answer;

  @Test
  void lastAddressOutlastsAnOutageAndFollowsAChange() {
    AtomicInteger failureCount = new AtomicInteger();
    var resolver =
        new PeerResolver(host -> {
          InetAddress address = answer;
          if (address == null) {
            failureCount.incrementAndGet();
            throw new UnknownHostException(host);
          }
          return address;
        });
    assertThrows(CompletionException.class, () -> resolver.resolveHost("peer").join());
    InetAddress first = InetAddress.ofLiteral("127.0.0.1");
    answer = first;
    assertEquals(first, resolver.resolveHost("peer").join());

    answer = null;
    TestNode.waitUntil(() -> {
      assertEquals(first, resolver.resolveHost("peer").resultNow());
      return failureCount.get() > 3;
    });

    answer = InetAddress.ofLiteral("127.0.0.2");
    TestNode.waitUntil(() -> resolver.resolveHost("peer").join().equals(answer));
  }
}
