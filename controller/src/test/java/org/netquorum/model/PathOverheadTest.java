package org.netquorum.model;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.model.DemandOptions.Payload;

class PathOverheadTest {
  /** WRONG-642. The guide rounds down to 100 Mbit/s. */
  @ParameterizedTest
  @ValueSource(ints = {60, 350, 1500})
  void deploymentGuideStatesTheCapacityOfALink(int frameBytes) throws IOException {
    String row =
        String.format(
            Locale.US,
            "| %,d bytes | %,d | %,d |",
            frameBytes,
            PathOverhead.computeCapacityMbps(10_000, Payload.IPV4, frameBytes) / 100 * 100,
            PathOverhead.computeCapacityMbps(10_000, Payload.ETHERNET, frameBytes) / 100 * 100);
    assertTrue(Files.readAllLines(Path.of("../docs/deployment.md")).contains(row), row);
  }

  @Test
  void everyProbeResultSurvivesItsCodesAndKeepsTheCodeOfTheFirstVersion() {
    for (ProbeResult.State state : ProbeResult.State.values()) {
      for (int mtuBytes : PathOverhead.MTUS_BYTES) {
        ProbeResult result = new ProbeResult(state, mtuBytes);
        assertEquals(result, ProbeResult.decode(result.getCode(), result.getMtuCode()));
        int mtuClass = mtuBytes >= 1526 ? 0 : mtuBytes >= 1512 ? 1 : 2;
        assertEquals(3 * state.ordinal() + mtuClass, result.getCode());
      }
    }
  }
}
