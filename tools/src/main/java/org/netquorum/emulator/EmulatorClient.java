package org.netquorum.emulator;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.netquorum.api.Reservation;
import org.netquorum.emulator.wire.*;

/** One facade over all emulator processes of a cluster. Thread-safe. */
public final class EmulatorClient implements AutoCloseable {
  /** Reads one event log of all processes. Not thread-safe. */
  public interface EventCursor {
    /** Passes the new events, in order per switch; returns how many were overwritten unread. */
    long readEvents(Consumer<Event> consumer);

    /** Skips all events recorded so far. */
    void skipToEnd();
  }

  public static EmulatorClient connect(ClusterFile cluster) throws IOException {
    return new EmulatorClient();
  }

  /** Returns the sums over all processes. */
  public EmulatorStatus getStatus() {
    throw new UnsupportedOperationException();
  }

  /**
   * Fails or repairs a link at both ends. Calls apply in order. The result is the time in
   * microseconds since 1970.
   */
  public CompletableFuture<Long> setLinkUp(String switchId, int port, boolean up) {
    throw new UnsupportedOperationException();
  }

  public CompletableFuture<Long> setSwitchUp(String switchId, boolean up) {
    throw new UnsupportedOperationException();
  }

  /** Flaps the links (indexes into the topology file's links), and returns at once. */
  public void startFlapStorm(List<Integer> linkIndexes, int eventsPerSecond, long durationMillis) {
    throw new UnsupportedOperationException();
  }

  public void setRuleLimit(int changesPerSecond) {
    throw new UnsupportedOperationException();
  }

  /** Returns a packet that the reservation's ingress rule must match. */
  public static Packet createPacket(Reservation reservation) {
    throw new UnsupportedOperationException();
  }

  public List<Trace> tracePackets(List<Packet> packets) {
    throw new UnsupportedOperationException();
  }

  public void dumpTables(Consumer<SwitchTables> consumer) {
    throw new UnsupportedOperationException();
  }

  /** Returns a cursor at the start of the log. */
  public EventCursor openEventCursor(EventLog log) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {}
}
