package org.netquorum.local;

import java.io.IOException;
import java.nio.file.Path;
import org.netquorum.config.ConfigFile;
import org.netquorum.config.ControllerConfig;
import org.netquorum.emulator.ClusterFile;
import org.netquorum.emulator.WanFile;
import org.netquorum.model.Member;
import org.netquorum.server.Controller;
import org.netquorum.transport.ConnectionInterceptor;
import org.slf4j.LoggerFactory;

/**
 * The main class of a local cluster's controllers. It adds WAN delays, partitions and thread
 * priorities, which the {@code controller} command therefore does not contain.
 */
public final class LocalController {
  private LocalController() {}

  /** The arguments are the cluster directory and a controller id. */
  public static void main(String[] arguments) {
    try {
      Path directory = Path.of(arguments[0]);
      Path configFile = getConfigFile(directory, arguments[1]);
      ThreadPriorities.lowerOptimizingCompiler();
      Controller.start(configFile, createInterceptor(directory, ConfigFile.read(configFile)));
      ThreadPriorities.maintainPriorities();
    } catch (IOException | RuntimeException failure) {
      LoggerFactory.getLogger(LocalController.class).error("cannot start the controller", failure);
      System.exit(1);
    }
  }

  static Path getConfigFile(Path directory, String id) {
    return directory.resolve(id).resolve("config.json");
  }

  private static ConnectionInterceptor createInterceptor(Path directory, ControllerConfig config)
      throws IOException {
    WanFile wan = WanFile.read(ClusterFile.read(directory).wanFile());
    long[] delaysNanos = new long[Member.MAX_ID + 1];
    for (Member member : config.members()) {
      delaysNanos[member.id()] =
          wan.getDelayNanos(config.getLocalMember().region(), member.region());
    }
    PartitionFile partition = new PartitionFile(directory);
    return (peerId, channel) ->
        channel
            .pipeline()
            .addLast(
                new LinkEmulator(
                    () -> delaysNanos[peerId] + partition.getExtraDelayNanos(config.id()),
                    () -> partition.areSeparated(config.id(), peerId)));
  }
}
