package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.model.VersionRange;
import org.netquorum.southbound.openflow.Dialect;
import org.netquorum.southbound.openflow.SwitchMessage.Config;

/** Regression test of SECURITY-615 for a BFD packet in a first fragment. */
class FragmentModeTest {
  private static final int MISS_SEND_LENGTH = 128;

  private final DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);
  private final FakeSwitch target = fixture.getSwitch(0);

  /** The modes are 0 for normal, 1 for drop, and 3 for nx-match. */
  @ParameterizedTest
  @CsvSource({"OPEN_VSWITCH, 0, 3", "OPEN_VSWITCH, 1, 1", "OPEN_VSWITCH, 3, 3", "STANDARD, 0, 0"})
  void finalizationLetsTheHostFiltersMatchFirstFragments(
      Dialect dialect, int initialMode, int expectedMode) {
    Config initial = new Config(initialMode, MISS_SEND_LENGTH);
    Config expected = new Config(expectedMode, MISS_SEND_LENGTH);
    fixture.clusterVersion = VersionRange.FIRST_VERSION;
    target.dialect = dialect;
    restartSwitch(initial);
    assertEquals(initial, target.config);

    fixture.clusterVersion = VersionRange.SECOND_VERSION;
    fixture.events.runFor(2000);
    assertEquals(expected, target.config);
    restartSwitch(initial);
    assertEquals(expected, target.config);
  }

  private void restartSwitch(Config config) {
    target.config = config;
    target.restart();
    fixture.connectAll();
    fixture.events.runFor(3000);
  }
}
