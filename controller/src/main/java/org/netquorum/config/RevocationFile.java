package org.netquorum.config;

import static org.netquorum.config.JsonFiles.requireField;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.netquorum.model.Member;

/**
 * Reads and writes the list of revoked controllers. It is a file beside the configuration, so that
 * a host has it before it has any log, and the operator can copy one file to all hosts.
 */
public final class RevocationFile {
  public static final String NAME = "revoked.json";

  private record RevocationJson(String clusterId, List<String> controllers) {
    RevocationJson {
      requireField("cluster_id", clusterId);
      requireField("controllers", controllers)
          .forEach(id -> Member.parseId(requireField("each element of controllers", id)));
    }
  }

  private RevocationFile() {}

  /** Returns the ids that are revoked beside {@code configFile}; none if there is no list. */
  public static Set<Integer> readIds(Path configFile, String clusterId) throws IOException {
    Path file = configFile.resolveSibling(NAME);
    if (Files.notExists(file, LinkOption.NOFOLLOW_LINKS)) {
      return Set.of();
    }
    RevocationJson json = JsonFiles.read(file, RevocationJson.class);
    if (!json.clusterId().equals(clusterId)) {
      throw new InvalidFileException(
          file,
          "cluster_id is %s, but %s has %s".formatted(json.clusterId(), configFile, clusterId));
    }
    return json.controllers().stream().map(Member::parseId).collect(Collectors.toUnmodifiableSet());
  }

  /** Replaces the list beside {@code configFile}, atomically and durably. */
  public static void writeIds(Path configFile, String clusterId, Set<Integer> ids)
      throws IOException {
    JsonFiles.write(
        new RevocationJson(clusterId, ids.stream().sorted().map(Member::formatId).toList()),
        configFile.resolveSibling(NAME));
  }
}
