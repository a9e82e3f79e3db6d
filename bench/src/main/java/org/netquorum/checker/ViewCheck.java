package org.netquorum.checker;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.netquorum.api.LinkStatus;
import org.netquorum.history.History;
import org.netquorum.history.wire.Entry;
import org.netquorum.history.wire.ViewRead;

/** P4: ages are at most 500 ms and truthful, and a session never goes backwards. */
final class ViewCheck {
  private static final double MAX_AGE_MILLIS = 500;

  /** Exceeds a read lease, with which a minority can still verify its inventory and owners. */
  private static final long LEASE_MILLIS = 1000;

  private record SessionLink(String session, int link) {}

  /** Lower bounds on the versions of a link's two ends that a session has seen. */
  private record PortVersions(int source, int target) {
    boolean isDominatedBy(PortVersions other) {
      return !equals(other) && other.source <= source && other.target <= target;
    }
  }

  private final History history;
  private final Outages outages;
  private final Isolations isolations;
  private final Finding bounds = new Finding("P4 age at most 500 ms", "topology and load replies");
  private final Finding labels = new Finding("P4 truthful ages", "states of links that changed");
  private final Finding sessions =
      new Finding("P4 monotonic sessions", "repeated reads of links that changed");
  private final Finding minorities =
      new Finding("P4 ages on a minority side", "topology and load replies of a minority side");
  private final Map<SessionLink, List<PortVersions>> explanations = new HashMap<>();

  private ViewCheck(History history, Outages outages, Isolations isolations) {
    this.history = history;
    this.outages = outages;
    this.isolations = isolations;
  }

  static List<Finding> check(History history, Outages outages, Isolations isolations) {
    ViewCheck check = new ViewCheck(history, outages, isolations);
    history.getEntries(Entry.EventCase.VIEW_READ).forEach(check::checkRead);
    return List.of(check.bounds, check.labels, check.sessions, check.minorities);
  }

  private void checkRead(Entry entry) {
    ViewRead read = entry.getViewRead();
    bounds.addEvidence(1);
    if (!(read.getAgeMs() >= 0 && read.getAgeMs() <= MAX_AGE_MILLIS)) {
      bounds.addViolation("session %s: age_ms %.1f", read.getSession(), read.getAgeMs());
    }
    isolations
        .findStartMicros(read.getController(), entry)
        .ifPresent(startMicros -> checkMinorityRead(entry, startMicros));
    for (int index = 0; index < read.getLinksCount(); index++) {
      int link = read.getLinks(index);
      if (read.getStates(index) == LinkStatus.State.UNREACHABLE || !outages.hasChanges(link)) {
        continue;
      }
      boolean up = read.getStates(index) == LinkStatus.State.UP;
      labels.addEvidence(1);
      // The session's bounds and the age together must still leave an explanation.
      List<PortVersions> byAge = explainState(entry, link, up, List.of(new PortVersions(0, 0)));
      SessionLink key = new SessionLink(read.getSession(), link);
      List<PortVersions> previous = explanations.remove(key);
      List<PortVersions> bySession =
          previous == null ? byAge : explainState(entry, link, up, previous);
      sessions.addEvidence(previous == null ? 0 : 1);
      if (byAge.isEmpty()) {
        labels.addViolation(
            "%s, but it was not in that state within that age", formatRead(entry, index));
      } else if (bySession.isEmpty()) {
        sessions.addViolation(
            "%s, which is older than the session's previous reply", formatRead(entry, index));
      } else {
        explanations.put(key, bySession);
      }
    }
  }

  /** Only a majority can know the inventory, or that a switch has no newer owner who reaches it. */
  private void checkMinorityRead(Entry entry, long isolatedMicros) {
    ViewRead read = entry.getViewRead();
    long isolatedMillis = (entry.getStartUs() - isolatedMicros) / 1000;
    long minAgeMillis = isolatedMillis - LEASE_MILLIS;
    minorities.addEvidence(1);
    if (read.getInventoryAgeMs() < minAgeMillis) {
      minorities.addViolation(
          "%s stated inventory_age_ms %.1f after %d ms without a majority",
          read.getController(), read.getInventoryAgeMs(), isolatedMillis);
    }
    int index = read.getStatesList().indexOf(LinkStatus.State.UNREACHABLE);
    if (index >= 0 && read.getAgeMs() < minAgeMillis) {
      minorities.addViolation(
          "%s from %s, after %d ms without a majority",
          formatRead(entry, index), read.getController(), isolatedMillis);
    }
  }

  /**
   * Returns the lowest port versions, none before {@code previous}, that explain the reply. Each
   * end's report advances by itself. UP needs both ends up at the same time; DOWN needs one end
   * down.
   */
  private List<PortVersions> explainState(
      Entry entry, int link, boolean up, List<PortVersions> previous) {
    // The reply was sent after the request, so its sources confirmed their values after this time.
    long oldestMicros =
        entry.getStartUs() - (long) Math.ceil(entry.getViewRead().getAgeMs() * 1000);
    Set<PortVersions> candidates = new HashSet<>();
    for (PortVersions versions : previous) {
      int source = versions.source();
      int target = versions.target();
      int advancedSource =
          outages.findPortVersion(2 * link, up, source, oldestMicros, entry.getEndUs());
      int advancedTarget =
          outages.findPortVersion(2 * link + 1, up, target, oldestMicros, entry.getEndUs());
      if (up) {
        while (Math.max(advancedSource, advancedTarget) != Outages.NO_VERSION) {
          if (outages.isEarlierVersion(2 * link, advancedSource, advancedTarget)) {
            advancedSource =
                outages.findPortVersion(
                    2 * link, true, advancedSource + 1, oldestMicros, entry.getEndUs());
          } else if (outages.isEarlierVersion(2 * link + 1, advancedTarget, advancedSource)) {
            advancedTarget =
                outages.findPortVersion(
                    2 * link + 1, true, advancedTarget + 1, oldestMicros, entry.getEndUs());
          } else {
            break;
          }
        }
        candidates.add(new PortVersions(advancedSource, advancedTarget));
      } else {
        candidates.add(new PortVersions(advancedSource, target));
        candidates.add(new PortVersions(source, advancedTarget));
      }
    }
    return candidates.stream()
        .filter(versions -> Math.max(versions.source(), versions.target()) != Outages.NO_VERSION)
        .filter(versions -> candidates.stream().noneMatch(versions::isDominatedBy))
        .toList();
  }

  private String formatRead(Entry entry, int index) {
    ViewRead read = entry.getViewRead();
    return String.format(
        Locale.ROOT,
        "session %s at %d ms read %s as %s with age_ms %.1f",
        read.getSession(),
        (entry.getStartUs() - history.getStartMicros()) / 1000,
        history.getNetwork().formatDirection(2 * read.getLinks(index)),
        read.getStates(index),
        read.getAgeMs());
  }
}
