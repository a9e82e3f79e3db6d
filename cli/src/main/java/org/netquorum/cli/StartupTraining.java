package org.netquorum.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.netquorum.server.api.ApiServer;

/**
 * The training run of the AOT cache of controllers, emulators and benchmarks. It loads the classes
 * of the API server and the client, so that later JVMs map them instead of parsing and verifying
 * them.
 */
public final class StartupTraining {
  private StartupTraining() {}

  /** Takes a temporary directory. */
  public static void main(String[] arguments) throws IOException {
    try (ApiServer _ = TrainingServer.startPlaintextServer(Path.of(arguments[0]))) {
      ClientTraining.runCommands(arguments[0]);
    }
    System.exit(0);
  }
}
