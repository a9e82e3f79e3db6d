package org.netquorum.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.netquorum.server.Controller;
import org.netquorum.transport.ConnectionInterceptor;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs one controller until its process is stopped. */
@Command(name = "controller", description = "Runs one controller.")
final class ControllerCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The controller's config.json, written by init.")
  private Path configFile = Path.of("");

  @Override
  public Integer call() throws IOException, InterruptedException {
    Controller.start(configFile, ConnectionInterceptor.NONE);
    Thread.currentThread().join();
    return 0;
  }
}
