package org.netquorum.view.topology;

import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import org.netquorum.api.LinkStatus;
import org.netquorum.api.TopologyView;
import org.netquorum.view.read.LabeledReply;
import org.netquorum.view.read.LinkWriter;
import org.netquorum.view.read.ReplyLabel;
import org.netquorum.view.read.ViewScope;

/** The link states of one read. Immutable; as a reply, it has the links that are not stale. */
public final class TopologySnapshot extends LabeledReply {
  private final byte[] linkCodes;
  private final long digest;
  private final boolean isRepetition;

  TopologySnapshot(
      ViewScope scope, byte[] linkCodes, ReplyLabel label, long digest, boolean isRepetition) {
    super(scope, label);
    this.linkCodes = linkCodes;

    this.digest = digest;
    this.isRepetition = isRepetition;
  }

  /** Hashes what a reply states about each link. Link indexes are equal on all controllers. */
  static long computeDigest(int[] links, byte[] linkCodes) {
    long digest = 1;
    for (int position = 0; position < links.length; position++) {
      digest +=
          HashCommon.murmurHash3(((links[position] + 1L) << 8) | (linkCodes[position] & 0xff));
    }
    return digest;
  }

  /** Returns a hash of the links and their states. */
  public long getDigest() {
    return digest;
  }

  /** Returns whether the last topology reply of the read's session had the same digest. */
  public boolean isRepetition() {
    return isRepetition;
  }

  @Override
  public int getLinkCount() {
    return linkCodes.length;
  }

  @Override
  public void writeLinks(LinkWriter writer) throws IOException {
    for (int position = 0; position < linkCodes.length; position++) {
      LinkStatus status = LinkCodes.getStatus(linkCodes[position]);
      if (status.getState() != LinkStatus.State.STALE) {
        writer.writeStatus(scope.links()[position], status);
      }
    }
  }

  @Override
  public TopologyView buildOtherFields() {
    return TopologyView.newBuilder()
        .addAllStaleSwitches(label.getStaleSwitchIds())
        .setSessionToken(label.sessionToken())
        .build();
  }

  /** Returns the directed link at each position. */
  int[] getLinks() {
    return scope.links();
  }

  byte getCode(int position) {
    return linkCodes[position];
  }
}
