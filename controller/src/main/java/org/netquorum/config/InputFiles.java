package org.netquorum.config;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads files that users supply. */
public final class InputFiles {
  private InputFiles() {}

  /** Returns the content of {@code file}, which must not exceed {@code maxMebibytes}. */
  public static byte[] read(Path file, int maxMebibytes) throws InvalidFileException {
    int maxBytes = maxMebibytes << 20;
    try (InputStream input = new FileInputStream(file.toFile())) {
      // A pipe reports size 0, so the read is bounded too.
      if (Files.size(file) <= maxBytes) {
        byte[] content = input.readNBytes(maxBytes + 1);
        if (content.length <= maxBytes) {
          return content;
        }
      }
    } catch (IOException e) {
      throw new InvalidFileException(
          file, "cannot be read " + String.valueOf(e.getMessage()).replace(file + " ", ""));
    }
    throw new InvalidFileException(file, "exceeds the size limit of " + maxMebibytes + " MiB");
  }
}
