package org.netquorum.reservation.installation;

/** Sends supersessions to the leader. A proposal may be lost; {@link NoticeBarrier} repeats it. */
public interface SupersessionProposer {
  /**
   * Proposes a new revision, which no notice may answer, for each record with an open notice in the
   * slots from {@code firstSlot} up to but excluding {@code endSlot}.
   */
  void proposeSupersession(int firstSlot, int endSlot);
}
