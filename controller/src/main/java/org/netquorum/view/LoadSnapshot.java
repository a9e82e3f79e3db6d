package org.netquorum.view;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.netquorum.api.LinkLoad;
import org.netquorum.api.LoadView;
import org.netquorum.model.Inventory;
import org.netquorum.view.wire.LoadSample;

/** The samples of one load read. Immutable, so that any thread can build the reply. */
public final class LoadSnapshot {
  private final ViewScope scope;
  private final Int2ObjectOpenHashMap<TimedSample> samplesBySwitch;
  private final ReplyLabel label;

  LoadSnapshot(
      ViewScope scope, Int2ObjectOpenHashMap<TimedSample> samplesBySwitch, ReplyLabel label) {
    this.scope = scope;
    this.samplesBySwitch = samplesBySwitch;
    this.label = label;
  }

  /** Throws {@code STALE_VIEW} if the result is too old. */
  public LoadView buildReply() {
    LoadView.Builder reply = LoadView.newBuilder();
    for (int switchIndex : scope.switches()) {
      TimedSample timed = samplesBySwitch.get(switchIndex);
      if (timed != null) {
        for (int link : scope.getLoadLinks(switchIndex)) {
          addLink(reply, link, timed.sample());
        }
      }
    }
    return reply
        .addAllStaleSwitches(label.getStaleSwitchIds())
        .setSessionToken(label.sessionToken())
        .setQuorumsIntersect(label.quorumsIntersect())
        .setAgeMs(label.checkAgeMillis())
        .build();
  }

  /** Adds nothing for a port that the switch does not have. */
  private void addLink(LoadView.Builder reply, int link, LoadSample sample) {
    Inventory inventory = scope.inventory();
    int index = sample.getPortsList().indexOf(inventory.getSourcePort(link));
    if (index < 0) {
      return;
    }
    double loadMbps = sample.getLoadMbps(index);
    reply.addLinks(
        LinkLoad.newBuilder()
            .setSource(inventory.getSwitch(inventory.getSource(link)).id())
            .setTarget(inventory.getSwitch(inventory.getTarget(link)).id())
            .setSourcePort(inventory.getSourcePort(link))
            .setTargetPort(inventory.getTargetPort(link))
            .setLoadMbps(loadMbps)
            .setUtilization(loadMbps / Math.max(1, inventory.getCapacityMbps(link)))
            .setTransmittedBytes(sample.getTransmittedBytes(index)));
  }
}
