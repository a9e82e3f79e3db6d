package org.netquorum.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.model.ManualScheduler;

/** The order of the work, on an executor that runs only when the test says so. */
class WorkSchedulerTest implements WorkScheduler.Handler<String> {
  private static final ClientId BUSY_CLIENT = new ClientId(1, 1);

  private final ManualScheduler timer = new ManualScheduler();
  private final ArrayDeque<Runnable> workers = new ArrayDeque<>();
  private final List<String> processedItems = new ArrayList<>();
  private final List<String> shedItems = new ArrayList<>();
  private int batchMillis;
  private WorkScheduler<String> scheduler = createScheduler(1);

  private WorkScheduler<String> createScheduler(int batchSize) {
    return new WorkScheduler<>(
        timer, workers::add, new WorkScheduler.Limits(2, batchSize, 1000), this);
  }

  @Override
  public void processBatch(List<String> batch) {
    processedItems.addAll(batch);
    timer.skipMillis(batchMillis);
  }

  @Override
  public void onShed(String item) {
    shedItems.add(item);
  }

  /** Returns the number of accepted items. */
  private int submitItems(WorkClass workClass, ClientId client, String item, int count) {
    int acceptedCount = 0;
    for (int index = 0; index < count; index++) {
      acceptedCount += scheduler.trySubmit(workClass, client, item) ? 1 : 0;
    }
    return acceptedCount;
  }

  private void runBatches(int maxCount) {
    for (int count = 0; count < maxCount && !workers.isEmpty(); count++) {
      workers.remove().run();
    }
  }

  @Test
  void oneWorkerTakesAllWaitingItemsInTheOrderOfTheirClasses() {
    scheduler = createScheduler(8);
    List<String> names = List.of("CONFIRMATION", "RELEASE", "RESTORATION", "RETRY", "REQUEST");
    names.reversed().forEach(name -> submitItems(WorkClass.valueOf(name), BUSY_CLIENT, name, 1));
    assertEquals(1, workers.size());
    runBatches(1);
    assertEquals(names, processedItems);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10, 16})
  void newRequestsGetAQuarterDuringAMassRestoration(int batchSize) {
    scheduler = createScheduler(batchSize);
    submitItems(WorkClass.RESTORATION, ClientId.LOCAL, "restoration", 500);
    submitItems(WorkClass.REQUEST, BUSY_CLIENT, "request", 500);
    runBatches(160 / batchSize);
    assertEquals(40, Collections.frequency(processedItems, "request"));
    assertEquals(120, Collections.frequency(processedItems, "restoration"));
  }

  @Test
  void sourcesAndThenTheirConnectionsTakeTurns() {
    submitItems(WorkClass.REQUEST, BUSY_CLIENT, "busy", 10);
    submitItems(WorkClass.REQUEST, new ClientId(1, 2), "connection", 1);
    submitItems(WorkClass.REQUEST, new ClientId(2, 1), "source", 1);
    runBatches(4);
    assertEquals(List.of("busy", "source", "connection", "busy"), processedItems);
  }

  @Test
  void clientWithAFullQueueLeavesCapacityForOtherConnectionsSourcesAndClasses() {
    assertEquals(800, submitItems(WorkClass.REQUEST, BUSY_CLIENT, "busy", 1000));
    int connectionCount = 0;
    while (scheduler.trySubmit(WorkClass.REQUEST, new ClientId(1, 2 + connectionCount), "other")) {
      connectionCount++;
    }
    assertTrue(connectionCount > 100, "connectionCount " + connectionCount);
    assertEquals(1, submitItems(WorkClass.REQUEST, new ClientId(2, 1), "source", 1));
    assertEquals(1, submitItems(WorkClass.RELEASE, BUSY_CLIENT, "release", 1));
  }

  @Test
  void stalledExecutorShedsOnlyOldItemsOfSheddableClasses() {
    submitItems(WorkClass.REQUEST, BUSY_CLIENT, "old", 1);
    submitItems(WorkClass.CONFIRMATION, BUSY_CLIENT, "confirmation", 1);
    timer.advanceMillis(1900);
    submitItems(WorkClass.REQUEST, BUSY_CLIENT, "new", 1);
    assertEquals(List.of(), shedItems);
    timer.advanceMillis(200);
    runBatches(10);
    assertEquals(List.of("old"), shedItems);
    assertEquals(List.of("confirmation", "new"), processedItems);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backgroundWorkGetsAFifthOfTheTime(boolean hasRequests) {
    batchMillis = 10;
    submitItems(WorkClass.BACKGROUND, ClientId.LOCAL, "background", 800);
    long endNanos = timer.getNanos() + 10_000_000_000L;
    while (timer.getNanos() < endNanos) {
      submitItems(WorkClass.REQUEST, BUSY_CLIENT, "request", hasRequests ? 1 : 0);
      runBatches(1);
      timer.advanceMillis(1);
    }
    assertEquals(200, Collections.frequency(processedItems, "background"), 5);
  }

  @Test
  void endWithoutAStartIsRejected() {
    scheduler.addWindow(WorkClass.REQUEST, () -> 1);
    assertThrows(IllegalStateException.class, () -> scheduler.endWork(WorkClass.REQUEST, 0, true));
  }
}
