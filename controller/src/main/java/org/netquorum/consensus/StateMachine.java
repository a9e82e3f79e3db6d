package org.netquorum.consensus;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** The deterministic state of one class. Called on the state thread, unless stated. */
public interface StateMachine {
  /**
   * Applies a committed block or command; a command may be a duplicate. An exception stops the
   * process.
   */
  void apply(long index, ByteString command);

  /**
   * Applies the first entry of a term that was elected on accepted disks, at Unix time {@code
   * timeMicros}. Committed entries may have been lost before it, and their identifiers must not be
   * issued again.
   */
  default void skipLostIdentifiers(long index, long timeMicros) {}

  /**
   * Applies the entry that decides a membership change, from cluster version 5 on. Images of the
   * earlier members can still elect a leader among themselves, and issue identifiers.
   */
  default void applyMembershipChange() {}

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

    /** Releases the captured state, which must not be written afterwards. */
    default void close() {}
  }
}
