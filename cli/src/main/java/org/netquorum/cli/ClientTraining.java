package org.netquorum.cli;

import java.util.List;
import java.util.stream.Stream;

/**
 * The training run of the AOT cache of client commands. The JVM loads every class of its cache at
 * start, so the {@link TrainingServer} runs in another process.
 */
public final class ClientTraining {
  private static final List<String> COMMAND_LINES =
      List.of(
          "reserve r --source a --destination b --bandwidth-mbps 1 --max-delay-us 1",
          "resize r --bandwidth-mbps 2",
          "release r",
          "get r --json",
          "list",
          "owner a",
          "links",
          "topology",
          "load",
          "quorum",
          "status");

  private ClientTraining() {}

  /** Takes cluster directories. */
  public static void main(String[] arguments) {
    LibraryInitializer.start(true).awaitCompletion();
    for (String directory : arguments) {
      runCommands(directory);
    }
    System.exit(0);
  }

  static void runCommands(String directory) {
    for (String line : COMMAND_LINES) {
      String[] words =
          Stream.concat(Stream.of(line.split(" ")), Stream.of("--directory=" + directory))
              .toArray(String[]::new);
      Main.createCommandLine(words).execute(words);
    }
  }
}
