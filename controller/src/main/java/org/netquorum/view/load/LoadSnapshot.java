package org.netquorum.view.load;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import org.netquorum.api.LoadView;
import org.netquorum.inventory.Inventory;
import org.netquorum.view.read.LabeledReply;
import org.netquorum.view.read.LinkWriter;
import org.netquorum.view.read.ReplyLabel;
import org.netquorum.view.read.ViewScope;
import org.netquorum.view.wire.LoadSample;

/** The samples of one load read. Immutable. */
public final class LoadSnapshot extends LabeledReply {
  private final Int2ObjectOpenHashMap<TimedSample> samplesBySwitch;

  LoadSnapshot(
      ViewScope scope, Int2ObjectOpenHashMap<TimedSample> samplesBySwitch, ReplyLabel label) {
    super(scope, label);
    this.samplesBySwitch = samplesBySwitch;
  }

  @Override
  public int getLinkCount() {
    return 2 * scope.links().length;
  }

  @Override
  public void writeLinks(LinkWriter writer) throws IOException {
    for (int switchIndex : scope.switches()) {
      TimedSample timed = samplesBySwitch.get(switchIndex);
      if (timed != null) {
        for (int link : scope.getLoadLinks(switchIndex)) {
          writeLink(writer, link, timed.sample());
        }
      }
    }
  }

  @Override
  public LoadView buildOtherFields() {
    return LoadView.newBuilder()
        .addAllStaleSwitches(label.getStaleSwitchIds())
        .setSessionToken(label.sessionToken())
        .setNextPageToken(scope.nextPageToken())
        .build();
  }

  /** Writes nothing for a port that the switch does not have, or whose rate is unknown. */
  private void writeLink(LinkWriter writer, int link, LoadSample sample) throws IOException {
    Inventory inventory = scope.inventory();
    int index = sample.getPortsList().indexOf(inventory.getSourcePort(link));
    if (index < 0) {
      return;
    }
    double loadMbps =
        sample.getVirtualPortsList().contains(inventory.getSourcePort(link))
            ? getReceivedMbps(link)
            : sample.getLoadMbps(index);
    if (!Double.isNaN(loadMbps)) {
      writer.writeLoad(
          link,
          loadMbps,
          loadMbps / Math.max(1, inventory.getCapacityMbps(link)),
          sample.getTransmittedBytes(index));
    }
  }

  /** Returns the rate at the far end of {@code link}, or NaN. */
  private double getReceivedMbps(int link) {
    TimedSample timed = samplesBySwitch.get(scope.inventory().getTarget(link));
    if (timed == null) {
      return Double.NaN;
    }
    int index = timed.sample().getPortsList().indexOf(scope.inventory().getTargetPort(link));
    return index < 0 ? Double.NaN : timed.sample().getReceivedMbps(index);
  }
}
