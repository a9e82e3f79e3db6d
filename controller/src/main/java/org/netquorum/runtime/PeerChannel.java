package org.netquorum.runtime;

import java.io.IOException;

/**
 * One protocol's messages between controllers, bound to the thread that runs that protocol.
 *
 * <p>Messages to one peer arrive in order and at most once, but any may be lost when a connection
 * closes or its bounded send queue is full. Messages sent in one batch of events share one flush.
 */
public interface PeerChannel {
  int MAX_MESSAGE_BYTES = 16 << 20;

  /** Sends {@code message}, which must not be modified afterwards, to another controller. */
  void send(int controllerId, byte[] message);

  void setReceiver(Receiver receiver);

  /**
   * Returns how much of its next message the connection with {@code controllerId} has received; 0
   * between messages, and on a transport whose messages arrive at once.
   */
  default int getIncompleteMessageBytes(int controllerId) {
    return 0;
  }

  /** Handles messages on the channel's thread. */
  interface Receiver {
    /** Throws {@link IOException} for a malformed message, which closes the connection. */
    void receive(int senderId, byte[] message) throws IOException;
  }
}
