package org.netquorum.consensus.reconfiguration;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Reason;
import org.netquorum.consensus.configuration.AdminCall;
import org.netquorum.consensus.configuration.Configuration;
import org.netquorum.consensus.replica.PeerRegistry;
import org.netquorum.consensus.replica.Replica;
import org.netquorum.consensus.wire.Announcement;
import org.netquorum.consensus.wire.EntryPayload;
import org.netquorum.model.Member;
import org.netquorum.model.VersionRange;

/** The leader's decision to raise the cluster version. No membership change may be active. */
public record UpgradeFinalizer(
    Replica replica,
    PeerRegistry peers,
    OperatorWrites operatorWrites,
    Consumer<EntryPayload.Builder> appender) {
  /** A request for the present version also gets an entry, which makes its answer linearizable. */
  public void decideCall(AdminCall call) {
    Configuration newest = replica.configurations().getNewest();
    int oldVersion = newest.getClusterVersion();
    int requestedVersion = call.request().getFinalizedVersion();
    int newVersion = requestedVersion == 0 ? findHighestVersion(newest) : requestedVersion;
    if (newVersion < oldVersion) {
      call.fail(
          Reason.INVALID_ARGUMENT,
          "version %d is below the cluster version %d, which never decreases"
              .formatted(newVersion, oldVersion));
      return;
    }
    List<String> obstacles =
        newest.voterIds().stream()
            .map(id -> describeObstacle(id, newVersion))
            .filter(Objects::nonNull)
            .toList();
    if (newVersion > oldVersion && !obstacles.isEmpty()) {
      call.fail(
          Reason.INVALID_ARGUMENT,
          "version %d needs the support of every member, but %s; upgrade, start or remove those"
              .formatted(newVersion, String.join(", ", obstacles)));
      return;
    }
    long index = replica.log().getLastIndex() + 1;
    EntryPayload.Builder entry =
        EntryPayload.newBuilder()
            .setConfiguration(
                operatorWrites
                    .recordWrite(newest, call.request(), index)
                    .setClusterVersion(newVersion));
    if (newVersion > oldVersion) {
      entry
          .getVersionChangeBuilder()
          .setOldVersion(oldVersion)
          .setNewVersion(newVersion)
          .setControllerId(replica.getLocalId())
          .setTimeMillis(replica.options().wallClock().millis())
          .setTokenId(call.request().getTokenId());
    }
    replica.storedVersion().requireVersion(newVersion, replica.log().getCurrentTerm());
    appender.accept(entry);
    call.complete(index);
  }

  private int findHighestVersion(Configuration newest) {
    return newest.voterIds().stream()
        .map(this::findSupportedVersions)
        .filter(Objects::nonNull)
        .mapToInt(VersionRange::max)
        .reduce(newest.getClusterVersion(), Math::max);
  }

  private @Nullable String describeObstacle(int id, int version) {
    VersionRange supported = findSupportedVersions(id);
    if (supported == null) {
      return Member.formatId(id) + " does not answer";
    }
    return supported.contains(version) ? null : Member.formatId(id) + " supports " + supported;
  }

  /** Returns null unless the member's process runs, since its next one may have any release. */
  private @Nullable VersionRange findSupportedVersions(int id) {
    if (id == replica.getLocalId()) {
      return replica.options().supportedVersions();
    }
    Announcement announcement = peers.getAnnouncement(id);
    return peers.isAgreeing(id) && replica.health().isAlive(id) && announcement.getMaxVersion() != 0
        ? VersionRange.decodeRange(announcement.getMinVersion(), announcement.getMaxVersion())
        : null;
  }
}
