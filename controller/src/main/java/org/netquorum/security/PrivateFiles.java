package org.netquorum.security;

import static java.nio.file.attribute.PosixFilePermissions.asFileAttribute;
import static java.nio.file.attribute.PosixFilePermissions.fromString;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.netquorum.config.OutputFiles;

/** Creates files and directories that only their owner can access. An existing one is an error. */
public final class PrivateFiles {
  private PrivateFiles() {}

  public static Path createDirectory(Path directory) throws IOException {
    OutputFiles.syncNewPath(
        Files.createDirectory(directory, asFileAttribute(fromString("rwx------"))));
    return directory;
  }

  public static Path createFile(Path file, String content) throws IOException {
    Files.createFile(file, asFileAttribute(fromString("rw-------")));
    OutputFiles.syncNewPath(Files.writeString(file, content));
    return file;
  }
}
