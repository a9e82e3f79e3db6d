package org.netquorum.transport;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.model.Member;
import org.netquorum.transport.wire.Hello;
import org.netquorum.transport.wire.SenderConfig;

/** What all connections of one controller share. */
record PeerSettings(
    String clusterId,
    int localId,
    @Nullable SslContext serverContext,
    @Nullable SslContext clientContext,
    ConnectionInterceptor interceptor,
    PeerProcesses processes,
    HandshakeProblems problems,
    PeerVersions versions) {
  /** Releases 0.1.0 to 0.3.0 have 1 to 3. All later ones keep 4, and use {@link PeerVersions}. */
  static final int PROTOCOL_VERSION = 4;

  static IOException createAddressError(int actualId, int expectedId) {
    return new IOException(
        "%s answers at the peer address of %s"
            .formatted(Member.formatId(actualId), Member.formatId(expectedId)));
  }

  /** Returns the hello of this process, without a receiver. */
  Hello createHello(long incarnation, String bindAddress, Member member, FlowCacheLag lag) {
    return Hello.newBuilder()
        .setProtocolVersion(PROTOCOL_VERSION)
        .setClusterId(clusterId)
        .setSenderId(localId)
        .setIncarnation(incarnation)
        .setConfig(
            SenderConfig.newBuilder()
                .setBindAddress(bindAddress)
                .setRegion(member.region())
                .setHost(member.host())
                .setPeerPort(member.peerPort())
                .setApiPort(member.apiPort())
                .setOpenflowPort(member.openflowPort())
                .setFlowCacheLagMs(lag.millis()))
        .build();
  }

  /** Throws unless the sender is another controller of this cluster that addresses this one. */
  void checkHello(Hello hello) throws IOException {
    int senderId = hello.getSenderId();
    if (hello.getProtocolVersion() != PROTOCOL_VERSION) {
      throw new IOException(
          "protocol_version of %s is %d, expected %d; releases before 0.4.0 cannot run beside others, so stop them all to upgrade"
              .formatted(Member.formatId(senderId), hello.getProtocolVersion(), PROTOCOL_VERSION));
    }
    if (!hello.getClusterId().equals(clusterId)) {
      throw new IOException(
          "cluster_id of %s is \"%s\", expected \"%s\""
              .formatted(Member.formatId(senderId), hello.getClusterId(), clusterId));
    }
    if (hello.getReceiverId() != localId) {
      throw createAddressError(localId, hello.getReceiverId());
    }
    if (senderId < 1 || senderId > Member.MAX_ID || senderId == localId) {
      throw new IOException("sender_id " + senderId + " is not the id of another controller");
    }
    int lagMillis = hello.getConfig().getFlowCacheLagMs();
    if (lagMillis < 0 || lagMillis > FlowCacheLag.MAX_MILLIS) {
      throw new IOException(
          "flow_cache_lag_ms of %s is %d, expected 0 to %d"
              .formatted(Member.formatId(senderId), lagMillis, FlowCacheLag.MAX_MILLIS));
    }
  }
}
