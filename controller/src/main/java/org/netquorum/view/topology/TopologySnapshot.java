package org.netquorum.view.topology;

import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import org.netquorum.api.LinkStatus;
import org.netquorum.api.TopologyView;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.LinkState;
import org.netquorum.view.read.LinkWriter;
import org.netquorum.view.read.ReplyLabel;
import org.netquorum.view.read.ViewReply;
import org.netquorum.view.read.ViewScope;

/** The link states of one read. Immutable; as a reply, it has the links that are not stale. */
public final class TopologySnapshot implements ViewReply {
  private final ViewScope scope;
  private final byte[] linkFlags;
  private final ReplyLabel label;
  private final long digest;
  private final boolean isRepetition;

  TopologySnapshot(
      ViewScope scope, byte[] linkFlags, ReplyLabel label, long digest, boolean isRepetition) {
    this.scope = scope;
    this.linkFlags = linkFlags;
    this.label = label;
    this.digest = digest;
    this.isRepetition = isRepetition;
  }

  /** Hashes what a reply states about each link. Link indexes are equal on all controllers. */
  static long computeDigest(int[] links, byte[] linkFlags) {
    long digest = 1;
    for (int position = 0; position < links.length; position++) {
      digest +=
          HashCommon.murmurHash3(
              ((links[position] + 1L) << 8) | (computeCode(linkFlags[position]) & 0xff));
    }
    return digest;
  }

  /** Returns the code that a watch sends for a link with {@code flags}. */
  static byte computeCode(byte flags) {
    return TopologyChange.computeCode(convertState(flags), (flags & PortFlags.DAMPED) != 0);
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
  public Inventory getInventory() {
    return scope.inventory();
  }

  @Override
  public int getLinkCount() {
    return linkFlags.length;
  }

  @Override
  public void writeLinks(LinkWriter writer) throws IOException {
    for (int position = 0; position < linkFlags.length; position++) {
      byte flags = linkFlags[position];
      if (PortFlags.getLinkState(flags) != LinkState.STALE) {
        writer.writeStatus(
            scope.links()[position], convertState(flags), (flags & PortFlags.DAMPED) != 0);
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

  @Override
  public double checkAgeMillis() {
    return label.checkAgeMillis();
  }

  @Override
  public double getInventoryAgeMillis() {
    return label.getInventoryAgeMillis();
  }

  @Override
  public String getSessionToken() {
    return label.sessionToken();
  }

  /** Returns the directed link at each position. */
  int[] getLinks() {
    return scope.links();
  }

  byte getFlags(int position) {
    return linkFlags[position];
  }

  static LinkStatus.State convertState(byte flags) {
    return switch (PortFlags.getLinkState(flags)) {
      case UP, DAMPED -> LinkStatus.State.UP;
      case DOWN -> LinkStatus.State.DOWN;
      case UNREACHABLE -> LinkStatus.State.UNREACHABLE;
      case STALE -> LinkStatus.State.STALE;
    };
  }
}
