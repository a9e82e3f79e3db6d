package org.netquorum.transport;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.Member;
import org.netquorum.model.VersionRange;
import org.netquorum.transport.wire.Hello;

/** The cluster versions in the handshakes of one controller. Thread-safe. */
final class PeerVersions {
  private final VersionRange supportedVersions;
  private final Map<Integer, VersionRange> rangesById = new ConcurrentHashMap<>();
  private volatile IntSupplier clusterVersion = () -> 0;

  PeerVersions(VersionRange supportedVersions) {
    this.supportedVersions = supportedVersions;
  }

  void setClusterVersion(IntSupplier supplier) {
    clusterVersion = supplier;
  }

  @Nullable VersionRange findRange(int peerId) {
    return rangesById.get(peerId);
  }

  Hello.Builder addVersions(Hello.Builder hello) {
    return hello
        .setMinVersion(supportedVersions.min())
        .setMaxVersion(supportedVersions.max())
        .setClusterVersion(clusterVersion.getAsInt());
  }

  /**
   * Records the sender's range, and throws unless both releases support the cluster version. Either
   * side may have missed a finalization, so the higher version counts.
   */
  void checkHello(Hello hello) throws IOException {
    VersionRange peerVersions =
        VersionRange.decodeRange(hello.getMinVersion(), hello.getMaxVersion());
    rangesById.put(hello.getSenderId(), peerVersions);
    int version = Math.max(clusterVersion.getAsInt(), hello.getClusterVersion());
    if (version == 0) {
      // Neither side has state; the lowest common version is the only evidence.
      version = Math.max(supportedVersions.min(), peerVersions.min());
    }
    checkRange(hello.getSenderId(), peerVersions, version);
    checkRange(hello.getReceiverId(), supportedVersions, version);
  }

  private static void checkRange(int id, VersionRange range, int version) throws IOException {
    if (!range.contains(version)) {
      throw new IOException(range.describeExclusion(Member.formatId(id), version));
    }
  }
}
