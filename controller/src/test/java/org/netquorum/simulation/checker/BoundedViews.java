package org.netquorum.simulation.checker;

import org.netquorum.api.LinkStatus;
import org.netquorum.api.LoadView;
import org.netquorum.api.TopologyView;
import org.netquorum.consensus.simulation.InvariantViolation;
import org.netquorum.model.EventQueue;
import org.netquorum.simulation.ClientCall;
import org.netquorum.simulation.DataPlane;
import org.netquorum.simulation.DeploymentObserver;

/**
 * P4: a view is at most 500 ms old, each link had its reported state within that age, and a session
 * never goes backwards. All reads of the topology must form one session.
 */
public final class BoundedViews implements DeploymentObserver {
  private static final double MAX_AGE_MILLIS = 500;

  private final DataPlane dataPlane;
  private final NetworkHistory networkHistory;

  /** By link: the lowest version that explains all replies so far. */
  private final int[] sessionVersions;

  public BoundedViews(DataPlane dataPlane, NetworkHistory networkHistory) {
    this.dataPlane = dataPlane;
    this.networkHistory = networkHistory;
    sessionVersions = new int[dataPlane.getLinkCount()];
  }

  @Override
  public void onCallCompleted(ClientCall<?, ?> call) {
    if (call.getResponse() instanceof LoadView view) {
      checkAge(call, view.getAgeMs());
    } else if (call.getResponse() instanceof TopologyView view) {
      checkAge(call, view.getAgeMs());
      long oldestNanos =
          call.getEndNanos() - (long) Math.ceil(view.getAgeMs() * EventQueue.MILLISECOND);
      view.getLinksList().stream()
          .filter(link -> link.getState() != LinkStatus.State.UNREACHABLE)
          .forEach(link -> checkLink(call, link, oldestNanos));
    }
  }

  private void checkAge(ClientCall<?, ?> call, double ageMillis) {
    InvariantViolation.check(
        ageMillis >= 0 && ageMillis <= MAX_AGE_MILLIS,
        this,
        () -> "age_ms is " + ageMillis + " in " + call);
  }

  private void checkLink(ClientCall<?, ?> call, LinkStatus link, long oldestNanos) {
    int linkIndex = dataPlane.getDirection(link.getSource(), link.getSourcePort()) / 2;
    int oldestVersion = networkHistory.getVersion(linkIndex, oldestNanos);
    int version = Math.max(sessionVersions[linkIndex], oldestVersion);
    if ((version % 2 == 0) != (link.getState() == LinkStatus.State.UP)) {
      version++;
    }
    InvariantViolation.check(
        version <= networkHistory.getVersion(linkIndex, Long.MAX_VALUE),
        this,
        () ->
            "the state %s of link %d is older than %s: %s"
                .formatted(
                    link.getState(),
                    linkIndex,
                    sessionVersions[linkIndex] > oldestVersion ? "the session" : "age_ms",
                    call));
    sessionVersions[linkIndex] = version;
  }
}
