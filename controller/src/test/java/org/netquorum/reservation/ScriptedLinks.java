package org.netquorum.reservation;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.netquorum.model.LinkState;
import org.netquorum.model.LinkStateTable;
import org.netquorum.model.PeerHealth;

/** Link states that a test sets, and a failure detector that suspects the controllers it names. */
final class ScriptedLinks implements LinkStateTable, PeerHealth {
  private final Map<Integer, LinkState> linkStates = new HashMap<>();
  private final Set<Integer> suspectedIds = new HashSet<>();
  private long changeCount;
  private boolean late;
  boolean current = true;

  /** Runs at each lookup, so that a test can give searches a cost. */
  Runnable lookupListener = () -> {};

  /** While {@code late}, every link is stale and keeps its reported state. */
  void setLate(boolean late) {
    this.late = late;
    changeCount++;
  }

  void suspectController(int controllerId) {
    suspectedIds.add(controllerId);
  }

  void setLinkState(int linkIndex, LinkState state) {
    linkStates.put(linkIndex, state);
    changeCount++;
  }

  @Override
  public LinkState getState(int directedLink) {
    return late ? LinkState.STALE : getReportedState(directedLink);
  }

  @Override
  public LinkState getReportedState(int directedLink) {
    lookupListener.run();
    return linkStates.getOrDefault(directedLink / 2, LinkState.UP);
  }

  @Override
  public long getChangeCount() {
    return changeCount;
  }

  @Override
  public boolean isCurrent() {
    return current;
  }

  @Override
  public boolean isAlive(int controllerId) {
    return !suspectedIds.contains(controllerId);
  }

  @Override
  public long getRoundTripNanos(int controllerId) {
    return 0;
  }
}
