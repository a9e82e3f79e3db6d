package org.netquorum.consensus.simulation;

import java.util.ArrayDeque;
import org.netquorum.model.EventQueue;

/** A link that transmits one message at a time, at a fixed rate. */
final class SlowLink {
  private record Message(int senderId, int receiverId, long startNanos) {}

  private final EventQueue events;
  private final double nanosPerByte;
  private final ArrayDeque<Message> messages = new ArrayDeque<>();
  private long idleNanos;
  private long maxDelayNanos;

  SlowLink(EventQueue events, double rateMbps) {
    this.events = events;
    nanosPerByte = 8000 / rateMbps;
  }

  void addMessage(int senderId, int receiverId, int byteCount, Runnable onTransmitted) {
    long startNanos = Math.max(idleNanos, events.getNanos());
    messages.add(new Message(senderId, receiverId, startNanos));
    idleNanos = startNanos + (long) (byteCount * nanosPerByte);
    maxDelayNanos = Math.max(maxDelayNanos, idleNanos - events.getNanos());
    events.schedule(
        idleNanos - events.getNanos(),
        () -> {
          messages.remove();
          onTransmitted.run();
        });
  }

  /** Returns the progress of the current message if it has these endpoints, or else 0. */
  int getTransmittedBytes(int senderId, int receiverId) {
    Message message = messages.peek();
    return message != null && message.senderId() == senderId && message.receiverId() == receiverId
        ? (int) ((events.getNanos() - message.startNanos()) / nanosPerByte)
        : 0;
  }

  /** Returns the longest time that a message has needed since the previous call. */
  long pollMaxDelayMillis() {
    long delayMillis = maxDelayNanos / EventQueue.MILLISECOND;
    maxDelayNanos = 0;
    return delayMillis;
  }
}
