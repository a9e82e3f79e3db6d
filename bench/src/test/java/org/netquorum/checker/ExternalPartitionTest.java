package org.netquorum.checker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.netquorum.history.Partitions;

class ExternalPartitionTest {
  @Test
  void partitionOptionBecomesAPartitionAndAHeal() {
    assertEquals(
        List.of("partition [c1, c12] 5000", "heal [c1, c12] 9000"),
        Partitions.parsePartition("5-9=c1,c12").stream()
            .map(entry ->
                "%s %s %d"
                    .formatted(
                        entry.getControllerFault().getFault(),
                        entry.getControllerFault().getControllersList(),
                        entry.getStartUs()))
            .toList());
  }

  @Test
  void malformedOrEmptyIntervalIsRefused() {
    for (String text : List.of("9-5=c1", "5-5=c1", "5-9=", "5=c1", "5-9=c1,")) {
      assertThrows(IllegalArgumentException.class, () -> Partitions.parsePartition(text));
    }
  }
}
