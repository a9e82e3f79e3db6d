package org.netquorum.local;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Injects faults into the controllers of a local cluster. Ids have the form {@code "c7"}. */
public final class FaultInjector {
  /** The faults of {@code local fault}. */
  public enum Fault {
    KILL,
    RESTART,
    PAUSE,
    RESUME,
    WIPE_DISK,
    PARTITION,
    HEAL
  }

  public FaultInjector(Path directory) {}

  /** Returns once the fault is in effect; RESTART does not wait for readiness. */
  public void injectFault(Fault fault, List<String> controllerIds) throws IOException {
    throw new UnsupportedOperationException();
  }

  /** Saves a copy of the data directory. */
  public void saveDisk(String controllerId) throws IOException {
    throw new UnsupportedOperationException();
  }

  /** Kills the controller and replaces its data directory with the saved copy. */
  public void restoreDisk(String controllerId) throws IOException {
    throw new UnsupportedOperationException();
  }
}
