package org.netquorum.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.netquorum.local.Demo;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "demo",
    description =
        "Order an Ethernet service on a temporary cluster, fail a link and a controller, and show the recovery.")
@SuppressWarnings("NullAway.Init")
final class DemoCommand implements Callable<Integer> {
  @Spec private CommandSpec command;

  @Override
  public Integer call() throws IOException {
    Demo.run(command.commandLine().getOut());
    return 0;
  }
}
