package org.netquorum.view.feed;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.netquorum.view.wire.FeedDelta;
import org.netquorum.view.wire.SwitchReport;

/** Compares the encoded reports with the generated protobuf classes. */
class ReportLogTest {
  private final Random random = new Random(1);

  @Test
  void everySuffixHasTheNewestReportOfItsSwitchesAndStaysBounded() throws IOException {
    ReportLog log = new ReportLog();
    Map<Integer, SwitchReport> newest = new HashMap<>();
    for (long sequence = 1; sequence <= 5000; sequence++) {
      SwitchReport added = createReport(sequence);
      log.add(Report.encode(added));
      newest.put(added.getSwitchIndex(), added);

      long after = random.nextLong(sequence + 1);
      Map<Integer, SwitchReport> actual = new HashMap<>();
      FeedDelta.parseFrom(log.getReportsAfter(after))
          .getReportsList()
          .forEach(report -> actual.put(report.getSwitchIndex(), report));
      Map<Integer, SwitchReport> expected = new HashMap<>(newest);
      expected.values().removeIf(report -> report.getSequence() <= after);
      assertEquals(expected, actual);
      assertTrue(FeedDelta.parseFrom(log.getReportsAfter(0)).getReportsCount() <= 200);
    }
  }

  @Test
  void deltaReadsEveryField() throws IOException {
    FeedDelta.Builder expected =
        FeedDelta.newBuilder()
            .setStream(-2)
            .setFromSequence(3)
            .setToSequence(1L << 40)
            .setAgeMicros(-1)
            .setLoadWriteQuorum(6);
    for (long sequence = 0; sequence < 200; sequence++) {
      expected.addReports(createReport(sequence)).addReports(SwitchReport.getDefaultInstance());
    }

    Delta delta = new Delta(expected.build().toByteString());
    FeedDelta.Builder actual =
        FeedDelta.newBuilder()
            .setStream(delta.stream)
            .setFromSequence(delta.fromSequence)
            .setToSequence(delta.toSequence)
            .setAgeMicros(delta.ageMicros)
            .setLoadWriteQuorum(delta.loadWriteQuorum);
    delta.readReports(report ->
        actual
            .addReportsBuilder()
            .setSwitchIndex(report.switchIndex)
            .setEpoch(report.epoch)
            .setSequence(report.sequence)
            .setPorts(ByteString.copyFrom(report.bytes, report.portsOffset, report.portCount))
            .setExcluded(report.excluded)
            .setOverlapping(report.overlapping));
    assertEquals(expected.build(), actual.build());
  }

  private SwitchReport createReport(long sequence) {
    byte[] ports = new byte[random.nextInt(1 + random.nextInt(300))];
    random.nextBytes(ports);
    return SwitchReport.newBuilder()
        .setSwitchIndex(random.nextInt(1 + random.nextInt(100)))
        .setEpoch(random.nextLong())
        .setSequence(sequence)
        .setPorts(ByteString.copyFrom(ports))
        .setExcluded(random.nextBoolean())
        .setOverlapping(random.nextBoolean())
        .build();
  }
}
