package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.model.ExpectedFailures;
import org.netquorum.model.PathOverhead;
import org.netquorum.model.ProbeResult;
import org.netquorum.southbound.openflow.ControllerMessage;

/** The link probes of a switch whose owners inherit verified links. */
class InheritedProbeTest {
  private static final int SWITCH_INDEX = 1;

  private final DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);
  private final List<Integer> frameSizesBytes = new ArrayList<>();
  private int changeCount;

  @BeforeEach
  void verifyLinks() {
    for (int id = 1; id <= DataPlaneFixture.CONTROLLER_COUNT; id++) {
      fixture.getController(id).reportedProbeResult = ProbeResult.FULLY_VERIFIED;
    }
    fixture.events.runFor(20_000);
    fixture.getSwitch(SWITCH_INDEX).messageLoss =
        message -> {
          if (message instanceof ControllerMessage.PacketOut packet) {
            frameSizesBytes.add(packet.frame().length);
          }
          return false;
        };
  }

  /** WRONG-921. */
  @ParameterizedTest
  @ValueSource(ints = {500, 2000})
  void repeatedOwnerChangesPostponeTheProbesOnce(int periodMillis) {
    for (int millis = 0; millis < 10_000; millis += periodMillis) {
      changeOwner(periodMillis);
    }
    assertTrue(frameSizesBytes.size() >= DataPlaneFixture.SWITCH_COUNT - 1);
  }

  @Test
  void ownerChangeAfterTheEndOfASeriesPostponesTheProbesAgain() {
    changeOwner(10_000);
    changeOwner(15_000);
    frameSizesBytes.clear();
    changeOwner(900);
    assertEquals(List.of(), frameSizesBytes);
  }

  @Test
  void mtuIsCheckedWithinAMinuteDespiteAnOwnerChange() {
    assertTrue(fixture.events.runUntil(60_000, this::hasSentFullSizeProbe));
    fixture.events.runFor(49_000);
    frameSizesBytes.clear();
    changeOwner(15_000);
    ExpectedFailures.expectFailure(
        "MINOR-922",
        "no full-size probe",
        () -> assertTrue(hasSentFullSizeProbe(), "no full-size probe"));
  }

  private boolean hasSentFullSizeProbe() {
    return frameSizesBytes.stream().anyMatch(size -> size >= PathOverhead.STANDARD_MTU_BYTES);
  }

  private void changeOwner(int durationMillis) {
    fixture.assignOwner(SWITCH_INDEX, ++changeCount % DataPlaneFixture.CONTROLLER_COUNT + 1);
    fixture.events.runFor(durationMillis);
  }
}
