package org.netquorum.reservation.state;

import java.util.Collection;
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
        .setPathCount(limit.pathCount())
        .setNumber(limit.number())
        .build();
  }

  public static TrafficLimit decodeLimit(StoredTrafficLimit stored) {
    return new TrafficLimit(
        stored.getLink(),
        stored.getLimitMbps(),
        stored.getBoundMbps(),
        stored.getPathCount(),
        stored.getNumber());
  }

  public static StoredLostTraffic encodeChange(Collection<TrafficLimit> changedLimits) {
    return StoredLostTraffic.newBuilder()
        .addAllLimits(changedLimits.stream().map(LostTrafficCodec::encodeLimit).toList())
        .build();
  }

  static LostTrafficPolicy applyChange(LostTrafficPolicy policy, StoredLostTraffic change) {
    return policy.withLimits(
        change.getLimitsList().stream().map(LostTrafficCodec::decodeLimit).toList());
  }
}
