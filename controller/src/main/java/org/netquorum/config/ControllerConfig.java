package org.netquorum.config;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.model.HandoffTable;
import org.netquorum.model.Member;
import org.netquorum.model.MeterBurst;

/**
 * The settings of one controller process.
 *
 * @param membershipFile the membership record, which a restore of the data directory must not
 *     affect
 * @param members the members to contact until the log provides the current ones
 * @param bindAddress the address of all three listeners
 * @param credentials null if TLS and tokens are off
 * @param toleratedRollbacks the rolled-back disks that a restart tolerates; null for any minority
 * @param writeBudgetMillis the write latency that the quorum policy must not exceed
 * @param revokedIds the controllers in the {@link RevocationFile}
 */
public record ControllerConfig(
    String clusterId,
    int id,
    Path dataDirectory,
    Path membershipFile,
    List<Member> members,
    String bindAddress,
    @Nullable Credentials credentials,
    @Nullable Integer toleratedRollbacks,
    int writeBudgetMillis,
    MeterBurst meterBurst,
    FlowCacheLag flowCacheLag,
    HandoffTable handoffTable,
    Set<Integer> revokedIds) {
  /**
   * PEM files for mutual TLS, and the file of API tokens.
   *
   * @param authorityCertificate the issuer of controller certificates
   * @param switchAuthorityCertificate the issuer of switch certificates
   */
  public record Credentials(
      Path authorityCertificate,
      Path certificate,
      Path privateKey,
      Path tokens,
      Path switchAuthorityCertificate) {}

  public Member getLocalMember() {
    return members.stream().filter(member -> member.id() == id).findFirst().orElseThrow();
  }

  /** Throws {@link IllegalArgumentException} if this controller itself is revoked. */
  public void requireNotRevoked() {
    if (revokedIds.contains(id)) {
      throw new IllegalArgumentException(
          "%s is revoked in %s, and cannot be a member again; create a new controller with \"init --add\""
              .formatted(Member.formatId(id), RevocationFile.NAME));
    }
  }

  /** Returns the URL of a member's API; all members use TLS if this one does. */
  public String getApiUrl(Member member) {
    String host = member.host().contains(":") ? "[" + member.host() + "]" : member.host();
    return (credentials == null ? "http://" : "https://") + host + ":" + member.apiPort();
  }
}
