package org.netquorum.simulation;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import org.netquorum.consensus.wire.PeerMessage;
import org.netquorum.server.ControllerAssembly;

/** Classifies the messages between controllers, for the filters of scenarios. */
public final class PeerMessages {
  private PeerMessages() {}

  /** Returns whether {@code message} replicates log entries; a heartbeat does not. */
  public static boolean carriesEntries(int topic, byte[] message) {
    try {
      return topic == ControllerAssembly.CONSENSUS_TOPIC
          && PeerMessage.parseFrom(message).getAppend().getPayloadsCount() > 0;
    } catch (InvalidProtocolBufferException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
