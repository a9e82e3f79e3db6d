package org.netquorum.consensus.configuration;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.netquorum.consensus.wire.ConfigurationRecord;
import org.netquorum.consensus.wire.LogPosition;
import org.netquorum.consensus.wire.MemberSecret;

/**
 * The secrets that a leader appends after a controller has left. That controller learns one only if
 * it is added again, which tells its claim of a newer membership from a forgery.
 */
public final class MemberSecrets {
  /**
   * A controller whose secret is older than these accepts only the members in its own
   * configuration.
   */
  private static final int MAX_SECRET_COUNT = 256;

  private MemberSecrets() {}

  /** A cluster without a log secret needs one for the controllers that never held its log. */
  public static boolean isSecretDue(ConfigurationRecord stored) {
    return stored.getSecretsExposed()
        || (stored.getLogSecret().isEmpty() && stored.getMemberSecretsCount() == 0);
  }

  /** Returns the configuration for the entry at {@code position}. */
  public static ConfigurationRecord.Builder addSecret(
      ConfigurationRecord stored, LogPosition position, RandomGenerator secureRandom) {
    String value = new UUID(secureRandom.nextLong(), secureRandom.nextLong()).toString();
    ConfigurationRecord.Builder next =
        stored.toBuilder()
            .clearSecretsExposed()
            .addMemberSecrets(MemberSecret.newBuilder().setPosition(position).setValue(value));
    return next.getMemberSecretsCount() > MAX_SECRET_COUNT ? next.removeMemberSecrets(0) : next;
  }

  /** Returns the default instance if there is none. */
  static MemberSecret getNewestSecret(ConfigurationRecord stored) {
    int count = stored.getMemberSecretsCount();
    return count == 0 ? MemberSecret.getDefaultInstance() : stored.getMemberSecrets(count - 1);
  }

  /** Returns the proof of the secret at {@code position}, or 0 if {@code stored} lacks it. */
  public static long findProof(ConfigurationRecord stored, LogPosition position, int senderId) {
    for (MemberSecret secret : stored.getMemberSecretsList().reversed()) {
      if (secret.getPosition().equals(position)) {
        return computeProof(secret.getValue(), senderId);
      }
    }
    return 0;
  }

  /**
   * Returns the value with which {@code senderId} proves that it knows {@code secret}, or 0 if that
   * is empty. TLS authenticates the id, so no other controller can replay the value.
   */
  static long computeProof(String secret, int senderId) {
    return secret.isEmpty()
        ? 0
        : Hashing.hmacSha256(secret.getBytes(StandardCharsets.UTF_8)).hashInt(senderId).asLong();
  }
}
