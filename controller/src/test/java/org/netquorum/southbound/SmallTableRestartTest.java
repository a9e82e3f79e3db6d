package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.TrafficMatch;
import org.netquorum.southbound.openflow.ControllerMessage.AddRule;
import org.netquorum.southbound.openflow.Dialect;
import org.netquorum.southbound.openflow.FlowRule;

/** A source restarts with room for one of eight nested matches. */
class SmallTableRestartTest {
  private static final int ADDRESS = 0xc6336400;

  private final DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);
  private final FakeSwitch source = fixture.getSwitch(0);
  private final List<Integer> slots = new ArrayList<>();

  static IntStream listSeeds() {
    return IntStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void refusalIsReportedInAnyOrderOfEvents(int seed) {
    Random random = new Random(seed);
    source.dialect = Dialect.OPEN_VSWITCH;
    fixture.restartWithCommandRate(source, 10_000);
    reserveMatch(0, 0, 0);
    for (int prefixLength = 22; prefixLength < 28; prefixLength++) {
      reserveMatch(0, ADDRESS, prefixLength);
    }
    reserveMatch(7, ADDRESS + 2, 32);
    fixture.events.runFor(8000);
    fixture.invariants.checkConverged();

    source.refusal =
        command ->
            command instanceof AddRule add
                && !source.rules.isEmpty()
                && !source.rules.containsKey(add.rule().match());
    source.nanosPerCommand = 1_000L << random.nextInt(18);
    source.replyDelayNanos = 1_000_000L << random.nextInt(9);
    source.restart();
    for (int count = random.nextInt(30); count > 0; count--) {
      injectEvent(random);
      fixture.events.runFor(random.nextInt(1 << random.nextInt(12)));
    }
    source.setSilent(false);
    for (int slot : slots) {
      if (fixture.records.get(slot).phase() == Phase.DOWN) {
        fixture.reroute(slot, 1, 0, 1, 2);
      }
    }
    for (int second = 0; second < 40; second++) {
      fixture.connectAll();
      fixture.events.runFor(1000);
    }
    List<FlowRule> rules = source.listRules();
    assertEquals(List.of(7), rules.stream().map(rule -> rule.match().vlan()).toList());
    assertTrue(
        IntStream.rangeClosed(1, DataPlaneFixture.CONTROLLER_COUNT)
            .anyMatch(id -> fixture.getController(id).conditions.containsKey("s0 REFUSED_RULE")));
    assertEquals(
        1, fixture.records.values().stream().filter(ReservationRecord::isConfirmed).count());
  }

  private void reserveMatch(int vlan, int address, int prefixLength) {
    slots.add(
        fixture.reserve(new TrafficMatch(9, vlan, 0, 0, address, prefixLength, 10), 1, 0, 1, 2));
  }

  private void injectEvent(Random random) {
    int slot = slots.get(random.nextInt(slots.size()));
    switch (random.nextInt(10)) {
      case 0 -> fixture.assignOwner(0, 1 + random.nextInt(DataPlaneFixture.CONTROLLER_COUNT));
      case 1 -> fixture.deactivate(slot, Phase.DOWN);
      case 2 -> slots.forEach(each -> fixture.deactivate(each, Phase.DOWN));
      case 3 -> fixture.reroute(slot, 1, 0, 3, 2);
      case 4 -> slots.forEach(each -> fixture.reroute(each, 1, 0, 1, 2));
      case 5 -> source.setSilent(random.nextBoolean());
      case 6 -> List.copyOf(source.connections).forEach(FakeSwitch.Connection::close);
      default -> fixture.connectAll();
    }
  }
}
