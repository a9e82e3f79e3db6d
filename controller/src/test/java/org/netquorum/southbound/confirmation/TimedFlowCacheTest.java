package org.netquorum.southbound.confirmation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.netquorum.model.EventQueue;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.model.ManualScheduler;

class TimedFlowCacheTest {
  @Test
  void clockStepShortensNoWait() {
    ManualScheduler scheduler = new ManualScheduler();
    TimedFlowCache cache = new TimedFlowCache(scheduler, () -> new FlowCacheLag(3000));
    List<String> completed = new ArrayList<>();
    cache.runWhenRevalidated(() -> completed.add("first"));
    scheduler.advanceMillis(2500);
    cache.runWhenRevalidated(() -> completed.add("second"));
    scheduler.stepClock(3000 * EventQueue.MILLISECOND);

    scheduler.advanceMillis(2999);
    assertEquals(List.of("first"), completed);
    scheduler.advanceMillis(2);
    assertEquals(List.of("first", "second"), completed);
  }
}
