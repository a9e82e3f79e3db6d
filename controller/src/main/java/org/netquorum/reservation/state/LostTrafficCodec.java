package org.netquorum.reservation.state;

import java.util.Collection;
import java.util.List;
import org.netquorum.model.LostTrafficPolicy;
import org.netquorum.model.TrafficLimit;
import org.netquorum.reservation.wire.StoredLostTraffic;
import org.netquorum.reservation.wire.StoredTrafficLimit;

/** Converts a {@link LostTrafficPolicy} and its changes to and from their stored form. */
public final class LostTrafficCodec {
  private LostTrafficCodec() {}

  public static StoredTrafficLimit encodeLimit(TrafficLimit limit) {
    return StoredTrafficLimit.newBuilder()
        .setLink(limit.link())
        .setLimitMbps(limit.limitMbps())
        .setBoundMbps(limit.boundMbps())
        .setNumber(limit.number())
        .build();
  }

  public static TrafficLimit decodeLimit(StoredTrafficLimit stored) {
    return new TrafficLimit(
        stored.getLink(), stored.getLimitMbps(), stored.getBoundMbps(), stored.getNumber());
  }

  public static StoredLostTraffic encodeChange(
      Collection<TrafficLimit> changedLimits, boolean endsRetention) {
    return StoredLostTraffic.newBuilder()
        .addAllLimits(changedLimits.stream().map(LostTrafficCodec::encodeLimit).toList())
        .setEndsRetention(endsRetention)
        .build();
  }

  /** Returns the change from {@link LostTrafficPolicy#AFTER_BREAK} to {@code policy}. */
  static StoredLostTraffic encodePolicy(LostTrafficPolicy policy) {
    return encodeChange(policy.listLimits(), !policy.retainsRules()).toBuilder()
        .addAllRetainedLinks(policy.streamRetainedLinks().boxed().toList())
        .build();
  }

  static LostTrafficPolicy applyChange(LostTrafficPolicy policy, StoredLostTraffic change) {
    List<TrafficLimit> limits =
        change.getLimitsList().stream().map(LostTrafficCodec::decodeLimit).toList();
    LostTrafficPolicy changed =
        policy.withLimits(limits).withRetainedLinks(change.getRetainedLinksList());
    return change.getEndsRetention() ? changed.withoutRetention() : changed;
  }
}
