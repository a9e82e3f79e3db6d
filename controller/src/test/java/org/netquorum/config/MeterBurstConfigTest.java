package org.netquorum.config;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.model.MeterBurst;

class MeterBurstConfigTest {
  @TempDir Path directory;

  private MeterBurst readBurst(String key, int value) throws IOException {
    String json =
        """
        {"cluster_id": "test", "id": "c1", "data_directory": "data", "%s": %d,
         "members": [{"id": "c1", "region": "west", "host": "127.0.0.1",
                      "peer_port": 1, "api_port": 2, "openflow_port": 3}]}
        """
            .formatted(key, value);
    return ConfigFile.read(Files.writeString(directory.resolve("config.json"), json)).meterBurst();
  }

  @Test
  void eachKeyReplacesOnlyItsOwnDefault() throws IOException {
    assertEquals(new MeterBurst(50, 600), readBurst("meter_burst_ms", 50));
    assertEquals(new MeterBurst(5, 100), readBurst("meter_min_burst_kbit", 100));
  }

  @ParameterizedTest
  @CsvSource({
    "meter_burst_ms, 0",
    "meter_burst_ms, 1001",
    "meter_min_burst_kbit, 15",
    "handoff_table, 1",
    "handoff_table, 254",
    "flow_cache_lag_ms, -1",
    "flow_cache_lag_ms, 3001"
  })
  void valueOutOfRangeIsNamed(String key, int value) {
    String message =
        assertThrows(InvalidFileException.class, () -> readBurst(key, value)).getMessage();
    assertTrue(message.contains(key + " " + value + " must be in the range"), message);
  }
}
