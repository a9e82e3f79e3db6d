package org.netquorum.view;

import org.netquorum.api.LinkStatus;
import org.netquorum.api.TopologyView;
import org.netquorum.model.Inventory;
import org.netquorum.model.LinkState;

/** The link states of one read. Immutable, so that any thread can build the reply. */
public final class TopologySnapshot {
  private final ViewScope scope;
  private final byte[] linkFlags;
  private final ReplyLabel label;

  TopologySnapshot(ViewScope scope, byte[] linkFlags, ReplyLabel label) {
    this.scope = scope;
    this.linkFlags = linkFlags;
    this.label = label;
  }

  public int getLinkCount() {
    return linkFlags.length;
  }

  /** Returns the links that are not stale. Throws {@code STALE_VIEW} if the result is too old. */
  public TopologyView buildReply() {
    TopologyView.Builder reply = TopologyView.newBuilder();
    for (int position = 0; position < linkFlags.length; position++) {
      if (PortFlags.getLinkState(linkFlags[position]) != LinkState.STALE) {
        reply.addLinks(buildLink(position));
      }
    }
    return completeReply(reply);
  }

  /** A link keeps its position when the inventory grows. */
  byte getFlags(int position) {
    return linkFlags[position];
  }

  LinkStatus buildLink(int position) {
    Inventory inventory = scope.inventory();
    int link = scope.links()[position];
    return LinkStatus.newBuilder()
        .setSource(inventory.getSwitch(inventory.getSource(link)).id())
        .setTarget(inventory.getSwitch(inventory.getTarget(link)).id())
        .setSourcePort(inventory.getSourcePort(link))
        .setTargetPort(inventory.getTargetPort(link))
        .setState(convertState(linkFlags[position]))
        .setDamped((linkFlags[position] & PortFlags.DAMPED) != 0)
        .build();
  }

  TopologyView completeReply(TopologyView.Builder reply) {
    return reply
        .addAllStaleSwitches(label.getStaleSwitchIds())
        .setSessionToken(label.sessionToken())
        .setQuorumsIntersect(label.quorumsIntersect())
        .setAgeMs(label.checkAgeMillis())
        .build();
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
