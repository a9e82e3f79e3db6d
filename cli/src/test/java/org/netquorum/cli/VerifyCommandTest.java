package org.netquorum.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.consensus.election.ClusterBootstrap;
import org.netquorum.model.Member;
import org.netquorum.model.VersionRange;
import org.netquorum.storage.FileLogStorage;

class VerifyCommandTest {
  @TempDir Path directory;

  private static void assertResult(int expectedExitCode, String expectedText, String... arguments) {
    var text = new StringWriter();
    var output = new PrintWriter(text);
    int exitCode =
        Main.createCommandLine(arguments).setOut(output).setErr(output).execute(arguments);
    assertEquals(expectedExitCode, exitCode, text::toString);
    assertTrue(text.toString().contains(expectedText), text::toString);
  }

  @Test
  void intactDirectoryPassesAndADamagedOneNamesTheFile() throws IOException {
    List<Member> members = List.of(new Member(1, "a", "127.0.0.1", 1, 2, 3));
    FileLogStorage.initialize(
        directory,
        "west",
        1,
        (storage, onDurable) ->
            ClusterBootstrap.storeFirstSnapshot(
                storage, members, "secret", VersionRange.FIRST_VERSION, 1, List.of(), onDurable));
    assertResult(0, "CLEAN", "verify", directory.toString());
    assertResult(0, "\"last_index\"", "verify", "--json", directory.toString());
    Files.writeString(directory.resolve("manifest"), "damaged content");
    assertResult(1, "manifest: checksum mismatch", "verify", directory.toString());
  }

  @Test
  void directoryWithoutStateIsRefusedAndLeftUnchanged() throws IOException {
    assertResult(1, "not a data directory", "verify", directory.toString());
    assertResult(1, "does not exist", "verify", directory.resolve("missing").toString());
    try (Stream<Path> files = Files.list(directory)) {
      assertEquals(0, files.count());
    }
  }
}
