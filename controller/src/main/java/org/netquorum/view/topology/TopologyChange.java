package org.netquorum.view.topology;

import java.io.IOException;
import org.netquorum.api.TopologyView;
import org.netquorum.inventory.Inventory;
import org.netquorum.view.read.LinkWriter;
import org.netquorum.view.read.ViewReply;

/** One message of a watch: directed links with their states, stale and removed ones included. */
public final class TopologyChange implements ViewReply {
  private final TopologySnapshot snapshot;
  private final int[] links;
  private final byte[] codes;
  private final TopologyView otherFields;

  TopologyChange(TopologySnapshot snapshot, int[] links, byte[] codes, TopologyView otherFields) {
    this.snapshot = snapshot;
    this.links = links;
    this.codes = codes;
    this.otherFields = otherFields;
  }

  /** Returns a copy whose {@code watch_elapsed_ms} is {@code elapsedMillis}. */
  public TopologyChange withWatchElapsedMillis(double elapsedMillis) {
    return new TopologyChange(
        snapshot, links, codes, otherFields.toBuilder().setWatchElapsedMs(elapsedMillis).build());
  }

  @Override
  public Inventory getInventory() {
    return snapshot.getInventory();
  }

  @Override
  public int getLinkCount() {
    return links.length;
  }

  @Override
  public void writeLinks(LinkWriter writer) throws IOException {
    for (int index = 0; index < links.length; index++) {
      writer.writeStatus(links[index], LinkCodes.getStatus(codes[index]));
    }
  }

  @Override
  public TopologyView buildOtherFields() {
    return otherFields;
  }

  @Override
  public double checkAgeMillis() {
    return snapshot.checkAgeMillis();
  }

  @Override
  public double getInventoryAgeMillis() {
    return snapshot.getInventoryAgeMillis();
  }

  @Override
  public String getSessionToken() {
    return snapshot.getSessionToken();
  }
}
