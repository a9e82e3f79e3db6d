package org.netquorum.consensus.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.netquorum.api.Reason;
import org.netquorum.consensus.AdministrationException;
import org.netquorum.consensus.LogAdministration;
import org.netquorum.consensus.core.ConsensusInspector;
import org.netquorum.consensus.wire.PeerMessage;
import org.netquorum.model.EventQueue;
import org.netquorum.model.QuorumSize;
import org.netquorum.model.StateClass;

/**
 * The steps of scripted tests, on one reservation register. Construction gives a ready cluster that
 * controller 1 leads. All times are simulated, and all invariants stay active.
 */
final class Scenario {
  static final long KEY = 1;
  private static final long TIMEOUT_MILLIS = 10_000;

  final RegisterWorkload workload = new RegisterWorkload();
  final SimulatedCluster cluster;
  final SimulatedNetwork network;

  Scenario(int memberCount) {
    this(ClusterSettings.create(memberCount));
  }

  Scenario(ClusterSettings settings) {
    this(settings, 1);
  }

  Scenario(ClusterSettings settings, long seed) {
    cluster = new SimulatedCluster(settings, workload, new SplittableRandom(seed));
    network = cluster.getNetwork();
    waitUntil(cluster::areMembersReady);
    runFor(300);
    await(getAdministration(1).transferLeadership(1));
    write(1);
    runFor(300);
  }

  static boolean carriesEntries(PeerMessage message) {
    return message.getAppend().getPayloadsCount() > 0;
  }

  SimulatedController getController(int id) {
    return cluster.getController(id);
  }

  LogAdministration getAdministration(int id) {
    return getController(id).getAdministration();
  }

  LogAdministration.LogStatus getStatus(int id) {
    return ConsensusInspector.getStatus(getController(id).getLog());
  }

  long getMillis() {
    return cluster.getEvents().getNanos() / EventQueue.MILLISECOND;
  }

  void runFor(long durationMillis) {
    cluster.getEvents().runFor(durationMillis);
  }

  void waitUntil(BooleanSupplier condition) {
    assertTrue(cluster.getEvents().runUntil(TIMEOUT_MILLIS, condition), "timed out");
  }

  <T> T await(CompletableFuture<T> future) {
    waitUntil(future::isDone);
    return future.resultNow();
  }

  /** Waits for {@code future} to fail with {@code reason}, and returns the message. */
  String awaitFailure(CompletableFuture<?> future, Reason reason) {
    cluster.getEvents().runUntil(4 * TIMEOUT_MILLIS, future::isDone);
    AdministrationException failure = (AdministrationException) future.exceptionNow();
    assertEquals(reason, failure.getReason());
    return failure.getMessage();
  }

  /** Waits for a leader among {@code ids} and returns its id. */
  int awaitLeader(List<Integer> ids) {
    waitUntil(() -> ids.stream().anyMatch(id -> getController(id).isLeader()));
    return ids.stream().filter(id -> getController(id).isLeader()).findFirst().orElseThrow();
  }

  CompletableFuture<Long> startWrite(int id) {
    return workload.write(getController(id), StateClass.RESERVATION, KEY);
  }

  CompletableFuture<Long> startRead(int id) {
    return workload.read(getController(id), StateClass.RESERVATION, KEY);
  }

  long write(int id) {
    return await(startWrite(id));
  }

  long read(int id) {
    return await(startRead(id));
  }

  CompletableFuture<Void> startResize(int id, int write, int read) {
    return getAdministration(id)
        .adaptQuorum(StateClass.RESERVATION, new QuorumSize(write, read), "scenario");
  }

  /** Resizes through controller 1, and waits for the leases. */
  void resize(int write, int read) {
    await(startResize(1, write, read));
    runFor(500);
  }

  void assertReadRefused(int id) {
    CompletableFuture<Long> read = startRead(id);
    waitUntil(read::isDone);
    assertTrue(read.isCompletedExceptionally(), "the read was answered");
  }

  /** Writes at one controller and reads at another every 5 ms, for the invariants to check. */
  void runTraffic(int writerId, int readerId, long durationMillis) {
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 5) {
      var _ = startWrite(writerId);
      var _ = startRead(readerId);
      runFor(5);
    }
  }

  /** Writes every 10 ms and returns the time until one of the writes is acknowledged. */
  long measureWriteGapMillis(int id) {
    long startMillis = getMillis();
    long completedCount = workload.getCompletedCount();
    while (workload.getCompletedCount() == completedCount) {
      assertTrue(getMillis() - startMillis < TIMEOUT_MILLIS, "no write succeeded");
      var _ = startWrite(id);
      runFor(10);
    }
    return getMillis() - startMillis;
  }

  /** Asserts that none of {@code ids} leads at any time of the next ten seconds. */
  void assertNoLeader(List<Integer> ids) {
    assertFalse(
        cluster
            .getEvents()
            .runUntil(
                TIMEOUT_MILLIS, () -> ids.stream().anyMatch(id -> getController(id).isLeader())),
        "a leader was elected");
  }

  /** Waits for the process to end itself, and returns its reason. */
  String awaitExit(SimulatedController controller) {
    assertTrue(
        cluster.getEvents().runUntil(TIMEOUT_MILLIS, () -> !controller.getExitReason().isEmpty()),
        "the process did not exit");
    return controller.getExitReason();
  }

  /**
   * Changes the members through {@code id}, and lets every connected controller learn the commit.
   */
  void changeMembers(int id, List<Integer> memberIds) {
    await(getAdministration(id).changeMembers(cluster.getSettings().createMembers(memberIds)));
    runFor(300);
  }

  /** Applies {@code fault} to all of the controllers, then starts them. */
  void restartControllers(List<Integer> ids, Consumer<SimulatedController> fault) {
    ids.forEach(id -> fault.accept(getController(id)));
    ids.forEach(id -> getController(id).start());
  }

  /** Waits for recovery, and checks that every member has every acknowledged write. */
  void assertRecovers() {
    network.setDropFilter(null);
    network.heal();
    cluster.getControllers().forEach(SimulatedController::start);
    new Liveness().check(cluster);
  }
}
