package org.netquorum.consensus.simulation;

import com.google.protobuf.ByteString;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.consensus.StateMachine;

/** Registers that hold the index of their last write; key 0 is written by every command. */
final class RegisterMachine implements StateMachine {
  static final int KEY_COUNT = 6;

  /** Makes a snapshot span several chunks. */
  private static final int PADDING_BYTES = 900;

  /** The versions by key, followed by a hash of all commands applied. */
  private long[] state = new long[KEY_COUNT + 2];

  private final Map<ByteString, LongConsumer> callbacksByCommand = new HashMap<>();
  private final Map<Long, Long> clusterHashesByIndex;

  RegisterMachine(Map<Long, Long> clusterHashesByIndex) {
    this.clusterHashesByIndex = clusterHashesByIndex;
  }

  static ByteString createCommand(long key, long uniqueNumber) {
    return ByteString.copyFromUtf8(key + ":" + uniqueNumber);
  }

  /** A block is a command that may only be applied to the state with {@code stateHash}. */
  static ByteString createBlock(long key, long uniqueNumber, int paddingBytes, long stateHash) {
    return createCommand(key, uniqueNumber)
        .concat(ByteString.copyFromUtf8(" ".repeat(paddingBytes) + "@" + stateHash));
  }

  static long extendHash(long stateHash, ByteString command) {
    return 31 * stateHash + command.hashCode();
  }

  long getHash() {
    return state[KEY_COUNT + 1];
  }

  long getVersion(long key) {
    return state[(int) key];
  }

  void runWhenApplied(ByteString command, LongConsumer callback) {
    callbacksByCommand.put(command, callback);
  }

  @Override
  public void apply(long index, ByteString command) {
    String text = command.toStringUtf8();
    InvariantViolation.check(
        !text.contains("@") || text.endsWith("@" + getHash()),
        this,
        () -> "the block at index " + index + " was created for another state");
    int key = command.byteAt(0) - '0';
    if (key == ReplicatedLog.ALL_KEYS) {
      Arrays.fill(state, 0, KEY_COUNT + 1, index);
    }
    state[0] = index;
    state[key] = index;
    long hash = extendHash(getHash(), command);
    state[KEY_COUNT + 1] = hash;
    InvariantViolation.check(
        clusterHashesByIndex.computeIfAbsent(index, _ -> hash) == hash,
        this,
        () -> "the state at index " + index + " differs between controllers");
    LongConsumer callback = callbacksByCommand.remove(command);
    if (callback != null) {
      callback.accept(index);
    }
  }

  @Override
  public Snapshot captureSnapshot() {
    long[] captured = state.clone();
    return output -> {
      DataOutputStream data = new DataOutputStream(output);
      for (long value : captured) {
        data.writeLong(value);
      }
      data.write(new byte[PADDING_BYTES]);
    };
  }

  @Override
  public Runnable readSnapshot(InputStream input) throws IOException {
    DataInputStream data = new DataInputStream(input);
    long[] restored = new long[state.length];
    for (int position = 0; position < restored.length; position++) {
      restored[position] = data.readLong();
    }
    InvariantViolation.check(
        data.readAllBytes().length == PADDING_BYTES, this, () -> "wrong snapshot section length");
    return () -> state = restored;
  }
}
