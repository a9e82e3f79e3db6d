package org.netquorum.reservation;

import java.util.function.Supplier;
import org.netquorum.model.LinkState;
import org.netquorum.model.LinkStateTable;
import org.netquorum.model.PortGates;

/** The view in which a link that a gate blocks, unless it is down, has {@code blockedState}. */
public record GatedLinkStates(
    LinkStateTable view, Supplier<PortGates> gates, LinkState blockedState)
    implements LinkStateTable {
  /** A path across such a link is broken. */
  public static LinkStateTable forExistingPaths(LinkStateTable view, Supplier<PortGates> gates) {
    return new GatedLinkStates(view, gates, LinkState.DOWN);
  }

  /** Such a link works as soon as its ingress answers, so it justifies no refusal. */
  public static LinkStateTable forSearches(LinkStateTable view, Supplier<PortGates> gates) {
    return new GatedLinkStates(view, gates, LinkState.UNREACHABLE);
  }

  @Override
  public LinkState getState(int directedLink) {
    return applyGate(directedLink, view.getState(directedLink));
  }

  @Override
  public LinkState getReportedState(int directedLink) {
    return applyGate(directedLink, view.getReportedState(directedLink));
  }

  @Override
  public LinkStateTable withAgesAt(long arrivalNanos) {
    LinkStateTable requestView = view.withAgesAt(arrivalNanos);
    return requestView.equals(view) ? this : new GatedLinkStates(requestView, gates, blockedState);
  }

  private LinkState applyGate(int directedLink, LinkState state) {
    return state != LinkState.DOWN && gates.get().blocksLink(directedLink) ? blockedState : state;
  }

  @Override
  public boolean isDamped(int directedLink) {
    return view.isDamped(directedLink);
  }

  @Override
  public boolean isMiscabled(int directedLink) {
    return view.isMiscabled(directedLink);
  }

  @Override
  public boolean isVerifiedOneWay(int directedLink) {
    return view.isVerifiedOneWay(directedLink);
  }

  @Override
  public int getVerifiedMtuBytes(int directedLink) {
    return view.getVerifiedMtuBytes(directedLink);
  }

  @Override
  public long getChangeCount() {
    return view.getChangeCount() + gates.get().getChangeCount();
  }

  @Override
  public long getFailureCount() {
    return view.getFailureCount();
  }

  @Override
  public int getFailedLink(long failureNumber) {
    return view.getFailedLink(failureNumber);
  }

  @Override
  public boolean isCurrent() {
    return view.isCurrent();
  }
}
