package org.netquorum.simulation.checker;

import com.google.protobuf.Message;
import java.util.List;
import org.netquorum.api.Reason;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.ResizeRequest;
import org.netquorum.simulation.ClientCall;

/** The sequential attempts of one reserve, resize or release, which share a {@code request_id}. */
record WriteOperation(List<ClientCall<?, ?>> attempts) {
  Message getRequest() {
    return attempts.getFirst().getRequest();
  }

  ClientCall<?, ?> getLastAttempt() {
    return attempts.getLast();
  }

  /** Returns the first attempt that may have taken effect, or else the last one. */
  ClientCall<?, ?> getFirstEffectiveAttempt() {
    return attempts.stream()
        .filter(attempt -> attempt.getReason() == Reason.OUTCOME_UNKNOWN)
        .findFirst()
        .orElse(getLastAttempt());
  }

  long getStartTimestamp() {
    return getFirstEffectiveAttempt().getStartTimestamp();
  }

  /** Returns {@code Long.MAX_VALUE} while the outcome is unknown. */
  long getEndTimestamp() {
    return isOutcomeUnknown() ? Long.MAX_VALUE : getLastAttempt().getEndTimestamp();
  }

  long getAbandonmentTimestamp() {
    return attempts.stream().mapToLong(ClientCall::getEndTimestamp).max().orElseThrow();
  }

  boolean isOutcomeUnknown() {
    return getLastAttempt().isRetryable()
        && getFirstEffectiveAttempt().getReason() == Reason.OUTCOME_UNKNOWN;
  }

  /** A retry gets {@code NOT_FOUND} if its reservation was released after it took effect. */
  boolean hasTakenEffect() {
    return getLastAttempt().isSuccessful()
        || getLastAttempt().getErrorMessage().contains("has since been released");
  }

  boolean mayHaveTakenEffect() {
    return hasTakenEffect() || isOutcomeUnknown();
  }

  long getExpectedRevision() {
    return switch (getRequest()) {
      case ResizeRequest resize -> resize.getExpectedRevision();
      case ReleaseRequest release -> release.getExpectedRevision();
      default -> 0;
    };
  }
}
