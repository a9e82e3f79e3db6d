package org.netquorum.config;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;

/**
 * Writes the output files of commands. A regular file is replaced atomically and only by complete
 * content, keeps its permissions, and is durable when the method returns. A symbolic link stays,
 * and its target is written. A pipe or a device receives the content directly.
 */
public final class OutputFiles {
  /** The limit of Linux for one path. */
  private static final int MAX_LINK_COUNT = 40;

  /** The content of a file. */
  public interface Content {
    /** {@code output} is buffered, and the implementation may close it. */
    void writeTo(OutputStream output) throws IOException;
  }

  private OutputFiles() {}

  /** Writes {@code file}. The message of an {@link IOException} names the file and the cause. */
  public static void write(Path file, Content content) throws IOException {
    writeWithPermissions(file, "rw-rw-rw-", content);
  }

  /** As {@link #write}, but only its owner can access a new file. */
  public static void writePrivate(Path file, Content content) throws IOException {
    writeWithPermissions(file, "rw-------", content);
  }

  /** Returns whether this process has the permissions to create or replace a regular file. */
  public static boolean canReplace(Path file) throws IOException {
    Path target = resolveLinks(file);
    return Files.isWritable(target.resolveSibling("."))
        && (!Files.exists(target) || Files.isWritable(target));
  }

  /** Makes the content and the name of a new file or directory durable. */
  public static void syncNewPath(Path path) throws IOException {
    syncPath(path);
    syncPath(path.resolveSibling("."));
  }

  private static void writeWithPermissions(Path file, String permissions, Content content)
      throws IOException {
    try {
      if (Files.isDirectory(file)) {
        throw new IOException("is a directory");
      } else if (Files.exists(file) && !Files.isRegularFile(file)) {
        writeContent(file, content);
      } else {
        replaceFile(resolveLinks(file), permissions, content);
      }
    } catch (IOException failure) {
      throw new IOException(file + ": " + describeCause(failure), failure);
    }
  }

  private static void replaceFile(Path file, String permissions, Content content)
      throws IOException {
    boolean exists = Files.exists(file);
    if (exists && !Files.isWritable(file)) {
      throw new AccessDeniedException(file.toString());
    }
    Path directory = file.resolveSibling(".");
    Path temporaryFile =
        Files.createTempFile(
            directory,
            ".netquorum-",
            ".tmp",
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)));
    try {
      writeContent(temporaryFile, content);
      if (exists) {
        Files.setPosixFilePermissions(temporaryFile, Files.getPosixFilePermissions(file));
      }
      syncPath(temporaryFile);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      syncPath(directory);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  private static void writeContent(Path file, Content content) throws IOException {
    try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(file), 1 << 16)) {
      content.writeTo(output);
    }
  }

  /** Unlike {@link Path#toRealPath}, also resolves a link whose target does not exist yet. */
  private static Path resolveLinks(Path file) throws IOException {
    Path target = file;
    for (int linkCount = 0; Files.isSymbolicLink(target); linkCount++) {
      if (linkCount == MAX_LINK_COUNT) {
        throw new IOException("too many levels of symbolic links");
      }
      target = target.resolveSibling(Files.readSymbolicLink(target));
    }
    return target;
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** Omits the path in {@code failure}, which may be that of the temporary file. */
  private static String describeCause(IOException failure) {
    String cause =
        switch (failure) {
          case NoSuchFileException _ -> "no such file or directory";
          case AccessDeniedException _ -> "permission denied";
          case FileSystemException error -> error.getReason();
          default -> failure.getMessage();
        };
    return Objects.requireNonNullElse(cause, failure.getClass().getSimpleName());
  }
}
