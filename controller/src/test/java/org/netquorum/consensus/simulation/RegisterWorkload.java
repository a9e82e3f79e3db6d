package org.netquorum.consensus.simulation;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.consensus.StateMachine;
import org.netquorum.model.StateClass;

/**
 * Reads and writes registers in both strong classes, the way the real state classes use the log.
 */
public final class RegisterWorkload implements Workload {
  private static final List<StateClass> CLASSES =
      List.of(StateClass.RESERVATION, StateClass.OWNERSHIP);

  private final LinearizableRegisters checker = new LinearizableRegisters();
  private final Map<Long, Long> hashesByIndex = new HashMap<>();
  private final Map<SimulatedController, List<RegisterMachine>> machinesByController =
      new HashMap<>();
  private final Map<SimulatedController, RegisterProducer> producersByController = new HashMap<>();
  private long commandCount;
  private long completedCount;

  public long getCompletedCount() {
    return completedCount;
  }

  @Override
  public List<StateMachine> createStateMachines(SimulatedController controller) {
    var machines = List.of(new RegisterMachine(hashesByIndex), new RegisterMachine(hashesByIndex));
    machinesByController.put(controller, machines);
    var producer = new RegisterProducer(controller.getBlockLog(), machines.getFirst());
    controller.getBlockLog().setProducer(producer);
    producersByController.put(controller, producer);
    return List.copyOf(machines);
  }

  @Override
  public List<StateMachine.Snapshot> createInitialStates() {
    StateMachine.Snapshot empty = new RegisterMachine(hashesByIndex).captureSnapshot();
    return List.of(empty, empty);
  }

  @Override
  public void startOperation(SimulatedController controller, RandomGenerator random) {
    StateClass stateClass = CLASSES.get(random.nextInt(4) / 3);
    long key = random.nextInt(RegisterMachine.KEY_COUNT + 1);
    int kind = random.nextInt(3);
    if (kind == 1 && controller.getBlockLog().isWritable()) {
      controller
          .getAdmissionThread()
          .runTask(() -> {
            if (getProducer(controller).isStarted()) {
              appendBlock(controller, key);
            }
          });
    } else if (kind == 0) {
      controller.getStateThread().runTask(() -> write(controller, stateClass, key));
    } else {
      // A read may begin on any thread, so also while the state thread is stalled.
      read(controller, stateClass, key);
    }
  }

  @Override
  public BooleanSupplier startFinalOperations(SimulatedController controller) {
    List<CompletableFuture<Long>> results = new ArrayList<>();
    for (StateClass stateClass : CLASSES) {
      for (long key = 0; key <= RegisterMachine.KEY_COUNT; key++) {
        results.add(read(controller, stateClass, key));
      }
      results.add(write(controller, stateClass, 1));
    }
    return () ->
        results.stream().allMatch(result -> result.state() == CompletableFuture.State.SUCCESS);
  }

  /** Gives the index of the write once it is visible. It fails if refused, and hangs if lost. */
  public CompletableFuture<Long> write(
      SimulatedController controller, StateClass stateClass, long key) {
    ByteString command = createCommand(key);
    var admission = controller.getLog().propose(stateClass, new long[] {key}, command);
    if (admission != ReplicatedLog.Admission.ACCEPTED) {
      return CompletableFuture.failedFuture(new IllegalStateException(admission.name()));
    }
    return observeWrite(controller, stateClass, key, command);
  }

  ByteString createCommand(long key) {
    return RegisterMachine.createCommand(key, commandCount++);
  }

  /**
   * Gives the index of {@code command} once it is visible at {@code controller}, whoever proposes
   * it.
   */
  CompletableFuture<Long> observeWrite(
      SimulatedController controller, StateClass stateClass, long key, ByteString command) {
    CompletableFuture<Long> result = new CompletableFuture<>();
    getMachine(controller, stateClass)
        .runWhenApplied(command, beginOperation(controller, stateClass, key, "write", result));
    return result;
  }

  /** Like {@link #write}, but through the started producer of {@code controller}. */
  CompletableFuture<Long> appendBlock(SimulatedController controller, long key) {
    return appendBlock(controller, key, /* paddingBytes= */ 0);
  }

  CompletableFuture<Long> appendBlock(SimulatedController controller, long key, int paddingBytes) {
    CompletableFuture<Long> result = new CompletableFuture<>();
    getMachine(controller, StateClass.RESERVATION)
        .runWhenApplied(
            getProducer(controller).appendBlock(key, commandCount++, paddingBytes),
            beginOperation(controller, StateClass.RESERVATION, key, "block", result));
    return result;
  }

  RegisterProducer getProducer(SimulatedController controller) {
    return producersByController.get(controller);
  }

  /** Gives the version of the register, or fails without a read quorum. */
  public CompletableFuture<Long> read(
      SimulatedController controller, StateClass stateClass, long key) {
    CompletableFuture<Long> result = new CompletableFuture<>();
    LongConsumer completion = beginOperation(controller, stateClass, key, "read", result);
    RegisterMachine machine = getMachine(controller, stateClass);
    controller
        .getLog()
        .read(
            stateClass,
            key,
            confirmed -> {
              if (confirmed) {
                completion.accept(machine.getVersion(key));
              } else {
                result.completeExceptionally(new IllegalStateException("NO_QUORUM"));
              }
            });
    return result;
  }

  private LongConsumer beginOperation(
      SimulatedController controller,
      StateClass stateClass,
      long key,
      String kind,
      CompletableFuture<Long> result) {
    LongConsumer check =
        checker.beginOperation(stateClass, key, kind + " at c" + controller.getId());
    ReplicatedLog log = controller.getLog();
    return version ->
        log.runWhenVisible(
            stateClass,
            version,
            () -> {
              check.accept(version);
              completedCount++;
              result.complete(version);
            });
  }

  private RegisterMachine getMachine(SimulatedController controller, StateClass stateClass) {
    return machinesByController.get(controller).get(stateClass.ordinal());
  }
}
