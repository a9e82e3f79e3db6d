package org.netquorum.config;

import java.io.IOException;
import java.nio.file.Path;

/** An input file cannot be used. The message is {@code file:line:column: cause}. */
public final class InvalidFileException extends IOException {
  private static final long serialVersionUID = 1;

  public InvalidFileException(Path file, String cause) {
    super(file + ": " + cause);
  }

  public InvalidFileException(Path file, int line, int column, String cause) {
    super(file + ":" + line + ":" + column + ": " + cause);
  }
}
