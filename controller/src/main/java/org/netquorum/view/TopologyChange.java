package org.netquorum.view;

import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import org.netquorum.api.TopologyView;
import org.netquorum.model.Inventory;

/** One message of a watch: the links at {@code positions} of a snapshot, stale ones included. */
public record TopologyChange(TopologySnapshot snapshot, IntList positions, TopologyView otherFields)
    implements ViewReply {
  @Override
  public Inventory getInventory() {
    return snapshot.getInventory();
  }

  @Override
  public int getLinkCount() {
    return positions.size();
  }

  @Override
  public void writeLinks(LinkWriter writer) throws IOException {
    for (int index = 0; index < positions.size(); index++) {
      snapshot.writeLink(writer, positions.getInt(index));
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
}
