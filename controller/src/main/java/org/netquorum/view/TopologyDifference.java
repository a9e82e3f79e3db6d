package org.netquorum.view;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import org.netquorum.api.TopologyView;

/**
 * What one watcher has been sent. It takes one byte per link however slow the watcher is, since the
 * next message is the difference from the newest snapshot. Not thread-safe.
 */
public final class TopologyDifference {
  private static final int MAX_LINKS_PER_MESSAGE = 20_000;

  /** 0 for a link that was never sent. */
  private byte[] sentCodes = new byte[0];

  private int nextPosition;

  /** Returns the changed links, and records them as sent unless it throws {@code STALE_VIEW}. */
  public TopologyChange buildMessage(TopologySnapshot snapshot) {
    int linkCount = snapshot.getLinkCount();
    byte[] codes = Arrays.copyOf(sentCodes, linkCount);
    TopologyView.Builder message = snapshot.buildOtherFields().toBuilder();
    IntList positions = new IntArrayList();
    // Continues after the last message, so that a storm cannot starve the links at the end.
    for (int step = 0; step < linkCount; step++) {
      int position = (nextPosition + step) % linkCount;
      byte flags = snapshot.getFlags(position);
      byte code =
          (byte)
              (TopologySnapshot.convertState(flags).getNumber() << 2 | (flags & PortFlags.DAMPED));
      if (code == codes[position]) {
        continue;
      }
      if (positions.size() == MAX_LINKS_PER_MESSAGE) {
        message.setIncomplete(true);
        nextPosition = position;
        break;
      }
      codes[position] = code;
      positions.add(position);
    }
    snapshot.checkAgeMillis();
    sentCodes = codes;
    return new TopologyChange(snapshot, positions, message.build());
  }
}
