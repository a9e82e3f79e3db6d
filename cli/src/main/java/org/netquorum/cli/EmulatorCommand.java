package org.netquorum.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.netquorum.emulator.ClusterFile;
import org.netquorum.emulator.Emulator;
import org.netquorum.emulator.SoftHeapLimit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "emulator", description = "Run one process of emulated OpenFlow switches.")
@SuppressWarnings("NullAway.Init")
final class EmulatorCommand implements Callable<Integer> {
  @Option(
      names = "--directory",
      required = true,
      paramLabel = "D",
      description = "A directory with cluster.json.")
  private Path directory;

  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "The entry of \"emulators\" in cluster.json. Default: e1.")
  private String id = "e1";

  @Option(
      names = "--rule-changes-per-second",
      paramLabel = "N",
      description = "The limit of each switch. Default: none.")
  private int ruleChangesPerSecond;

  @Option(
      names = "--insecure-control",
      description = "Allow the unauthenticated control service on an address other than loopback.")
  private boolean allowsRemoteControl;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Emulator emulator =
        new Emulator(ClusterFile.read(directory), id, ruleChangesPerSecond, allowsRemoteControl)) {
      SoftHeapLimit heapLimit = new SoftHeapLimit();
      while (true) {
        heapLimit.setRuleCount(emulator.countRules());
        Thread.sleep(1000);
      }
    }
  }
}
