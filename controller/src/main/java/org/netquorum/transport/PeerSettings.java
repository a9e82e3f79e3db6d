package org.netquorum.transport;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.Member;
import org.netquorum.transport.wire.Hello;

/** What all connections of one controller share. */
record PeerSettings(
    String clusterId,
    int localId,
    @Nullable SslContext serverContext,
    @Nullable SslContext clientContext,
    LinkConditions conditions) {
  static final int PROTOCOL_VERSION = 1;

  Hello createHello(int receiverId) {
    return Hello.newBuilder()
        .setProtocolVersion(PROTOCOL_VERSION)
        .setClusterId(clusterId)
        .setSenderId(localId)
        .setReceiverId(receiverId)
        .build();
  }

  /** Throws unless the sender is another controller of this cluster that addresses this one. */
  void checkHello(Hello hello) throws IOException {
    if (hello.getProtocolVersion() != PROTOCOL_VERSION) {
      throw new IOException(
          "protocol_version is " + hello.getProtocolVersion() + ", expected " + PROTOCOL_VERSION);
    }
    if (!hello.getClusterId().equals(clusterId)) {
      throw new IOException(
          "cluster_id is \"%s\", expected \"%s\""
              .formatted(hello.getClusterId().replaceAll("\\p{Cntrl}", "?"), clusterId));
    }
    if (hello.getReceiverId() != localId) {
      throw new IOException("receiver_id is " + hello.getReceiverId() + ", expected " + localId);
    }
    int senderId = hello.getSenderId();
    if (senderId < 1 || senderId > Member.MAX_ID || senderId == localId) {
      throw new IOException("sender_id " + senderId + " is not the id of another controller");
    }
  }
}
