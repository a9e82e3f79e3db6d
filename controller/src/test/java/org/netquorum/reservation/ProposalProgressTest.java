package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.reservation.ProposalProgress.RESEND_NANOS;

import org.junit.jupiter.api.Test;

class ProposalProgressTest {
  private final ProposalProgress progress = new ProposalProgress(0);

  @Test
  void proposalBehindAnAdvancingBacklogIsNotLost() {
    progress.recordApplied(10, 3 * RESEND_NANOS);
    assertFalse(progress.isLost(20, 3 * RESEND_NANOS + 1));
  }

  @Test
  void proposalIsLostOnceALaterOneWasApplied() {
    progress.recordApplied(30, RESEND_NANOS);
    assertFalse(progress.isLost(20, RESEND_NANOS));
    assertTrue(progress.isLost(20, RESEND_NANOS + 20));
  }

  @Test
  void proposalIsLostWhenNothingIsApplied() {
    assertTrue(progress.isLost(20, RESEND_NANOS + 20));
  }
}
