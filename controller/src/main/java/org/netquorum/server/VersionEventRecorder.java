package org.netquorum.server;

import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.consensus.wire.VersionChange;
import org.netquorum.model.DecisionCause;
import org.netquorum.reservation.event.EventHistory;
import org.netquorum.reservation.event.EventKind;
import org.netquorum.reservation.event.FieldChanges;
import org.netquorum.reservation.event.OperatorEvent;
import org.netquorum.reservation.state.ReplicaState;
import org.netquorum.reservation.state.ReservationStateMachine;

/** Adds each finalized upgrade to the events, in log order like {@link TokenEventRecorder}. */
record VersionEventRecorder(ReservationStateMachine reservations)
    implements ReplicatedLog.Listener {
  @Override
  public void onVersionChanged(VersionChange change) {
    ReplicaState state = reservations.getState();
    EventHistory events = state.getEvents();
    events.startChange(
        Math.max(change.getTimeMillis(), state.getTimeMillis()),
        state.getLastSequence(),
        DecisionCause.REQUEST,
        EventHistory.NO_LINK,
        change.getControllerId(),
        change.getTokenId());
    var changes =
        new FieldChanges<>(change.getOldVersion(), change.getNewVersion())
            .compareField("cluster_version", version -> version);
    events.recordEvent(
        new OperatorEvent(
            EventKind.UPGRADE_FINALIZED, "", EventHistory.NO_LINK, changes.getDetails().build()));
  }
}
