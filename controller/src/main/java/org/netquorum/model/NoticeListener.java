package org.netquorum.model;

/** Receives the direct notices for the writes of this controller. */
public interface NoticeListener {
  /**
   * The ingress switch of the record in {@code slot} reflects the committed {@code revision}. The
   * notice may arrive before this controller has applied that revision, repeatedly, or never.
   */
  void onNotice(int slot, long revision);
}
