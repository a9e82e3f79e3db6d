package org.netquorum.config;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares the table of keys in docs/configuration.md with {@link ConfigFile}. */
class ConfigTableTest {
  @TempDir Path directory;

  @Test
  void tableListsEveryKey() throws Exception {
    Class<?> json = Class.forName(ConfigFile.class.getName() + "$ConfigJson");
    assertEquals(
        Stream.of(json.getRecordComponents())
            .map(field -> field.getName().replaceAll("[A-Z]", "_$0").toLowerCase(Locale.ROOT))
            .collect(toSet()),
        readDocumentedDefaults().keySet());
  }

  @Test
  void statingADocumentedDefaultChangesNothing() throws IOException {
    ControllerConfig expected = readConfig("");
    for (Map.Entry<String, String> row : readDocumentedDefaults().entrySet()) {
      if (row.getValue().startsWith("`")) {
        String value = row.getValue().replace("`", "");
        String literal = value.matches("\\d+|true|false") ? value : "'" + value + "'";
        assertEquals(expected, readConfig("'" + row.getKey() + "': " + literal), row.getKey());
      }
    }
  }

  private static Map<String, String> readDocumentedDefaults() throws IOException {
    Path page = Path.of(System.getProperty("netquorum.home"), "docs", "configuration.md");
    return Pattern.compile("(?m)^\\| `(\\w+)` \\| (.*?) \\|")
        .matcher(Files.readString(page))
        .results()
        .collect(toMap(row -> row.group(1), row -> row.group(2)));
  }

  /** Reads a minimal file with {@code extraKey}; single quotes stand for double. */
  private ControllerConfig readConfig(String extraKey) throws IOException {
    String content =
        """
        {'cluster_id': 'x', 'id': 'c1', 'data_directory': 'data',
         'members': [{'id': 'c1', 'region': 'r', 'host': 'localhost',
           'peer_port': 1, 'api_port': 2, 'openflow_port': 3}],
        %s}
        """
            .formatted(extraKey);
    return ConfigFile.read(
        Files.writeString(directory.resolve("config.json"), content.replace('\'', '"')));
  }
}
