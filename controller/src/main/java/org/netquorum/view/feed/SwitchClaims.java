package org.netquorum.view.feed;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.netquorum.view.peer.ViewClock;

/**
 * The feeds from which a controller may recently have served each switch. There can be several,
 * since an owner that does not learn of its successor keeps reporting.
 */
public final class SwitchClaims {
  /**
   * An excluded switch stays fresh for one age bound, a load request that starts then takes at most
   * another, and its sample can be newer than another owner's for a third.
   */
  private static final long RETENTION_TICKS = 3 * ViewClock.MAX_AGE_TICKS;

  private static final class Claim {
    final Feed feed;
    long expiryTick;

    Claim(Feed feed, long expiryTick) {
      this.feed = feed;
      this.expiryTick = expiryTick;
    }
  }

  private final ViewClock clock;
  private final Int2ObjectOpenHashMap<List<Claim>> claimsBySwitch = new Int2ObjectOpenHashMap<>();

  SwitchClaims(ViewClock clock) {
    this.clock = clock;
  }

  void recordReport(Feed feed, Report report) {
    long expiryTick = report.excluded ? clock.getTick() + RETENTION_TICKS : Long.MAX_VALUE;
    List<Claim> claims =
        claimsBySwitch.computeIfAbsent(report.switchIndex, _ -> new ArrayList<>(1));
    for (int index = 0; index < claims.size(); index++) {
      if (claims.get(index).feed.equals(feed)) {
        claims.get(index).expiryTick = expiryTick;
        return;
      }
    }
    claims.removeIf(claim -> claim.feed.slot == 0 || claim.expiryTick < clock.getTick());
    claims.add(new Claim(feed, expiryTick));
  }

  public boolean hasClaim(int switchIndex, Predicate<Feed> filter) {
    for (Claim claim : claimsBySwitch.getOrDefault(switchIndex, List.of())) {
      if (claim.expiryTick >= clock.getTick() && filter.test(claim.feed)) {
        return true;
      }
    }
    return false;
  }
}
