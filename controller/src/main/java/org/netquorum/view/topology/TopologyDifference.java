package org.netquorum.view.topology;

import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.netquorum.api.TopologyView;

/**
 * What one watcher has been sent. Its size depends on the scope however slow the watcher is, since
 * the next message is the difference from the newest snapshot. Not thread-safe.
 */
public final class TopologyDifference {
  private static final int MAX_LINKS_PER_MESSAGE = 20_000;

  /** The directed links that have been in the scope, in the order of their first appearance. */
  private final IntArrayList links = new IntArrayList();

  /** For each of {@link #links}: its position in the current scope, or -1. */
  private final IntArrayList positions = new IntArrayList();

  /** For each of {@link #links}: the code that was sent last. */
  private byte[] sentCodes = new byte[0];

  private long inventoryRevision = -1;
  private int nextIndex;
  private boolean firstMessage = true;

  /** Returns the changed links, and records them as sent unless it throws {@code STALE_VIEW}. */
  public TopologyChange buildMessage(TopologySnapshot snapshot) {
    if (snapshot.getInventory().getGraphRevision() != inventoryRevision) {
      inventoryRevision = snapshot.getInventory().getGraphRevision();
      updatePositions(snapshot.getLinks());
    }
    TopologyView.Builder message = snapshot.buildOtherFields().toBuilder();
    IntArrayList changedIndexes = new IntArrayList();
    int resumeIndex = 0;
    // A link that replaces another may have the same ends, so the first pass takes the removals.
    // Each
    // continues after the last message, so that a storm cannot starve the links at the end.
    for (int step = 0; step < 2 * links.size(); step++) {
      int index = (nextIndex + step) % links.size();
      boolean isRemoved = positions.getInt(index) < 0;
      if (isRemoved != (step < links.size()) || computeCode(snapshot, index) == sentCodes[index]) {
        continue;
      }
      if (changedIndexes.size() == MAX_LINKS_PER_MESSAGE) {
        message.setIncomplete(true);
        resumeIndex = index;
        break;
      }
      changedIndexes.add(index);
    }
    snapshot.checkAgeMillis();
    message.setReset(firstMessage);
    firstMessage = false;
    nextIndex = resumeIndex;
    int[] changedLinks = new int[changedIndexes.size()];
    byte[] codes = new byte[changedLinks.length];
    for (int offset = 0; offset < codes.length; offset++) {
      int index = changedIndexes.getInt(offset);
      changedLinks[offset] = links.getInt(index);
      codes[offset] = computeCode(snapshot, index);
      sentCodes[index] = codes[offset];
    }
    return new TopologyChange(snapshot, changedLinks, codes, message.build());
  }

  private byte computeCode(TopologySnapshot snapshot, int index) {
    int position = positions.getInt(index);
    return position < 0 ? LinkCodes.REMOVED_CODE : snapshot.getCode(position);
  }

  private void updatePositions(int[] scopeLinks) {
    Int2IntLinkedOpenHashMap positionByLink = new Int2IntLinkedOpenHashMap(scopeLinks.length);
    positionByLink.defaultReturnValue(-1);
    for (int position = 0; position < scopeLinks.length; position++) {
      positionByLink.put(scopeLinks[position], position);
    }
    for (int index = 0; index < links.size(); index++) {
      positions.set(index, positionByLink.remove(links.getInt(index)));
    }
    links.addAll(positionByLink.keySet());
    positions.addAll(positionByLink.values());
    int knownCount = sentCodes.length;
    sentCodes = Arrays.copyOf(sentCodes, links.size());
    Arrays.fill(sentCodes, knownCount, sentCodes.length, LinkCodes.REMOVED_CODE);
  }
}
