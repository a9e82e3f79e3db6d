package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommandBacklogTest {
  @ParameterizedTest
  @CsvSource({"20, 200, true", "5, 100, true", "20, 50, false", "1000, 1000, false"})
  void conditionLastsWhileALongQueueWaitsForASlowSwitch(
      int commandsPerSecond, int reservationCount, boolean expected) {
    DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);
    fixture.restartWithCommandRate(fixture.getSwitch(1), commandsPerSecond);
    for (int count = 0; count < reservationCount; count++) {
      fixture.reserve(null, 1, 0, 1);
    }
    Map<String, String> conditions = fixture.getController(2).conditions;
    fixture.events.runFor(1300);
    assertEquals(expected, conditions.containsKey("s1 COMMAND_BACKLOG"));
    fixture.events.runFor(25_000);
    assertEquals(Map.of(), conditions);
    fixture.invariants.checkConverged();
  }
}
