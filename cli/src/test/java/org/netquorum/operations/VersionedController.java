package org.netquorum.operations;

import java.io.IOException;
import java.nio.file.Path;
import org.netquorum.model.VersionRange;
import org.netquorum.server.Controller;
import org.netquorum.transport.ConnectionInterceptor;

/** The main class of a controller that stands for another release. */
public final class VersionedController {
  private VersionedController() {}

  /** The arguments are the config file, and the lowest and highest supported cluster version. */
  public static void main(String[] arguments) throws InterruptedException {
    try {
      Controller.start(
          Path.of(arguments[0]),
          new VersionRange(Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2])),
          ConnectionInterceptor.NONE);
    } catch (IOException failure) {
      System.err.println(failure.getMessage());
      System.exit(1);
    }
    Thread.currentThread().join();
  }
}
