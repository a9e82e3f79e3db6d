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
  private volatile boolean isReleaseOutdated;

  PeerVersions(VersionRange supportedVersions) {
    this.supportedVersions = supportedVersions;
  }

  void setClusterVersion(IntSupplier supplier) {
    clusterVersion = supplier;
  }

  @Nullable VersionRange findRange(int peerId) {
    return rangesById.get(peerId);
  }

  boolean isReleaseOutdated() {
    return isReleaseOutdated;
  }

  Hello.Builder addVersions(Hello.Builder hello) {
    return hello
        .setMinVersion(supportedVersions.min())
        .setMaxVersion(supportedVersions.max())
        .setClusterVersion(clusterVersion.getAsInt());
  }

  /**
   * Records the sender's range, and throws if either release is known not to support the cluster
   * version. An applied version is only a lower bound, as after a reboot, so it never shows that a
   * range starts too high. Consensus detects that.
   */
  void checkHello(Hello hello) throws IOException {
    VersionRange peerVersions =
        VersionRange.decodeRange(hello.getMinVersion(), hello.getMaxVersion());
    rangesById.put(hello.getSenderId(), peerVersions);
    String peerName = Member.formatId(hello.getSenderId());
    String localName = Member.formatId(hello.getReceiverId());
    int version = Math.max(clusterVersion.getAsInt(), hello.getClusterVersion());
    if (version > supportedVersions.max()) {
      isReleaseOutdated = true; // Permanent, since the cluster version never decreases.
    }
    if (version > peerVersions.max()) {
      throw new IOException(peerVersions.describeExclusion(peerName, version));
    }
    if (version > supportedVersions.max()) {
      throw new IOException(supportedVersions.describeExclusion(localName, version));
    }
    if (peerVersions.min() > supportedVersions.max()
        || supportedVersions.min() > peerVersions.max()) {
      throw new IOException(
          "the release of %s supports %s, and that of %s %s; both must support the cluster version"
              .formatted(peerName, peerVersions, localName, supportedVersions));
    }
  }
}
