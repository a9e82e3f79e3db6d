package org.netquorum.bench;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.netquorum.emulator.wire.Trace;
import org.netquorum.emulator.wire.TraceHop;

class RestorationTest {
  private static TraceHop createHop(String switchId, long ruleTimeMicros, long cacheTimeMicros) {
    return TraceHop.newBuilder()
        .setSwitch(switchId)
        .setRuleTimeUs(ruleTimeMicros)
        .setCacheTimeUs(cacheTimeMicros)
        .build();
  }

  private static Trace createTrace(TraceHop... hops) {
    return Trace.newBuilder().setOutcome(Trace.Outcome.DELIVERED).addAllHops(List.of(hops)).build();
  }

  private static long getForwardingMicros(TraceHop... hops) {
    return Delivery.getForwardingMicros(createTrace(hops));
  }

  @Test
  void flowIsRestoredByTheLastCacheThatHeldAnOldOutcome() {
    assertEquals(110, getForwardingMicros(createHop("a", 100, 110), createHop("b", 105, 120)));
    assertEquals(160, getForwardingMicros(createHop("a", 10, 20), createHop("b", 150, 160)));
    assertEquals(
        Long.MAX_VALUE, getForwardingMicros(createHop("a", 10, 20), createHop("b", 150, 0)));
  }

  @Test
  void lowerBoundCountsASharedRuleOnceAndOldRulesNever() {
    RestorationLowerBound floor = new RestorationLowerBound();
    for (int index = 0; index < 100; index++) {
      floor.addRestoration(
          1000,
          List.of(
              createTrace(
                  createHop(index < 10 ? "busy" : "a" + index, 2000 + index, 3000),
                  createHop("shared", 1500 + index % 20, 3000),
                  createHop("unchanged", index, 100))));
    }
    Map<String, Long> report = new HashMap<>();
    floor.addToReport(100, report);
    assertEquals(
        Map.of(
            "busiest_switch_change_count", 20L,
            "busiest_ingress_change_count", 10L,
            "floor_max_ms", 200L,
            "floor_p99_ms", 90L),
        report);
  }
}
