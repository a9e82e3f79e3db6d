package org.netquorum.operations;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.netquorum.api.Reason;
import org.netquorum.client.NetquorumClient;
import org.netquorum.client.NetquorumException;
import org.netquorum.emulator.ClusterFile;
import org.netquorum.emulator.EmulatorClient;
import org.netquorum.local.FaultInjector.Fault;

@Tag("timed")
class OverloadTest extends ClusterUnderLoad {
  private static final int MAX_CONCURRENT_CALLS = 12_000;
  private static final int MIN_REFUSAL_COUNT = 10_000;

  @Test
  void excessWritesAreRefusedWithinASmallHeapAndServiceResumes() throws Exception {
    // This process has a heap of 256 MiB, and exits when that is exhausted.
    cluster.injectFault(Fault.KILL, "c1");
    Process process = cluster.startController("c1", List.of());
    cluster.waitUntilHealthy(TestCluster.CONTROLLERS);

    NetquorumClient client = cluster.connect("c1").withSingleAttempt();
    Map<String, Reason> outcomes = new ConcurrentHashMap<>();
    Queue<String> unknownOutcomes = new ConcurrentLinkedQueue<>();
    AtomicInteger refusalCount = new AtomicInteger();
    List<CompletableFuture<?>> calls = new ArrayList<>();
    Semaphore permits = new Semaphore(MAX_CONCURRENT_CALLS);
    // With switches that accept 100 rules per second, any machine sends more than is installed.
    try (EmulatorClient emulators = EmulatorClient.connect(ClusterFile.read(cluster.directory))) {
      emulators.setRuleLimit(100);
      while (refusalCount.get() < MIN_REFUSAL_COUNT) {
        assertTrue(calls.size() < 200_000, "refusals: " + refusalCount);
        permits.acquire();
        String id = "excess-" + calls.size();
        calls.add(
            client
                .reserveAsync(TestCluster.createRequest(id).build())
                .handle((_, failure) -> {
                  Reason reason =
                      failure == null
                          ? Reason.REASON_UNSPECIFIED
                          : NetquorumException.fromThrowable(failure).getReason();
                  outcomes.put(id, reason);
                  if (reason == Reason.OUTCOME_UNKNOWN) {
                    unknownOutcomes.add(NetquorumException.fromThrowable(failure).getMessage());
                  }
                  refusalCount.addAndGet(reason == Reason.OVERLOADED ? 1 : 0);
                  permits.release();
                  return reason;
                }));
      }
      emulators.setRuleLimit(0);
    }
    calls.forEach(CompletableFuture::join);

    assertTrue(process.isAlive());
    cluster.waitUntilHealthy(TestCluster.CONTROLLERS);
    cluster.connect("c1").reserve(TestCluster.createRequest("after-overload").build());
    assertRecovered("c1");
    // A call that waited for call memory and then for a saturated switch can exceed the client's
    // 6 s.
    assertTrue(
        unknownOutcomes.size() <= outcomes.size() / 100,
        () ->
            unknownOutcomes.size()
                + " of "
                + outcomes.size()
                + " outcomes are unknown: "
                + unknownOutcomes.peek());
    Set<String> ids = TestCluster.listReservations(cluster.client).keySet();
    outcomes.forEach((id, reason) -> {
      if (reason != Reason.OUTCOME_UNKNOWN) {
        assertEquals(reason == Reason.REASON_UNSPECIFIED, ids.contains(id), id + ": " + reason);
      }
    });
  }
}
