package org.netquorum.southbound.openflow;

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

  /** Receives the events of one connection. */
  interface Handler {
    void onMessage(int xid, SwitchMessage message);

    void onClosed();
  }
}
