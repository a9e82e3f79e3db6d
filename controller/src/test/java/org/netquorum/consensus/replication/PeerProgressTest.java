package org.netquorum.consensus.replication;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import org.netquorum.model.Member;

class PeerProgressTest {
  @Test
  void rejectionInTheRoundOfARewindCountsOnlyIfItRewindsFurther() {
    PeerProgress peer = new PeerProgress(new Member(2, "region", "host", 1, 2, 3), 57, 0);
    peer.rewindTo(41, 328);

    assertFalse(peer.isCurrent(328, 45));
    assertFalse(peer.isCurrent(328, 41));
    assertTrue(peer.isCurrent(328, 40));
    assertTrue(peer.isCurrent(329, 45));
  }
}
