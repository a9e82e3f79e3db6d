package org.netquorum.config;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.model.HandoffTable;
import org.netquorum.model.Member;
import org.netquorum.model.MeterBurst;

class ConfigFileTest {
  @TempDir Path directory;

  /** Writes a minimal file with {@code extraKeys} on line 4; single quotes stand for double. */
  private Path writeConfig(String extraKeys) throws IOException {
    String content =
        """
        {'cluster_id': 'x', 'id': 'c1', 'data_directory': 'data', // comment
         'members': [{'id': 'c1', 'region': 'r', 'host': 'localhost',
           'peer_port': 1, 'api_port': 2, 'openflow_port': 3}],
        %s}
        """
            .formatted(extraKeys);
    return Files.writeString(directory.resolve("config.json"), content.replace('\'', '"'));
  }

  @Test
  void minimalFileBindsToLoopbackAndResolvesPathsAgainstItsDirectory() throws IOException {
    assertEquals(
        new ControllerConfig(
            "x",
            1,
            directory.resolve("data"),
            directory.resolve("membership.json"),
            List.of(new Member(1, "r", "localhost", 1, 2, 3)),
            "127.0.0.1",
            null,
            null,
            100,
            MeterBurst.DEFAULT,
            FlowCacheLag.DEFAULT,
            new HandoffTable(100),
            Set.of()),
        ConfigFile.read(writeConfig("")));
  }

  @Test
  void invalidRevocationListIsAnErrorAndNotAnEmptyList() throws IOException {
    Path file = writeConfig("");
    for (String content :
        List.of(
            "",
            "{'cluster_id': 'x'}",
            "{'cluster_id': 'x', 'controllers': ['4']}",
            "{'cluster_id': 'x', 'controllers': [null]}",
            "{'cluster_id': 'other', 'controllers': ['c4']}")) {
      Files.writeString(directory.resolve("revoked.json"), content.replace('\'', '"'));
      String message =
          assertThrows(InvalidFileException.class, () -> ConfigFile.read(file)).getMessage();
      assertTrue(message.contains("revoked.json"), message);
    }
  }

  @Test
  void insecureFlagAllowsAnyAddressAndSurvivesRewriting() throws IOException {
    ControllerConfig config =
        ConfigFile.read(
            writeConfig("'bind_address': '0.0.0.0', 'insecure': true, 'tolerated_rollbacks': 0"));
    ConfigFile.write(config, directory.resolve("copy.json"));

    assertNull(config.credentials());
    assertEquals(config, ConfigFile.read(directory.resolve("copy.json")));
  }

  @Test
  void membershipRecordIsBesideTheConfigurationAndNeverInTheDataDirectory() throws IOException {
    assertEquals(
        directory.resolve("membership.json"),
        ConfigFile.read(writeConfig("'insecure': false")).membershipFile());
    Path file = writeConfig("'membership_file': 'other/../data/m.json'");
    String message =
        assertThrows(InvalidFileException.class, () -> ConfigFile.read(file)).getMessage();
    assertTrue(message.contains("must be outside data_directory"), message);
  }

  @Test
  void misspelledRequiredKeyIsNamedAtItsLine() throws IOException {
    Path file = directory.resolve("misspelled.json");
    Files.writeString(file, "{\"members\": [\n{\"hots\": \"a\",\n\"id\": \"c1\"}\n]}");
    String message =
        assertThrows(InvalidFileException.class, () -> ConfigFile.read(file)).getMessage();
    assertTrue(message.startsWith(file + ":2:2: members[0].hots: unknown key"), message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'bind_address': '0.0.0.0' | bind_address "0.0.0.0" is not loopback, so credentials is required
          'bind_address': '::', 'insecure': false | bind_address "::" is not loopback
          'bind_address': 'localhost:80' | must be an IP address or a host name, without a port
          'bind_adress': '::1' | bind_adress: unknown key; expected one of [bind_address,
          'write_budget_ms': 'fast' | write_budget_ms: expected an integer, found "fast"
          'write_budget_ms': 0 | write_budget_ms 0 must be positive
          'credentials': {} | credentials: authority_certificate is required
          'credentials': [] | credentials: expected an object
          'id': 'c2' | Duplicate field 'id'
          }{ | unexpected content after the top-level value
          """)
  void errorNamesFileLineAndCause(String extraKeys, String expected) throws IOException {
    Path file = writeConfig(extraKeys);

    String message =
        assertThrows(InvalidFileException.class, () -> ConfigFile.read(file)).getMessage();

    assertTrue(message.startsWith(file + ":4:") && message.contains(expected), message);
  }
}
