package org.netquorum.switchmodel;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.switchmodel.TestSwitch.IPV4;
import static org.netquorum.switchmodel.TestSwitch.encodeApply;
import static org.netquorum.switchmodel.TestSwitch.encodeOutput;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RevalidationTest {
  private static final int SENTINEL_TABLE = 200;
  private static final int REASON_IDLE_TIMEOUT = 0;
  private static final int REASON_DELETE = 2;

  private final TestSwitch device = new TestSwitch();

  @BeforeEach
  void addRuleAndSentinels() {
    setOutput(1);
    writeSentinel(1, 0);
    writeSentinel(2, 0);
    device.advanceTime(2_000_000);
  }

  private void setOutput(int port) {
    device.addRule(0, 1, IPV4, encodeApply(encodeOutput(port)));
  }

  private void writeSentinel(int index, int idleSeconds) {
    device.sendFlowMod(
        0,
        SENTINEL_TABLE,
        1,
        FlowMatch.ANY.withField(Field.METADATA, index),
        index,
        idleSeconds,
        "");
  }

  private void awaitExpiry(int index) {
    int removalCount = device.removals.size();
    writeSentinel(index, 1);
    while (device.removals.size() == removalCount) {
      device.advanceTime(100);
    }
    assertEquals(index, device.removals.getLast().cookie());
    assertEquals(REASON_IDLE_TIMEOUT, device.removals.getLast().reason());
  }

  private String describeActiveFlow() {
    return device.describeForwarding(new Packet(), Lookup.CACHE);
  }

  @Test
  void changeDuringARoundNeedsTwoExpiries() {
    setOutput(2);
    device.advanceTime(1000);
    setOutput(3);
    assertEquals("3 []", device.describeForwarding(new Packet(), Lookup.TABLES));
    assertEquals("1 []", describeActiveFlow());
    awaitExpiry(1);
    assertEquals("2 []", describeActiveFlow());
    awaitExpiry(2);
    assertEquals("3 []", describeActiveFlow());
  }

  /** The medians of Open vSwitch 3.1 with one revalidator. */
  @ParameterizedTest
  @CsvSource({"100, 11", "1100, 11", "10100, 59", "60100, 340"})
  void twoExpiriesTakeAtLeastAsLongAsMeasured(int flowCount, int measuredMillis) {
    device.model.setExtraFlowCount(flowCount);
    long startMicros = device.getTimeMicros();
    setOutput(2);
    awaitExpiry(1);
    awaitExpiry(2);
    double elapsedMillis = (device.getTimeMicros() - startMicros) / 1000.0;
    assertTrue(
        elapsedMillis >= measuredMillis && elapsedMillis < 1.1 * measuredMillis,
        elapsedMillis + " ms");
  }

  @Test
  void deletionIsReportedWhileTheCacheStillForwards() {
    device.sendFlowMod(OpenFlow.FLOW_DELETE, 0, 1, IPV4, 0, 0, "");
    assertEquals(List.of(new TestSwitch.Removal(2_000_000, 0, REASON_DELETE)), device.removals);
    assertEquals("1 []", describeActiveFlow());
    device.advanceTime(5500);
    assertEquals("TABLE_MISS", describeActiveFlow());
    assertEquals(2, device.model.listCachedRules().size());
  }

  @Test
  void newRuleExpiresAtTheFirstRoundAfterItsTimeoutAndLeavesNoTimer() {
    assertFalse(device.hasTimer());
    awaitExpiry(3);
    long ageMicros = device.removals.getFirst().timeMicros() - 2_000_000;
    assertTrue(ageMicros > 1_000_000 && ageMicros < 1_600_000, ageMicros + " us");
    device.advanceTime(1_000_000);
    assertFalse(device.hasTimer());
  }

  @Test
  void plainSwitchHasNoCacheAndRestartsTheIdleTimeOfAnOverwrittenRule() {
    device.model.setOpenVSwitchVersion(null);
    setOutput(2);
    assertEquals("2 []", describeActiveFlow());
    awaitExpiry(1);
    assertTrue(device.getTimeMicros() > 3_000_000);
  }

  @Test
  void restartDiscardsTheCacheAndTheTimeouts() {
    writeSentinel(1, 1);
    device.model.clear();
    assertEquals("TABLE_MISS", describeActiveFlow());
    device.advanceTime(2_000_000);
    assertEquals(List.of(), device.removals);
  }
}
