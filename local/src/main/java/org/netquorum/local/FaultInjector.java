package org.netquorum.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.netquorum.config.ConfigFile;
import org.netquorum.config.JsonFiles;
import org.netquorum.emulator.ClusterFile;
import org.netquorum.emulator.ClusterFile.ControllerEntry;
import org.netquorum.model.Member;
import org.netquorum.storage.RuntimeRecordFile;

/** Injects faults into the controllers of a local cluster. Ids have the form {@code "c7"}. */
public final class FaultInjector {
  /** The faults of {@code local fault}. */
  public enum Fault {
    KILL,
    /** Kills the controller if it is running, and starts it. */
    RESTART,
    /** As RESTART, but the controller loses its runtime record, as in a reboot of its host. */
    REBOOT,
    PAUSE,
    RESUME,
    /** Kills the controller and empties its data directory. */
    WIPE_DISK,
    /** Cuts the controllers from all others; their clients and switches still reach them. */
    PARTITION,
    /** Delays what the controllers send to the others by 150 ms. */
    DELAY,
    /** Ends PARTITION and DELAY. */
    HEAL
  }

  private final Path directory;
  private final ProcessTable processes;

  public FaultInjector(Path directory) {
    this.directory = directory.toAbsolutePath();
    processes = new ProcessTable(this.directory);
  }

  /**
   * Returns once the fault is in effect; RESTART and REBOOT do not wait for readiness. Without ids,
   * HEAL and RESUME apply to all controllers.
   */
  public synchronized void injectFault(Fault fault, List<String> controllerIds) throws IOException {
    ClusterFile cluster = readCluster(controllerIds);
    if (controllerIds.isEmpty() && fault != Fault.HEAL && fault != Fault.RESUME) {
      throw new IllegalArgumentException("this fault needs at least one controller id, such as c1");
    }
    List<String> ids =
        controllerIds.isEmpty()
            ? cluster.controllers().stream().map(ControllerEntry::id).toList()
            : controllerIds.stream().distinct().toList();
    switch (fault) {
      case KILL -> processes.killProcesses(ids);
      case RESTART -> restartControllers(cluster, ids);
      case REBOOT -> {
        processes.killProcesses(ids);
        deleteRuntimeRecords(directory, ids.stream().mapToInt(Member::parseId));
        restartControllers(cluster, ids);
      }
      case PAUSE -> processes.signalProcesses("STOP", ids);
      case RESUME -> processes.signalProcesses("CONT", ids);
      case WIPE_DISK -> {
        processes.killProcesses(ids);
        for (String id : ids) {
          deleteTree(getDataDirectory(id));
          Files.createDirectory(getDataDirectory(id));
        }
      }
      case PARTITION -> new PartitionFile(directory).isolateControllers(ids);
      case DELAY -> new PartitionFile(directory).delayControllers(ids);
      case HEAL -> new PartitionFile(directory).rejoinControllers(ids);
    }
  }

  /** Deletes the runtime records of those of the controllers that are not running. */
  public static void deleteRuntimeRecords(Path directory, IntStream controllerIds)
      throws IOException {
    String clusterId = ConfigFile.read(LocalController.getConfigFile(directory, "c1")).clusterId();
    for (int id : controllerIds.toArray()) {
      RuntimeRecordFile.deleteIfUnused(RuntimeRecordFile.getRuntimeDirectory(), clusterId, id);
    }
  }

  /** Deletes a directory, if it exists, without following symbolic links. */
  static void deleteTree(Path root) throws IOException {
    if (Files.exists(root)) {
      for (Path path : listTree(root).reversed()) {
        Files.delete(path);
      }
    }
  }

  private ClusterFile readCluster(List<String> controllerIds) throws IOException {
    ClusterFile cluster = ClusterFile.read(directory);
    controllerIds.forEach(cluster::getController);
    if (!Files.exists(directory.resolve(JavaOptions.FILE_NAME))) {
      throw new IOException(
          "faults need a cluster of \"local up\", and " + directory + " is not one");
    }
    return cluster;
  }

  private void restartControllers(ClusterFile cluster, List<String> ids) throws IOException {
    processes.killProcesses(ids);
    JavaOptions options =
        JsonFiles.read(directory.resolve(JavaOptions.FILE_NAME), JavaOptions.class);
    List<String> prefix = ControllerAffinity.createCommandPrefix(cluster.emulators().size());
    List<ControllerEntry> entries = new ArrayList<>();
    for (ControllerEntry entry : cluster.controllers()) {
      List<String> command = new ArrayList<>(prefix);
      command.addAll(
          JavaOptions.createCommand(
              options.controller(),
              LocalController.class.getName(),
              List.of(directory.toString(), entry.id())));
      entries.add(
          ids.contains(entry.id())
              ? entry.withPid(processes.startProcess(entry.id(), command))
              : entry);
    }
    cluster.withControllers(entries).write(directory);
  }

  private Path getDataDirectory(String id) throws IOException {
    return ConfigFile.read(LocalController.getConfigFile(directory, id)).dataDirectory();
  }

  private static List<Path> listTree(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.toList();
    }
  }
}
