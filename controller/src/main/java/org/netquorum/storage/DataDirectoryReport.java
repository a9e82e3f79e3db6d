package org.netquorum.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.netquorum.consensus.log.LogStorage;
import org.netquorum.model.Member;
import org.netquorum.model.VersionRange;

/**
 * The result of checking a stopped controller's data directory against its checksums.
 *
 * @param condition what a controller would find at startup
 * @param lastIndex the end of the intact prefix of the log
 * @param problems empty if the directory is complete and intact
 */
public record DataDirectoryReport(
    String clusterId,
    String controller,
    LogStorage.Condition condition,
    long term,
    long snapshotIndex,
    long lastIndex,
    List<String> problems) {

  /** Reads the directory without changing its state; throws if a controller is using it. */
  public static DataDirectoryReport create(Path dataDirectory) throws IOException {
    if (!Files.isDirectory(dataDirectory)) {
      throw new IOException("data directory " + dataDirectory + " does not exist");
    }
    if (!Files.exists(dataDirectory.resolve(DataDirectory.MANIFEST_NAME))
        && !Files.exists(dataDirectory.resolve(DataDirectory.LOCK_NAME))) {
      throw new IOException(dataDirectory + " is not a data directory: it has no manifest");
    }
    try (DataDirectory directory = DataDirectory.lock(dataDirectory, VersionRange.SUPPORTED)) {
      StoredState state = StoredState.read(directory);
      LogStorage.Condition condition = state.toRecovery().condition();
      List<String> problems = state.problems();
      if (problems.isEmpty() && condition != LogStorage.Condition.CLEAN) {
        problems =
            List.of(dataDirectory + ": the state is incomplete until it is restored from peers");
      }
      return new DataDirectoryReport(
          state.manifest().getClusterId(),
          Member.formatId(state.manifest().getControllerId()),
          condition,
          state.manifest().getTerm(),
          state.manifest().getSnapshot().getIndex(),
          state.getNextIndex() - 1,
          problems);
    }
  }
}
