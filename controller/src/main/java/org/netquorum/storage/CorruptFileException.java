package org.netquorum.storage;

import java.io.IOException;
import java.nio.file.Path;

/** A file's content fails validation, as opposed to a failure to access it. */
final class CorruptFileException extends IOException {
  private static final long serialVersionUID = 1;

  private final transient Path file;

  CorruptFileException(Path file, String problem) {
    super(file + ": " + problem);
    this.file = file;
  }

  Path getFile() {
    return file;
  }
}
