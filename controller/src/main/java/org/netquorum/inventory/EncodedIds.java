package org.netquorum.inventory;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;

/**
 * The UTF-8 of all switch ids in one array. A wide reply reads ids in random order, and reaching a
 * {@code String} costs three cache misses (journal/wide-reads.md).
 */
public final class EncodedIds {
  static final EncodedIds EMPTY = new EncodedIds(new byte[0], new int[1]);

  private final byte[] bytes;
  private final int[] offsets;

  private EncodedIds(byte[] bytes, int[] offsets) {
    this.bytes = bytes;
    this.offsets = offsets;
  }

  /** Returns these ids, followed by those of {@code switches}. */
  EncodedIds appendIds(List<Inventory.Switch> switches) {
    if (switches.isEmpty()) {
      return this;
    }
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    int[] newOffsets = Arrays.copyOf(offsets, offsets.length + switches.size());
    for (int position = 0; position < switches.size(); position++) {
      output.writeBytes(switches.get(position).id().getBytes(UTF_8));
      newOffsets[offsets.length + position] = bytes.length + output.size();
    }
    return new EncodedIds(Bytes.concat(bytes, output.toByteArray()), newOffsets);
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
