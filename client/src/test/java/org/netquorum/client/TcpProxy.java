package org.netquorum.client;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Forwards each new connection to the current {@link #target}, as a load balancer does. */
final class TcpProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.ofLiteral("127.0.0.1"));
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  final URI url = URI.create("http://127.0.0.1:" + listener.getLocalPort());
  volatile URI target;

  /** The pause after each read of up to 1 KiB from the target. */
  volatile long replyDelayMillis;

  TcpProxy(URI target) throws IOException {
    this.target = target;
    Thread.startVirtualThread(this::acceptConnections);
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket client = listener.accept();
        Socket server = new Socket(target.getHost(), target.getPort());
        sockets.addAll(List.of(client, server));
        Thread.startVirtualThread(() -> copyBytes(client, server, 0));
        Thread.startVirtualThread(() -> copyBytes(server, client, replyDelayMillis));
      }
    } catch (IOException _) {
      // The proxy was closed.
    }
  }

  private static void copyBytes(Socket source, Socket destination, long delayMillis) {
    byte[] buffer = new byte[1024];
    try (destination) {
      for (int length; (length = source.getInputStream().read(buffer)) >= 0; ) {
        destination.getOutputStream().write(buffer, 0, length);
        Thread.sleep(delayMillis);
      }
    } catch (IOException | InterruptedException _) {
      // The connection was closed.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
