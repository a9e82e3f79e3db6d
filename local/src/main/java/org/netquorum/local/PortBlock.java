package org.netquorum.local;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Free loopback ports outside the ephemeral range, so that no outgoing connection can take the port
 * of a stopped controller. Ports come from aligned blocks. A cluster that is starting holds the
 * first port of each of its blocks, and a block with any bound port is skipped, so concurrent
 * clusters never share one.
 */
final class PortBlock implements AutoCloseable {
  private static final int BLOCK_SIZE = 128;
  private static final int MIN_PORT = 10_240;

  private final List<ServerSocket> guards = new ArrayList<>();
  private final ArrayDeque<Integer> freePorts = new ArrayDeque<>();

  /**
   * {@code assignedPorts} are those of a restarting cluster, which look free until it binds them.
   */
  PortBlock(int portCount, List<Integer> assignedPorts) throws IOException {
    String[] range =
        Files.readAllLines(Path.of("/proc/sys/net/ipv4/ip_local_port_range"))
            .getFirst()
            .strip()
            .split("\\s+", -1);
    List<Integer> starts =
        IntStream.iterate(MIN_PORT, port -> port <= 0xffff, port -> port + BLOCK_SIZE)
            .boxed()
            .collect(Collectors.toCollection(ArrayList::new));
    for (int port : assignedPorts) {
      Integer start = port - port % BLOCK_SIZE;
      if (starts.remove(/* element */ start)) {
        guardBlock(start);
      }
    }
    Collections.shuffle(starts);
    // Blocks inside the ephemeral range come last; they matter only if that range covers all ports.
    starts.sort(
        Comparator.comparing(start ->
            start + BLOCK_SIZE > Integer.parseInt(range[0])
                && start <= Integer.parseInt(range[1])));
    for (Iterator<Integer> iterator = starts.iterator(); freePorts.size() < portCount; ) {
      if (!iterator.hasNext()) {
        close();
        throw new IOException("fewer than " + portCount + " loopback ports are free");
      }
      int start = iterator.next();
      if (guardBlock(start)) {
        IntStream.range(start + 1, start + BLOCK_SIZE).forEach(freePorts::add);
      }
    }
  }

  int takePort() {
    return freePorts.remove();
  }

  @Override
  public void close() throws IOException {
    for (ServerSocket guard : guards) {
      guard.close();
    }
  }

  /** Holds the first port of the block, and returns whether all its ports were free. */
  private boolean guardBlock(int start) throws IOException {
    try {
      guards.add(new ServerSocket(start, 1, InetAddress.getLoopbackAddress()));
      for (int port = start + 1; port < start + BLOCK_SIZE; port++) {
        new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
      }
      return true;
    } catch (BindException inUse) {
      return false;
    }
  }
}
