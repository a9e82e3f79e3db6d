package org.netquorum.consensus;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** The deterministic state of one class. Called on the state thread, unless stated. */
public interface StateMachine {
  /** Applies a committed command, which may be a duplicate. An exception stops the process. */
  void apply(long index, ByteString command);

  /**
   * Returns the command that the leader appends at {@code index} for {@code proposal}. Called only
   * on the leader, in log order; the entry may never commit, so the state must not change.
   */
  default ByteString reviseProposal(long index, ByteString proposal) {
    return proposal;
  }

  /**
   * Returns whether {@code proposal} frees resources or repairs admitted work, so that an
   * overloaded log must still accept it. Called only during overload.
   */
  default boolean relievesOverload(ByteString proposal) {
    return false;
  }

  /** Captures the current state without serializing it. */
  Snapshot captureSnapshot();

  /**
   * Parses a snapshot on any thread, and returns the action that replaces the state on the state
   * thread. {@code input} ends where the snapshot of this class ends.
   */
  Runnable readSnapshot(InputStream input) throws IOException;

  /** Captured state, serialized on a background thread. */
  interface Snapshot {
    void writeTo(OutputStream output) throws IOException;
  }
}
