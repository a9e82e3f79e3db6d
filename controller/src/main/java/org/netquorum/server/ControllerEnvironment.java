package org.netquorum.server;

import java.io.IOException;
import java.time.InstantSource;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.netquorum.consensus.ConsensusOptions;
import org.netquorum.consensus.log.HostRecords;
import org.netquorum.consensus.log.LogStorage;
import org.netquorum.reservation.state.RequestLimits;
import org.netquorum.runtime.ControllerThread;
import org.netquorum.runtime.HeapStore;
import org.netquorum.runtime.PeerTransport;
import org.netquorum.runtime.Scheduler;
import org.netquorum.runtime.WorkerPool;
import org.netquorum.token.TokenStore;

/**
 * Every source of time, concurrency, randomness and I/O that a {@link ControllerAssembly} uses. An
 * operating system process implements it, and so does the simulator.
 */
public interface ControllerEnvironment {
  Scheduler getScheduler(ControllerThread thread);

  Executor getPool(WorkerPool pool);

  PeerTransport getPeerTransport();

  /** Locks and opens the log, whose callbacks then run on {@code owner}. Called once. */
  LogStorage openLogStorage(Scheduler owner) throws IOException;

  /** Locks and opens the records, whose callbacks then run on {@code owner}. Called once. */
  HostRecords openHostRecords(Scheduler owner) throws IOException;

  /**
   * Opens the stored tokens, or returns null if the API requires none. Called once, after {@link
   * #openLogStorage} and before the log starts to write.
   */
  @Nullable TokenStore openTokenStore(Scheduler owner) throws IOException;

  HeapStore openHeapStore();

  /** Returns an independent generator, whose values differ between boots. */
  RandomGenerator createRandom();

  /** Returns a generator whose values cannot be predicted from its earlier ones. */
  RandomGenerator createSecureRandom();

  InstantSource getWallClock();

  long getMaxHeapBytes();

  RequestLimits getRequestLimits();

  /** Must be equal on all controllers. A simulation uses few labels, so that they wrap. */
  int getLinkLabelCount();

  ConsensusOptions getConsensusOptions();
}
