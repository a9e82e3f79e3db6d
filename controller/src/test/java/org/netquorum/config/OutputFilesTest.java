package org.netquorum.config;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.FutureTask;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class OutputFilesTest {
  private static final OutputFiles.Content CONTENT =
      output -> output.write("new".getBytes(StandardCharsets.UTF_8));

  @TempDir Path directory;

  @Test
  void symbolicLinksStayAndTheirTargetIsCreatedOrReplaced() throws IOException {
    Path target = Files.createDirectory(directory.resolve("volume")).resolve("target");
    Path innerLink = Files.createSymbolicLink(target.resolveSibling("inner"), Path.of("target"));
    Path link = Files.createSymbolicLink(directory.resolve("link"), Path.of("volume/inner"));
    OutputFiles.write(link, output -> output.write('1'));
    assertEquals("1", Files.readString(target));
    OutputFiles.write(link, CONTENT);
    assertEquals("new", Files.readString(target));
    assertTrue(Files.isSymbolicLink(link) && Files.isSymbolicLink(innerLink));
  }

  @Test
  void failedWriteKeepsTheOldContentAndLeavesNoTemporaryFile() throws IOException {
    Path file = Files.writeString(directory.resolve("file"), "old");
    OutputFiles.Content failingContent =
        output -> {
          output.write(new byte[1 << 20]);
          throw new IOException("no space left");
        };
    assertFailure(file, failingContent, "no space left");
    assertEquals("old", Files.readString(file));
    assertEquals(List.of("file"), List.of(directory.toFile().list()));
  }

  @Test
  void invalidPathIsNamedWithTheCause() throws IOException {
    assertFailure(directory, CONTENT, "is a directory");
    assertFailure(directory.resolve("absent/file"), CONTENT, "no such file or directory");
    Path loop = Files.createSymbolicLink(directory.resolve("loop"), Path.of("loop"));
    assertFailure(loop, CONTENT, "too many levels of symbolic links");
  }

  @Test
  void replacedFileKeepsItsPermissions() throws IOException {
    Path file = directory.resolve("file");
    OutputFiles.writePrivate(file, CONTENT);
    OutputFiles.write(file, CONTENT);
    assertEquals("rw-------", PosixFilePermissions.toString(Files.getPosixFilePermissions(file)));
  }

  @Test
  void pipeReceivesTheContentAndStays() throws Exception {
    Path pipe = directory.resolve("pipe");
    assertEquals(0, new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor());
    FutureTask<String> reader = new FutureTask<>(() -> Files.readString(pipe));
    Thread.ofPlatform().daemon().start(reader);
    OutputFiles.write(pipe, CONTENT);
    assertEquals("new", reader.get());
    assertFalse(Files.isRegularFile(pipe));
  }

  @Test
  void contentIsSyncedAndThenTheDirectory() throws IOException {
    Path recordingFile = directory.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      OutputFiles.write(directory.resolve("file"), CONTENT);
      recording.dump(recordingFile);
    }
    List<Path> syncedPaths =
        RecordingFile.readAllEvents(recordingFile).stream()
            .sorted(Comparator.comparing(RecordedEvent::getStartTime))
            .map(event -> Path.of(event.getString("path")).normalize())
            .filter(path -> path.startsWith(directory))
            .toList();
    assertEquals(2, syncedPaths.size(), syncedPaths::toString);
    assertEquals(directory, syncedPaths.getFirst().getParent());
    assertEquals(directory, syncedPaths.getLast());
  }

  private static void assertFailure(Path file, OutputFiles.Content content, String expectedCause) {
    assertEquals(
        file + ": " + expectedCause,
        assertThrows(IOException.class, () -> OutputFiles.write(file, content)).getMessage());
  }
}
