package org.netquorum.peers;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/** The child processes of one cluster; closing it, or the end of the JVM, kills them. */
final class Processes implements AutoCloseable {
  private final List<Process> processes = new CopyOnWriteArrayList<>();

  Processes() {
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  /** Returns distinct loopback ports that were free. */
  static int[] findFreePorts(int count) throws IOException {
    List<ServerSocket> sockets = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      sockets.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
    }
    int[] ports = sockets.stream().mapToInt(ServerSocket::getLocalPort).toArray();
    for (ServerSocket socket : sockets) {
      socket.close();
    }
    return ports;
  }

  void startProcess(Path logFile, List<String> command) throws IOException {
    processes.add(
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start());
  }

  /** Calls {@code attempt} until it returns without an exception, for at most two minutes. */
  <T> T waitUntilReady(Callable<T> attempt) throws Exception {
    long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(2);
    while (true) {
      try {
        return attempt.call();
      } catch (Exception failure) {
        if (System.nanoTime() > deadlineNanos || !processes.stream().allMatch(Process::isAlive)) {
          throw new IOException("the members did not start; see their logs", failure);
        }
        Thread.sleep(500);
      }
    }
  }

  @Override
  public void close() {
    processes.forEach(Process::destroyForcibly);
    processes.forEach(process -> process.onExit().join());
  }
}
