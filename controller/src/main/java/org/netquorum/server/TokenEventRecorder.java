package org.netquorum.server;

import org.jspecify.annotations.Nullable;
import org.netquorum.model.DecisionCause;
import org.netquorum.reservation.event.EventHistory;
import org.netquorum.reservation.event.EventKind;
import org.netquorum.reservation.event.FieldChanges;
import org.netquorum.reservation.event.OperatorEvent;
import org.netquorum.reservation.state.ReplicaState;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.token.TokenStateMachine;
import org.netquorum.token.TokenTable;
import org.netquorum.token.wire.TokenCommand;
import org.netquorum.token.wire.TokenRecord;

/**
 * Adds the changes of tokens to the events of the reservation class. All replicas get the same,
 * since both classes are applied in the order of one log and have their snapshots at one index.
 */
record TokenEventRecorder(ReservationStateMachine reservations)
    implements TokenStateMachine.ChangeListener {
  @Override
  public void onCommandApplied(TokenCommand command, TokenTable before, TokenTable after) {
    ReplicaState state = reservations.getState();
    long timeMillis = command.getTimeMillis();
    state
        .getEvents()
        .startChange(
            timeMillis == 0 ? 0 : state.computeNextTimeMillis(timeMillis),
            state.getLastSequence(),
            command.getCallerTokenId() == 0 ? DecisionCause.MAINTENANCE : DecisionCause.REQUEST,
            EventHistory.NO_LINK,
            command.getControllerId(),
            command.getCallerTokenId());
    for (TokenRecord token : before.getState().getTokensList()) {
      if (after.findToken(token.getSha256()) == null) {
        recordEvent(EventKind.TOKEN_REVOKED, token, token, null);
      }
    }
    for (TokenRecord token : after.getState().getTokensList()) {
      if (before.findToken(token.getSha256()) == null) {
        recordEvent(EventKind.TOKEN_CREATED, token, null, token);
      }
    }
  }

  private void recordEvent(
      EventKind kind,
      TokenRecord token,
      @Nullable TokenRecord before,
      @Nullable TokenRecord after) {
    var changes =
        new FieldChanges<>(before, after)
            .compareField("role", value -> TokenTable.getRole(value).getName())
            .compareField("tenant", TokenRecord::getTenant)
            .compareField(
                "highest_priority",
                value -> value.hasHighestPriority() ? value.getHighestPriority() : null);
    reservations
        .getState()
        .getEvents()
        .recordEvent(
            new OperatorEvent(
                kind,
                token.getName(),
                EventHistory.NO_LINK,
                changes.getDetails().setTokenId(TokenTable.getTokenId(token)).build()));
  }
}
