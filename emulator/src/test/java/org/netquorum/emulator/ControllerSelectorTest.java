package org.netquorum.emulator;

import static org.junit.jupiter.api.Assertions.*;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.netquorum.emulator.ClusterFile.ControllerEntry;

class ControllerSelectorTest {
  @Test
  void switchesSpreadOverTwoLocalControllersAndOneOfTheNearestRegion() {
    List<String> regions = List.of("west", "east", "center");
    List<ControllerEntry> controllers =
        IntStream.range(0, 12)
            .mapToObj(index ->
                new ControllerEntry(
                    "c" + (index + 1),
                    regions.get(index / 4),
                    "http://127.0.0.1:1",
                    "127.0.0.1:1",
                    0,
                    null))
            .toList();
    WanFile wan = new WanFile(regions, new double[][] {{1, 60, 20}, {60, 1, 40}, {20, 40, 1}});
    ControllerSelector selector =
        new ControllerSelector(
            NetworkLayout.createInventory(Messages.createRing(48)), controllers, wan);
    int[] connectionCounts = new int[12];
    for (int switchIndex = 0; switchIndex < 48; switchIndex++) {
      int[] order = selector.orderControllers(switchIndex);
      assertArrayEquals(IntStream.range(0, 12).toArray(), Arrays.stream(order).sorted().toArray());
      Arrays.stream(order, 0, 3).forEach(index -> connectionCounts[index]++);
    }
    assertArrayEquals(new int[] {24, 24, 24, 24, 0, 0, 0, 0, 12, 12, 12, 12}, connectionCounts);
    assertEquals(10_000_000, selector.getDelayNanos(0, 8));
  }
}
