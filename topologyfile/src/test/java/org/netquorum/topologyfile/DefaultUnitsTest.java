package org.netquorum.topologyfile;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.topologyfile.ImportDefaults.Units;

class DefaultUnitsTest {
  private static ImportDefaults createDefaults(Units units) {
    return new ImportDefaults(1, 1, List.of("r"), /* portsAsWritten= */ false, units);
  }

  @Test
  void namedUnitAppliesOnlyToBareNumbers(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("network.json"),
            """
            {"nodes": [{"id": "a"}, {"id": "b"}, {"id": "c"}], "links": [
              {"source": "a", "target": "b", "capacity": 10, "distance": 2000},
              {"source": "a", "target": "c", "capacity": "10 Mbps", "delay": 3},
              {"source": "b", "target": "c", "speed_mbps": 7, "length_km": 4}]}
            """);
    assertEquals(
        List.of("10000 10", "10 3000", "7 20"),
        TopologyFiles.read(file, createDefaults(new Units("gbps", "ms", "m")))
            .topology()
            .getLinksList()
            .stream()
            .map(link -> link.getCapacityMbps() + " " + link.getDelayUs())
            .toList());
    String message =
        assertThrows(
                IOException.class,
                () -> TopologyFiles.read(file, createDefaults(new Units("gbps", "ms", ""))))
            .getMessage();
    assertTrue(message.contains("--distance-unit"), message);
  }

  @Test
  void unknownUnitIsRefused() {
    assertEquals(
        "the distance unit \"mi\" must be one of [km, m]",
        assertThrows(IllegalArgumentException.class, () -> createDefaults(new Units("", "", "mi")))
            .getMessage());
  }
}
