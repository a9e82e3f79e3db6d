package org.netquorum.consensus;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import org.netquorum.consensus.wire.Rejection;
import org.netquorum.model.Member;

class PeerProgressTest {
  @Test
  void rejectionInTheRoundOfARewindCountsOnlyIfItRewindsFurther() {
    PeerProgress peer = new PeerProgress(new Member(2, "region", "host", 1, 2, 3), 57, 0);
    peer.rewindTo(41, 328);

    assertFalse(peer.isCurrent(createRejection(328, 44)));
    assertFalse(peer.isCurrent(createRejection(328, 40)));
    assertTrue(peer.isCurrent(createRejection(328, 39)));
    assertTrue(peer.isCurrent(createRejection(329, 44)));
  }

  private static Rejection createRejection(long round, long hintIndex) {
    return Rejection.newBuilder().setRound(round).setHintIndex(hintIndex).build();
  }
}
