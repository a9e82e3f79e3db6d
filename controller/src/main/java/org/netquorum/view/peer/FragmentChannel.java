package org.netquorum.view.peer;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.netquorum.runtime.PeerChannel;
import org.netquorum.view.wire.Fragment;
import org.netquorum.view.wire.ViewMessage;

/**
 * Carries view messages of any size, since feeds and load samples grow with the network. A large
 * message travels as acknowledged fragments, which keeps it within the transport's bounds on one
 * message and on its send queue. As on a {@link PeerChannel}, messages arrive whole, in order and
 * at most once, but any may be lost.
 */
public final class FragmentChannel {
  private static final int MAX_UNFRAGMENTED_BYTES = 1 << 20;
  private static final int FRAGMENT_BYTES = 64 << 10;
  private static final int WINDOW_BYTES = 4 << 20;

  /** A message is discarded if this many bytes already wait behind a transfer. */
  private static final int MAX_QUEUED_BYTES = 1 << 20;

  private static final long ACKNOWLEDGEMENT_TIMEOUT_TICKS = 2 * ViewClock.MAX_AGE_TICKS;

  /** A large message on its way to one peer, and the messages that follow it. */
  private static final class Transfer {
    final long messageId;
    final ByteString message;
    final Queue<ViewMessage> queuedMessages = new ArrayDeque<>();
    long queuedBytes;
    int sentBytes;
    long progressTick;

    Transfer(long messageId, ByteString message) {
      this.messageId = messageId;
      this.message = message;
    }
  }

  private record Prefix(long messageId, ByteString data, long receivedTick) {}

  private final PeerChannel channel;
  private final ViewClock clock;
  private final Map<Integer, Transfer> transfersByPeer = new HashMap<>();
  private final Map<Integer, Prefix> prefixesByPeer = new HashMap<>();
  private long nextMessageId;

  /** {@code firstMessageId} is random, so that two processes of a controller use different ids. */
  FragmentChannel(PeerChannel channel, ViewClock clock, long firstMessageId) {
    this.channel = channel;
    this.clock = clock;
    nextMessageId = firstMessageId;
  }

  void sendMessage(int peerId, ViewMessage message) {
    Transfer transfer = transfersByPeer.get(peerId);
    if (transfer != null) {
      if (transfer.queuedBytes + message.getSerializedSize() <= MAX_QUEUED_BYTES) {
        transfer.queuedBytes += message.getSerializedSize();
        transfer.queuedMessages.add(message);
      }
    } else if (message.getSerializedSize() <= MAX_UNFRAGMENTED_BYTES) {
      channel.send(peerId, message.toByteArray());
    } else {
      transfer = new Transfer(nextMessageId++, message.toByteString());
      transfersByPeer.put(peerId, transfer);
      sendFragments(peerId, transfer, /* acknowledgedBytes= */ 0);
    }
  }

  /** Returns the message that {@code bytes} completes, or null. */
  public @Nullable ViewMessage receiveMessage(int peerId, byte[] bytes) throws IOException {
    ViewMessage message = ViewMessage.parseFrom(bytes);
    if (message.hasFragmentAcknowledgement()) {
      Fragment acknowledgement = message.getFragmentAcknowledgement();
      Transfer transfer = transfersByPeer.get(peerId);
      if (transfer != null && transfer.messageId == acknowledgement.getMessageId()) {
        sendFragments(peerId, transfer, acknowledgement.getOffset());
      }
      return null;
    }
    Prefix prefix = prefixesByPeer.remove(peerId);
    return message.hasFragment() ? addFragment(peerId, prefix, message.getFragment()) : message;
  }

  /** Returns whether a large message is arriving from any peer. */
  boolean isReceivingFragments() {
    return prefixesByPeer.values().stream()
        .anyMatch(prefix -> clock.getTicksSince(prefix.receivedTick()) <= ViewClock.MAX_AGE_TICKS);
  }

  /** Discards the transfers whose fragments or peer were lost. */
  public void expireTransfers() {
    transfersByPeer
        .values()
        .removeIf(
            transfer -> clock.getTicksSince(transfer.progressTick) > ACKNOWLEDGEMENT_TIMEOUT_TICKS);
  }

  private void sendFragments(int peerId, Transfer transfer, int acknowledgedBytes) {
    transfer.progressTick = clock.getTick();
    int size = transfer.message.size();
    while (transfer.sentBytes < size && transfer.sentBytes - WINDOW_BYTES < acknowledgedBytes) {
      int end = Math.min(size, transfer.sentBytes + FRAGMENT_BYTES);
      Fragment.Builder fragment =
          Fragment.newBuilder()
              .setMessageId(transfer.messageId)
              .setOffset(transfer.sentBytes)
              .setData(transfer.message.substring(transfer.sentBytes, end))
              .setLast(end == size);
      channel.send(peerId, ViewMessage.newBuilder().setFragment(fragment).build().toByteArray());
      transfer.sentBytes = end;
    }
    if (transfer.sentBytes == size) {
      transfersByPeer.remove(peerId);
      transfer.queuedMessages.forEach(message -> sendMessage(peerId, message));
    }
  }

  private @Nullable ViewMessage addFragment(int peerId, @Nullable Prefix prefix, Fragment fragment)
      throws IOException {
    long messageId = fragment.getMessageId();
    ByteString data =
        prefix != null && prefix.messageId() == messageId ? prefix.data() : ByteString.EMPTY;
    if (fragment.getOffset() != data.size()) {
      return null;
    }
    data = data.concat(fragment.getData());
    if (fragment.getLast()) {
      return ViewMessage.parseFrom(data);
    }
    prefixesByPeer.put(peerId, new Prefix(messageId, data, clock.getTick()));
    channel.send(
        peerId,
        ViewMessage.newBuilder()
            .setFragmentAcknowledgement(
                Fragment.newBuilder().setMessageId(messageId).setOffset(data.size()))
            .build()
            .toByteArray());
    return null;
  }
}
