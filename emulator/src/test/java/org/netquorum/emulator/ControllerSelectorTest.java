package org.netquorum.emulator;

import static org.junit.jupiter.api.Assertions.*;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.netquorum.emulator.ClusterFile.ControllerEntry;

class ControllerSelectorTest {
  @Test
  void switchesSpreadOverTwoLocalControllersAndOneOfAnyRegionWithinTheDelayLimit() {
    List<String> regions = List.of("west", "east", "center", "overseas");
    List<ControllerEntry> controllers =
        IntStream.range(0, 16)
            .mapToObj(index ->
                new ControllerEntry(
                    "c" + (index + 1),
                    regions.get(index / 4),
                    "http://127.0.0.1:1",
                    "127.0.0.1:1",
                    0,
                    null))
            .toList();
    WanFile wan =
        new WanFile(
            regions,
            new double[][] {
              {1, 60, 20, 150}, {60, 1, 40, 150}, {20, 40, 1, 150}, {150, 150, 150, 1}
            });
    ControllerSelector selector =
        new ControllerSelector(
            NetworkLayout.createInventory(Messages.createRing(960)), controllers, wan);
    int[] connectionCounts = new int[16];
    int[] fallbackCounts = new int[16];
    for (int switchIndex = 0; switchIndex < 960; switchIndex++) {
      int[] order = selector.orderControllers(switchIndex);
      assertArrayEquals(IntStream.range(0, 16).toArray(), Arrays.stream(order).sorted().toArray());
      Arrays.stream(order, 0, 3).forEach(index -> connectionCounts[index]++);
      fallbackCounts[order[3]]++;
    }
    Arrays.stream(connectionCounts, 0, 4).forEach(count -> assertEquals(480, count));
    Arrays.stream(connectionCounts, 4, 12).forEach(count -> assertEquals(120, count));
    Arrays.stream(connectionCounts, 12, 16).forEach(count -> assertEquals(0, count));
    Arrays.stream(fallbackCounts).forEach(count -> assertEquals(60, count, 35));
    assertEquals(10_000_000, selector.getDelayNanos(0, 8));
  }
}
