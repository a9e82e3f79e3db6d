package org.netquorum.inventory;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.List;

/**
 * The UTF-8 of all switch ids in one array. A wide reply reads ids in random order, and reaching a
 * {@code String} costs three cache misses (journal/wide-reads.md).
 */
public final class EncodedIds {
  private final byte[] bytes;
  private final int[] offsets;

  EncodedIds(List<Inventory.Switch> switches) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    offsets = new int[switches.size() + 1];
    for (int index = 0; index < switches.size(); index++) {
      output.writeBytes(switches.get(index).id().getBytes(UTF_8));
      offsets[index + 1] = output.size();
    }
    bytes = output.toByteArray();
  }

  /** The caller must not modify the array. */
  public byte[] getBytes() {
    return bytes;
  }

  public int getOffset(int switchIndex) {
    return offsets[switchIndex];
  }

  public int getLength(int switchIndex) {
    return offsets[switchIndex + 1] - offsets[switchIndex];
  }
}
