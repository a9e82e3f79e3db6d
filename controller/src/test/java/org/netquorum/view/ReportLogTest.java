package org.netquorum.view;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.netquorum.view.wire.SwitchReport;

class ReportLogTest {
  @Test
  void everySuffixHasTheNewestReportOfItsSwitchesAndStaysBounded() {
    Random random = new Random(1);
    ReportLog log = new ReportLog();
    Map<Integer, Long> newest = new HashMap<>();
    for (long sequence = 1; sequence <= 5000; sequence++) {
      int switchIndex = random.nextInt(1 + random.nextInt(100));
      log.add(SwitchReport.newBuilder().setSwitchIndex(switchIndex).setSequence(sequence).build());
      newest.put(switchIndex, sequence);

      long after = random.nextLong(sequence + 1);
      Map<Integer, Long> actual = new HashMap<>();
      log.getReportsAfter(after)
          .forEach(report -> actual.put(report.getSwitchIndex(), report.getSequence()));
      Map<Integer, Long> expected = new HashMap<>(newest);
      expected.values().removeIf(value -> value <= after);
      assertEquals(expected, actual);
      assertTrue(log.getReportsAfter(0).size() <= 200);
    }
  }
}
