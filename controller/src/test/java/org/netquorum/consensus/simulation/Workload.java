package org.netquorum.consensus.simulation;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.netquorum.consensus.StateMachine;

/** The state machines on the log and their clients. An implementation checks its own answers. */
public interface Workload {
  /** Returns the reservation and the ownership state machine of a new boot. */
  List<StateMachine> createStateMachines(SimulatedController controller);

  /** Returns the snapshots of those state machines before their first command. */
  List<StateMachine.Snapshot> createInitialStates();

  /** Starts one random operation at a running controller. */
  void startOperation(SimulatedController controller, RandomGenerator random);

  /**
   * Starts operations at a controller of a healthy cluster, which also verify that nothing
   * acknowledged was lost. Returns whether they have all succeeded.
   */
  BooleanSupplier startFinalOperations(SimulatedController controller);
}
