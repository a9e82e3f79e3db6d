package org.netquorum.consensus.snapshot;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import org.netquorum.consensus.StateMachine;
import org.netquorum.consensus.wire.SnapshotHeader;

/**
 * The content of a snapshot: a length-prefixed header, then one section per class. A section is a
 * sequence of length-prefixed blocks that ends with length 0, so it can be written as a stream.
 */
public final class SnapshotCodec {
  private static final int FORMAT_VERSION = 1;
  private static final int BLOCK_BYTES = 8192;

  /** A parsed snapshot; {@code restorers} replace the state of each class on the state thread. */
  record Content(SnapshotHeader header, List<Runnable> restorers) {}

  private SnapshotCodec() {}

  public static void write(
      SnapshotHeader header, List<StateMachine.Snapshot> states, OutputStream output)
      throws IOException {
    header.toBuilder().setFormatVersion(FORMAT_VERSION).build().writeDelimitedTo(output);

    DataOutputStream blocks = new DataOutputStream(output);
    for (StateMachine.Snapshot state : states) {
      try (OutputStream section =
          new BufferedOutputStream(new SectionOutput(blocks), BLOCK_BYTES)) {
        state.writeTo(section);
      }
      blocks.writeInt(0);
    }
    blocks.flush();
  }

  static Content read(InputStream input, List<StateMachine> machines) throws IOException {
    SnapshotHeader header = SnapshotHeader.parseDelimitedFrom(input);
    int version = header == null ? 0 : header.getFormatVersion();
    if (header == null || version != FORMAT_VERSION) {
      throw new IOException("snapshot format_version " + version + " must be " + FORMAT_VERSION);
    }
    List<Runnable> restorers = new ArrayList<>();
    for (StateMachine machine : machines) {
      SectionInput section = new SectionInput(new DataInputStream(input));
      restorers.add(machine.readSnapshot(new BufferedInputStream(section, BLOCK_BYTES)));
      section.transferTo(OutputStream.nullOutputStream());
    }
    return new Content(header, restorers);
  }

  private static final class SectionOutput extends OutputStream {
    private final DataOutputStream blocks;

    SectionOutput(DataOutputStream blocks) {
      this.blocks = blocks;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      if (length > 0) {
        blocks.writeInt(length);
        blocks.write(bytes, offset, length);
      }
    }
  }

  private static final class SectionInput extends InputStream {
    private final DataInputStream blocks;
    private int remainingBytes;
    private boolean ended;

    SectionInput(DataInputStream blocks) {
      this.blocks = blocks;
    }

    @Override
    public int read() throws IOException {
      byte[] value = new byte[1];
      return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      if (remainingBytes == 0 && !ended) {
        remainingBytes = blocks.readInt();
        if (remainingBytes < 0) {
          throw new IOException("snapshot block length " + remainingBytes + " is negative");
        }
        ended = remainingBytes == 0;
      }
      if (ended) {
        return -1;
      }
      int count = Math.min(length, remainingBytes);
      blocks.readFully(bytes, offset, count);
      remainingBytes -= count;
      return count;
    }
  }
}
