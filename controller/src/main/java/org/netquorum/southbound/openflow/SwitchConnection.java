package org.netquorum.southbound.openflow;

import java.security.cert.X509Certificate;
import org.jspecify.annotations.Nullable;

/** One connection to a switch, used on the switch thread. No method calls the handler directly. */
public interface SwitchConnection {
  /** Buffers {@code message} until {@link #flush}. */
  void send(int xid, ControllerMessage message);

  void flush();

  /** Keeps the connection open when the process reaches its limit of connections. */
  default void exemptFromEviction() {}

  void close();

  /** Returns the host and port from which the switch connected. */
  String getRemoteAddress();

  /** Returns the certificate whose key the switch has proved to hold, or null without TLS. */
  default @Nullable X509Certificate getCertificate() {
    return null;
  }

  /** Receives the events of one connection. */
  interface Handler {
    void onMessage(int xid, SwitchMessage message);

    void onClosed();
  }
}
