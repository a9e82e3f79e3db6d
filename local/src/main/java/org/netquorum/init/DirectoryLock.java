package org.netquorum.init;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Serializes the commands that read and then change the directory that init wrote. */
final class DirectoryLock {
  private static final String LOCK_FILE = ".lock";

  interface Change<T> {
    T apply() throws IOException;
  }

  private DirectoryLock() {}

  /** The monitor excludes other threads, since a file lock belongs to the whole process. */
  static synchronized <T> T runLocked(Path directory, Change<T> change) throws IOException {
    // No other directory gets a lock file.
    ClusterInitializer.listConfigFiles(directory);
    try (FileChannel channel = FileChannel.open(directory.resolve(LOCK_FILE), CREATE, WRITE);
        var _ = channel.lock()) {
      return change.apply();
    }
  }
}
