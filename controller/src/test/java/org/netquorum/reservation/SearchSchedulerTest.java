package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.netquorum.fairness.ClientId;
import org.netquorum.model.Inventory;
import org.netquorum.model.LinkState;
import org.netquorum.model.ManualScheduler;
import org.netquorum.routing.PathFinder;
import org.netquorum.routing.PathFinders;
import org.netquorum.routing.PathQuery;

/** Searches a chain of switches, on pools that run only when the test says so. */
class SearchSchedulerTest {
  private static final int LONG_HOP_COUNT = 2000;
  private static final int PERMIT_LIMIT = 200;
  private static final ClientId BUSY_CLIENT = new ClientId(1, 1);

  private final ManualScheduler scheduler = new ManualScheduler();
  private final AdmissionLimiter limiter =
      new AdmissionLimiter(scheduler, () -> 48, () -> true, "writes", PERMIT_LIMIT);
  private final ArrayDeque<Runnable> shortPool = new ArrayDeque<>();
  private final ArrayDeque<Runnable> longPool = new ArrayDeque<>();
  private final SearchScheduler searches =
      new SearchScheduler(scheduler, shortPool::add, longPool::add);
  private final List<String> outcomes = new ArrayList<>();
  private final PathFinder finder =
      PathFinders.createUnindexed(
          new Inventory(
              1,
              IntStream.rangeClosed(0, LONG_HOP_COUNT)
                  .mapToObj(index -> new Inventory.Switch("s" + index, index + 1, "region"))
                  .toList(),
              IntStream.rangeClosed(1, 2 * LONG_HOP_COUNT).map(index -> index / 2).toArray(),
              IntStream.rangeClosed(1, 2 * LONG_HOP_COUNT).toArray(),
              new long[LONG_HOP_COUNT],
              IntStream.generate(() -> 1).limit(LONG_HOP_COUNT).toArray()));

  private void submitSearch(String name, ClientId client, int hopCount, Runnable onLinkTested) {
    PathQuery query =
        new PathQuery(
            0,
            hopCount,
            LONG_HOP_COUNT,
            _ -> {
              onLinkTested.run();
              return true;
            });
    searches.submitSearch(
        limiter.acquirePermit(client),
        () -> finder.findLinks(query, _ -> LinkState.UP).links(),
        links -> outcomes.add(name + " " + links.length),
        refusal -> outcomes.add(name + " " + refusal.getReason()));
    runTasks(shortPool, 1);
  }

  private void runTasks(ArrayDeque<Runnable> pool, int taskCount) {
    for (int count = 0; count < taskCount; count++) {
      pool.remove().run();
    }
    scheduler.advanceMillis(1);
  }

  @Test
  void waitingLongSearchesTakeNeitherThePoolNorThePermitsOfShortOnes() {
    for (int count = 0; count < 2 * PERMIT_LIMIT; count++) {
      submitSearch("long", BUSY_CLIENT, LONG_HOP_COUNT, () -> {});
    }
    submitSearch("short", BUSY_CLIENT, 1, () -> {});
    assertEquals(List.of("short 1"), outcomes);
  }

  @Test
  void sourcesAndThenTheirConnectionsTakeTurns() {
    for (int count = 0; count < 10; count++) {
      submitSearch("busy", BUSY_CLIENT, LONG_HOP_COUNT, () -> {});
    }
    submitSearch("connection", new ClientId(1, 2), LONG_HOP_COUNT, () -> {});
    submitSearch("source", new ClientId(2, 1), LONG_HOP_COUNT, () -> {});
    runTasks(longPool, 4);
    assertEquals(List.of("busy 2000", "source 2000", "connection 2000", "busy 2000"), outcomes);
  }

  @Test
  void searchThatWaitsOrRunsTooLongIsRefused() {
    submitSearch("waiting", BUSY_CLIENT, LONG_HOP_COUNT, () -> {});
    scheduler.advanceMillis(2100);
    runTasks(longPool, 1);
    submitSearch("running", BUSY_CLIENT, LONG_HOP_COUNT, () -> scheduler.advanceMillis(10));
    runTasks(longPool, 1);
    assertEquals(List.of("waiting OVERLOADED", "running OVERLOADED"), outcomes);
  }
}
