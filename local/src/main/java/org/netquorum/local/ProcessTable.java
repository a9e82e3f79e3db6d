package org.netquorum.local;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.netquorum.config.JsonFiles;

/**
 * The processes of a local cluster, by controller or emulator id. Each is recorded with its start
 * time, so that a reused pid is never signaled.
 */
final class ProcessTable {
  private static final long EXIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final int LOG_TAIL_LINE_COUNT = 5;

  private final Path processDirectory;
  private final Path logDirectory;

  /** {@code start} is the boot id and the start time in clock ticks since that boot. */
  record ProcessRecord(long pid, String start) {
    boolean isRunning() {
      return !start.isEmpty() && start.equals(readStart(pid));
    }
  }

  ProcessTable(Path directory) {
    processDirectory = directory.resolve("processes");
    logDirectory = directory.resolve("logs");
  }

  /**
   * Starts a process that outlives this one, and returns its pid. It gets a session of its own,
   * which Linux schedules as one group (journal/one-machine-throughput.md).
   */
  long startProcess(String id, List<String> command) throws IOException {
    Files.createDirectories(processDirectory);
    Files.createDirectories(logDirectory);
    ProcessBuilder builder =
        new ProcessBuilder(Stream.concat(Stream.of("setsid"), command.stream()).toList())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile(id).toFile()));
    // Each glibc arena retains the native memory that the JIT compiler has freed.
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
    Process process = builder.start();
    try {
      JsonFiles.write(
          new ProcessRecord(process.pid(), readStart(process.pid())), processDirectory.resolve(id));
    } catch (IOException failure) {
      process.destroyForcibly();
      throw failure;
    }
    return process.pid();
  }

  List<String> listRunningIds() throws IOException {
    List<String> ids = new ArrayList<>();
    for (String id : Objects.requireNonNullElse(processDirectory.toFile().list(), new String[0])) {
      if (isRunning(id)) {
        ids.add(id);
      }
    }
    return ids;
  }

  boolean isRunning(String id) throws IOException {
    return !findRunning(List.of(id)).isEmpty();
  }

  /** Sends SIGKILL, and waits until the processes have released their files and ports. */
  void killProcesses(List<String> ids) throws IOException {
    List<ProcessRecord> records = findRunning(ids);
    records.forEach(
        record -> ProcessHandle.of(record.pid).ifPresent(ProcessHandle::destroyForcibly));
    long startNanos = System.nanoTime();
    for (ProcessRecord record : records) {
      while (record.isRunning()) {
        if (System.nanoTime() - startNanos > EXIT_TIMEOUT_NANOS) {
          throw new IOException("process " + record.pid + " is still running 60 s after SIGKILL");
        }
        LockSupport.parkNanos(2_000_000);
      }
    }
  }

  /** Sends a signal such as {@code "STOP"} to those of the processes that are running. */
  void signalProcesses(String signal, List<String> ids) throws IOException {
    List<String> pids = findRunning(ids).stream().map(record -> Long.toString(record.pid)).toList();
    List<String> command = new ArrayList<>(List.of("sh", "-c", "kill -s \"$0\" \"$@\"", signal));
    command.addAll(pids);
    if (!pids.isEmpty()
        && new ProcessBuilder(command).inheritIO().start().onExit().join().exitValue() != 0) {
      throw new IOException("cannot send SIG" + signal + " to " + ids);
    }
  }

  /** Returns a message that names the log of a process that has exited, with its last lines. */
  String describeExit(String id) throws IOException {
    List<String> lines =
        new String(Files.readAllBytes(getLogFile(id)), StandardCharsets.UTF_8)
            .lines()
            .filter(line -> !line.startsWith("\t"))
            .toList();
    return id
        + " exited; "
        + getLogFile(id)
        + " ends with: "
        + String.join(
            " | ", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size()));
  }

  private Path getLogFile(String id) {
    return logDirectory.resolve(id + ".log");
  }

  private List<ProcessRecord> findRunning(List<String> ids) throws IOException {
    List<ProcessRecord> records = new ArrayList<>();
    for (String id : ids) {
      Path file = processDirectory.resolve(id);
      if (Files.exists(file)) {
        records.add(JsonFiles.read(file, ProcessRecord.class));
      }
    }
    return records.stream().filter(ProcessRecord::isRunning).toList();
  }

  /**
   * Returns the start of the process, or "" if it does not exist or all its threads have exited.
   */
  private static String readStart(long pid) {
    try {
      String stat =
          Files.readString(Path.of("/proc/" + pid + "/stat"), StandardCharsets.ISO_8859_1);
      // After the command name: the state at 0, the thread count at 17, the start time at 19.
      String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
      boolean exited = fields[0].matches("[ZX]") && Integer.parseInt(fields[17]) <= 1;
      return exited
          ? ""
          : Files.readAllLines(Path.of("/proc/sys/kernel/random/boot_id")).getFirst()
              + "/"
              + fields[19];
    } catch (IOException noSuchProcess) {
      return "";
    }
  }
}
