package org.netquorum.southbound.probe;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.PathOverhead;
import org.netquorum.model.ProbeResult;
import org.netquorum.model.ProbeResult.State;
import org.netquorum.southbound.probe.ProbeScheduler.Priority;

/**
 * Probes one end of a link, in rounds. A round sends short probes until one returns, and then those
 * that measure the MTU. Once that restricts no path, one probe of that size serves both purposes. A
 * carrier loss ends the round, so an earlier probe never verifies a new cable.
 *
 * <p>A switch that refuses its probe rules can neither return nor receive a probe. It sends
 * <em>announcements</em> instead, which verify the other end only.
 */
final class PortProber extends ProbeScheduler.Task {
  private static final long MILLISECOND_NANOS = 1_000_000;

  /** The time after each attempt of a stage. A return counts until the stage ends. */
  private static final List<Integer> TIMEOUTS_MILLIS = List.of(250, 250, 500, 1000, 1000);

  private static final int PERIOD_MILLIS = 50_000;
  private static final int MIN_PAUSE_MILLIS = 1000;

  /** This many consecutive ports of a switch have the same phase, so their probes share a write. */
  private static final int PORTS_PER_PHASE = 16;

  /**
   * A new owner checks a verified link after a delay in this range, when its takeover is complete.
   * A series of owners shares one delay, so with the period the check comes at most a minute after
   * the last probe.
   */
  private static final int MIN_INHERITED_DELAY_MILLIS = 1000;

  private static final int MAX_INHERITED_DELAY_MILLIS = 9000;

  /** An older result is checked at once, since a cable may have been moved unnoticed. */
  private static final long MAX_INHERITED_AGE_NANOS = 5000 * MILLISECOND_NANOS;

  /** From an owner change; after a longer takeover, the inherited result is too old. */
  static final long MAX_FIRST_PROBE_NANOS =
      MAX_INHERITED_AGE_NANOS + MAX_INHERITED_DELAY_MILLIS * MILLISECOND_NANOS;

  /** How long late switches delay the verdict on lost probes; the far one may also have failed. */
  private static final long OVERLOAD_TIMEOUT_NANOS = 5000 * MILLISECOND_NANOS;

  private static final int OVERLOAD_RETRY_MILLIS = 500;
  private static final int ANSWER_POLL_MILLIS = 100;

  private static final int FAULT_PERIOD_MILLIS = 2000;
  private static final int MIN_POLL_MILLIS = 20;
  private static final int MAX_POLL_MILLIS = 1000;

  /** A port is flapping if it loses its carrier twice within this time. */
  private static final long FLAP_INTERVAL_NANOS = 4000 * MILLISECOND_NANOS;

  /** The nonce of an announcement, which no round has. */
  private static final long ANNOUNCEMENT_NONCE = 0;

  private static final int UNPREPARED_POLL_MILLIS = 500;
  private static final long ANNOUNCEMENT_TIMEOUT_NANOS = 10_000 * MILLISECOND_NANOS;

  /** One round in this many tests the largest MTU, whose probe has six times the usual size. */
  private static final int LARGEST_MTU_PERIOD_ROUNDS = 4;

  /** Another port's lasting losses must not hide a lower MTU. */
  private static final int MAX_REPEATED_MEASUREMENT_COUNT = 3;

  private static final ProbeResult UNMEASURED = new ProbeResult(State.PENDING, 0);

  private enum Stage {
    /** No probe is outstanding; the next step starts a round. */
    IDLE,
    VERIFYING,
    MEASURING_MTU
  }

  private final LinkProbes probes;
  private final SwitchProber parent;
  private final SwitchProber.Connection connection;
  private final int link;
  private final int port;
  private final int switchIndex;
  private final int farSwitchIndex;
  private final PortStamp expectedStamp;
  private ProbeResult result;

  /** Where the cable leads while the state is {@code MISCABLED}, unless that state is inherited. */
  private @Nullable PortStamp foundStamp;

  private boolean areRulesConfirmed;
  private boolean hasCarrier;

  /** Whether the right peer has answered, although the port may not accept its labels yet. */
  private boolean isPeerVerified;

  private long announcementDeadlineNanos = Long.MAX_VALUE;
  private boolean isUnverifiedSinceCarrierLoss;
  private long flapDeadlineNanos = Long.MIN_VALUE;
  private Priority priority = Priority.URGENT;

  private Stage stage = Stage.IDLE;
  private long nonce;
  private int attemptCount;
  private long attemptNanos;
  private long timeoutNanos;
  private int pollMillis = MIN_POLL_MILLIS;
  private int returnedMtuBytes;

  /** The size whose return confirms a final MTU in this round. */
  private int periodicMtuBytes;

  /** The rounds until the next one that tests the largest MTU. */
  private int remainingRoundCount;

  /** Whether a returned probe has verified the link, which then needs an MTU to be reported so. */
  private boolean requiresMtu;

  /** Whether the link had no MTU when it was verified, and has no complete measurement yet. */
  private boolean isFirstMeasurement;

  private int repeatedMeasurementCount;

  /** Whether this prober has measured the MTU since the last fault or carrier loss. */
  private boolean isMeasured;

  /**
   * The first measurement of a link waits for its turn before the verification, not after it: paths
   * would otherwise get segments for long that may not fit the link.
   */
  private boolean hasMeasurementPermit;

  /** Whether a previous owner has measured the largest MTU, which the second round repeats. */
  private boolean hasInheritedMaxMtu;

  /** Whether the right switch has returned a probe of this round from a port without a link. */
  private boolean returnedUnlinked;

  /** Limits the probes that the far end can cause to one per step. */
  private boolean mayAnswerRequest = true;

  PortProber(LinkProbes probes, SwitchProber parent, Inventory inventory, int link) {
    this.probes = probes;
    this.parent = parent;
    connection = parent.getConnection();
    this.link = link;
    port = inventory.getSourcePort(link);
    switchIndex = inventory.getSource(link);
    farSwitchIndex = inventory.getTarget(link);
    expectedStamp = PortStamp.ofSource(inventory, link ^ 1);
    result = probes.getResult(link);
    remainingRoundCount = Math.floorMod(switchIndex + port, LARGEST_MTU_PERIOD_ROUNDS);
    isUnverifiedSinceCarrierLoss = result.state() == State.LOST_AFTER_CARRIER_LOSS;
  }

  int getLink() {
    return link;
  }

  /** Admission would take a verified link without an MTU for one that drops full-size frames. */
  ProbeResult getResult() {
    int minMtuBytes = isFirstMeasurement ? PathOverhead.STANDARD_MTU_BYTES : 1;
    return requiresMtu && result.state() == State.VERIFIED && result.mtuBytes() < minMtuBytes
        ? UNMEASURED
        : result;
  }

  boolean isPeerVerified() {
    return isPeerVerified;
  }

  /** Returns null unless a probe of this prober has shown that the link is miscabled. */
  @Nullable String describeMiscabling(Inventory inventory) {
    return foundStamp == null
        ? null
        : "port %s leads to %s instead of %s"
            .formatted(
                Integer.toUnsignedString(port),
                foundStamp.describe(inventory),
                expectedStamp.describe(inventory));
  }

  void start(boolean isUp) {
    if (isUp
        && result.state() == State.VERIFIED
        && probes.observer.isVerifiedSince(
            switchIndex, probes.scheduler.getNanos() - MAX_INHERITED_AGE_NANOS)) {
      hasCarrier = true;
      hasInheritedMaxMtu = result.mtuBytes() == PathOverhead.MAX_MTU_BYTES;
      priority = Priority.BACKGROUND;
      // The ports of one switch get the same delay, so that their probes share a write.
      int delayMillis =
          selectDelayMillis(switchIndex, MIN_INHERITED_DELAY_MILLIS, MAX_INHERITED_DELAY_MILLIS);
      scheduleStep(
          priority, Math.max(0, delayMillis - probes.ownerChanges.getDurationMillis(switchIndex)));
    } else {
      setCarrier(isUp);
    }
  }

  void setCarrier(boolean isUp) {
    boolean wasUp = hasCarrier;
    hasCarrier = isUp;
    if (isUp && !wasUp) {
      restartRound();
    } else if (!isUp) {
      stop();
      isUnverifiedSinceCarrierLoss = true;
      setState(result.state() == State.UNPREPARED ? State.UNPREPARED : State.PENDING, null);
    }
    if (wasUp && !isUp) {
      long nowNanos = probes.scheduler.getNanos();
      priority = nowNanos < flapDeadlineNanos ? Priority.FLAPPING : Priority.URGENT;
      flapDeadlineNanos = nowNanos + FLAP_INTERVAL_NANOS;
    }
  }

  /** The switch has confirmed the probe rules of this port. */
  void onRulesConfirmed() {
    if (areRulesConfirmed) {
      return;
    }
    areRulesConfirmed = true;
    tryPrepare();
    if (result.state() != State.VERIFIED || (stage == Stage.VERIFYING && attemptCount > 1)) {
      restartRound();
    }
  }

  /** The far end probes only a prepared port, so it never verifies a source of freed paths. */
  private void tryPrepare() {
    if (result.state() == State.UNPREPARED
        && areRulesConfirmed
        && !connection.mayOutputUnbooked(link)) {
      setState(State.PENDING, null);
    }
  }

  /** Checks the link from this end too, without waiting for the period. */
  void onFarEndFailed() {
    if (result.state() == State.VERIFIED && stage != Stage.VERIFYING) {
      stage = Stage.IDLE;
      scheduleStep(Priority.URGENT, 0);
    }
  }

  void stop() {
    stage = Stage.IDLE;
    parent.getWindow().removeWaitingProber(this);
    probes.scheduler.cancel(this);
  }

  private void restartRound() {
    if (hasCarrier && result.state() == State.UNPREPARED) {
      scheduleStep(Priority.BACKGROUND, UNPREPARED_POLL_MILLIS);
    } else if (hasCarrier) {
      stage = Stage.IDLE;
      pollMillis = MIN_POLL_MILLIS;
      hasMeasurementPermit = false;
      resumeStep();
    }
  }

  /** Runs the pending step as soon as the rate of its priority allows. */
  void resumeStep() {
    parent.getWindow().removeWaitingProber(this);
    probes.scheduler.submitStep(this, getAttemptPriority());
  }

  private Priority getAttemptPriority() {
    return stage == Stage.MEASURING_MTU && !hasMeasurementPermit ? Priority.MEASUREMENT : priority;
  }

  private boolean isUnmeasuredLink() {
    return result.state() == State.PENDING && result.mtuBytes() == 0;
  }

  @Override
  void runStep() {
    mayAnswerRequest = true;
    if (result.state() == State.UNPREPARED) {
      tryPrepare();
      sendAnnouncement();
      restartRound();
    } else if (!connection.isMaster() || (stage == Stage.IDLE && !isFarEndPrepared())) {
      expireAnnouncement();
      stage = Stage.IDLE;
      scheduleStep(priority, pollMillis);
      pollMillis = Math.min(2 * pollMillis, MAX_POLL_MILLIS);
    } else if (stage == Stage.IDLE && isUnmeasuredLink() && !hasMeasurementPermit) {
      hasMeasurementPermit = true;
      probes.scheduler.submitStep(this, Priority.MEASUREMENT);
    } else if (stage == Stage.IDLE) {
      startRound();
    } else if (attemptCount > 0 && mayAttemptBeQueued()) {
      scheduleStep(Priority.BACKGROUND, ANSWER_POLL_MILLIS);
    } else if (attemptCount < TIMEOUTS_MILLIS.size()) {
      sendAttempt();
    } else if (mayLossBeOverload()) {
      scheduleStep(Priority.BACKGROUND, OVERLOAD_RETRY_MILLIS);
      repeatProbe(nonce, 0);
    } else if (stage == Stage.MEASURING_MTU) {
      finishMeasurement();
    } else {
      finishUnverifiedRound();
    }
  }

  /**
   * Returns whether the probes or their returns may still be queued in a switch, a connection or
   * here. A padded retry would then add to the delay, and a verdict would be wrong.
   */
  private boolean mayAttemptBeQueued() {
    return (stage == Stage.MEASURING_MTU || attemptCount == TIMEOUTS_MILLIS.size())
        && !connection.hasAnsweredSince(timeoutNanos);
  }

  /** An overloaded switch may delay or discard probes, and makes its owner's feed late. */
  private boolean mayLossBeOverload() {
    return probes.scheduler.getNanos() - timeoutNanos < OVERLOAD_TIMEOUT_NANOS
        && (probes.observer.isFeedLate()
            || !probes.observer.isVerifiedSince(farSwitchIndex, attemptNanos));
  }

  /**
   * A switch without the rules, as after an upgrade, would drop the probe, or pass it on by the
   * rules of another writer. Neither says anything about the cable.
   */
  private boolean isFarEndPrepared() {
    return probes.getResult(link ^ 1).state() != State.UNPREPARED;
  }

  private void sendAnnouncement() {
    if (!areRulesConfirmed
        && connection.isMaster()
        && connection.hasRefusedRule()
        && isFarEndPrepared()
        && !connection.mayOutputUnbooked(link)) {
      parent.sendProbe(port, ANNOUNCEMENT_NONCE, 0);
    }
  }

  private void onAnnouncement(PortStamp sender) {
    if (!hasCarrier || result.state() == State.UNPREPARED || isFarEndPrepared()) {
      return;
    }
    if (sender.equals(expectedStamp)) {
      announcementDeadlineNanos = probes.scheduler.getNanos() + ANNOUNCEMENT_TIMEOUT_NANOS;
      clearMtuRequirement();
      tryVerify(() -> {});
    } else if (isPeerVerified) {
      setState(State.PENDING, null);
    }
  }

  private void expireAnnouncement() {
    if (isPeerVerified && probes.scheduler.getNanos() >= announcementDeadlineNanos) {
      setState(State.PENDING, null);
    }
  }

  /** A verified link gets paths at once, so the port must accept labels first. */
  private boolean tryVerify(Runnable retry) {
    isPeerVerified = true;
    if (result.state() != State.VERIFIED && !connection.awaitSegmentEntry(link, retry)) {
      return false;
    }
    isUnverifiedSinceCarrierLoss = false;
    setState(State.VERIFIED, null);
    return true;
  }

  private void repeatProbe(long roundNonce, int mtuBytes) {
    if (stage == Stage.VERIFYING && nonce == roundNonce && connection.isMaster()) {
      parent.sendProbe(port, nonce, mtuBytes);
    }
  }

  private void startRound() {
    announcementDeadlineNanos = Long.MAX_VALUE;
    hasMeasurementPermit |= isUnmeasuredLink();
    nonce = parent.createNonce();
    stage = Stage.VERIFYING;
    attemptCount = 0;
    returnedMtuBytes = 0;
    returnedUnlinked = false;
    periodicMtuBytes = selectPeriodicMtuBytes();
    sendAttempt();
  }

  /** A late feed or a full window postpones the test of the largest MTU. */
  private int selectPeriodicMtuBytes() {
    if (!isMtuFinal() || result.mtuBytes() < PathOverhead.MAX_MTU_BYTES) {
      return result.mtuBytes();
    }
    if (remainingRoundCount > 0 || probes.observer.isFeedLate() || parent.getWindow().isFull()) {
      remainingRoundCount = Math.max(0, remainingRoundCount - 1);
      return PathOverhead.STANDARD_MTU_BYTES;
    }
    remainingRoundCount = LARGEST_MTU_PERIOD_ROUNDS - 1;
    return PathOverhead.MAX_MTU_BYTES;
  }

  private void sendAttempt() {
    List<Integer> mtusBytes = listAttemptMtusBytes();
    // The period limits the other padded probes.
    if ((stage == Stage.MEASURING_MTU || mtusBytes.size() > 1) && parent.getWindow().isFull()) {
      scheduleStep(getAttemptPriority(), ANSWER_POLL_MILLIS);
      parent.getWindow().addWaitingProber(this);
      return;
    }
    int timeoutMillis = TIMEOUTS_MILLIS.get(attemptCount++);
    attemptNanos = probes.scheduler.getNanos();
    timeoutNanos = attemptNanos + timeoutMillis * MILLISECOND_NANOS;
    scheduleStep(getAttemptPriority(), timeoutMillis);
    mtusBytes.forEach(mtuBytes -> parent.sendProbe(port, nonce, mtuBytes));
  }

  /** Returns the sizes of the next attempt, descending; 0 is the short probe. */
  private List<Integer> listAttemptMtusBytes() {
    if (stage == Stage.MEASURING_MTU) {
      return ProbeSizes.listMtusBytes(result.mtuBytes(), returnedMtuBytes, attemptCount == 0);
    }
    if (attemptCount == 0 && isUnmeasuredLink()) {
      return ProbeSizes.INITIAL_MTUS_BYTES;
    }
    return attemptCount == 0 && isMtuFinal()
        ? ProbeSizes.listPeriodicMtusBytes(result.mtuBytes(), periodicMtuBytes)
        : List.of(0);
  }

  /**
   * Equipment counts an oversized probe as an error, so a sufficient MTU is only checked for a
   * change.
   */
  private boolean isMtuFinal() {
    return isMeasured && !PathOverhead.restrictsSegments(result.mtuBytes());
  }

  void onFrame(ProbeFrame frame) {
    if (frame.isRequest() && frame.nonce() == ANNOUNCEMENT_NONCE) {
      onAnnouncement(new PortStamp(frame.senderDpid(), frame.senderPort()));
    } else if (frame.isRequest()) {
      onRequest(new PortStamp(frame.senderDpid(), frame.senderPort()));
    } else if (stage != Stage.IDLE && frame.nonce() == nonce && frame.senderPort() == port) {
      onReturn(frame.getStamp(), frame.mtuBytes());
    }
  }

  /** A probe of the far end is no evidence, but a reason to probe if it contradicts the result. */
  private void onRequest(PortStamp sender) {
    if (!mayAnswerRequest
        || !hasCarrier
        || result.state() == State.UNPREPARED
        || !connection.isMaster()
        || sender.equals(expectedStamp) == (result.state() == State.VERIFIED)
        || (result.state() == State.MISCABLED && sender.equals(foundStamp))
        || (stage == Stage.VERIFYING && attemptCount == 1)) {
      return;
    }
    mayAnswerRequest = false;
    if (stage == Stage.VERIFYING) {
      parent.sendProbe(port, nonce, 0);
    } else if (priority != Priority.FLAPPING) {
      startRound();
    }
  }

  private void onReturn(PortStamp stamp, int mtuBytes) {
    if (!stamp.equals(expectedStamp)) {
      // A restarted switch may have its rule for all ports before the rule of this port.
      returnedUnlinked = stamp.equals(getUnlinkedStamp());
      if (!returnedUnlinked) {
        finishFaultyRound(State.MISCABLED, stamp);
      }
    } else if (stage == Stage.VERIFYING) {
      long roundNonce = nonce;
      requiresMtu |= result.state() != State.VERIFIED;
      isFirstMeasurement |= requiresMtu && result.mtuBytes() == 0;
      if (!tryVerify(() -> repeatProbe(roundNonce, mtuBytes))) {
        return;
      }
      if (isMtuFinal() && mtuBytes == periodicMtuBytes) {
        returnedMtuBytes = result.mtuBytes();
        finishMeasurement();
        return;
      }
      if (hasInheritedMaxMtu) {
        hasInheritedMaxMtu = false;
        finishVerifiedRound();
        return;
      }
      recordReturnedMtu(mtuBytes);
      stage = Stage.MEASURING_MTU;
      attemptCount = 0;
      // A flapping port mostly loses its carrier before this step.
      int delayMillis = priority == Priority.FLAPPING ? MAX_POLL_MILLIS : 0;
      priority = Priority.BACKGROUND;
      scheduleStep(getAttemptPriority(), delayMillis);
    } else {
      // The second attempt on a link for jumbo packets is the first with all sizes.
      if (attemptCount > 2 && mtuBytes > returnedMtuBytes) {
        parent.getLosses().recordLoss(probes.scheduler.getNanos());
      }
      recordReturnedMtu(mtuBytes);
      if (returnedMtuBytes == PathOverhead.MAX_MTU_BYTES) {
        finishMeasurement();
      }
    }
  }

  /** A larger MTU is reported at once, and a smaller one only after all attempts. */
  private void recordReturnedMtu(int mtuBytes) {
    if (PathOverhead.MTUS_BYTES.contains(mtuBytes)) {
      returnedMtuBytes = Math.max(returnedMtuBytes, mtuBytes);
      setResult(new ProbeResult(result.state(), Math.max(result.mtuBytes(), mtuBytes)));
    }
  }

  private PortStamp getUnlinkedStamp() {
    return new PortStamp(expectedStamp.dpid(), PortStamp.UNLINKED_PORT);
  }

  private void finishMeasurement() {
    hasMeasurementPermit = false;
    long nowNanos = probes.scheduler.getNanos();
    if (returnedMtuBytes < Math.max(result.mtuBytes(), PathOverhead.STANDARD_MTU_BYTES)
        && parent.getLosses().hasRecentLoss(nowNanos)
        && repeatedMeasurementCount++ < MAX_REPEATED_MEASUREMENT_COUNT) {
      finishRound(parent.getLosses().allocateDelayMillis(nowNanos));
      return;
    }
    repeatedMeasurementCount = 0;
    isMeasured = true;
    if (isFirstMeasurement) {
      isFirstMeasurement = false;
      parent.onResultChanged();
    }
    setResult(
        new ProbeResult(result.state(), Math.max(returnedMtuBytes, PathOverhead.MIN_MTU_BYTES)));
    finishVerifiedRound();
  }

  private void finishVerifiedRound() {
    long phaseGroup =
        ((long) switchIndex << Integer.SIZE) + Integer.toUnsignedLong(port) / PORTS_PER_PHASE;
    long earliestMillis = probes.scheduler.getNanos() / MILLISECOND_NANOS + MIN_PAUSE_MILLIS;
    int phaseMillis = selectDelayMillis(phaseGroup, 0, PERIOD_MILLIS);
    finishRound(MIN_PAUSE_MILLIS + Math.floorMod(phaseMillis - earliestMillis, PERIOD_MILLIS));
  }

  private static int selectDelayMillis(long seed, int minMillis, int maxMillis) {
    return minMillis + Math.floorMod(HashCommon.mix(seed), maxMillis - minMillis);
  }

  private void finishUnverifiedRound() {
    if (!areRulesConfirmed || !isFarEndPrepared()) {
      finishRound(FAULT_PERIOD_MILLIS);
    } else if (returnedUnlinked) {
      finishFaultyRound(State.MISCABLED, getUnlinkedStamp());
    } else if (result.state() == State.MISCABLED) {
      finishRound(FAULT_PERIOD_MILLIS);
    } else {
      finishFaultyRound(
          isUnverifiedSinceCarrierLoss ? State.LOST_AFTER_CARRIER_LOSS : State.LOST, null);
    }
  }

  private void finishFaultyRound(State state, @Nullable PortStamp stamp) {
    setState(state, stamp);
    finishRound(FAULT_PERIOD_MILLIS);
  }

  private void finishRound(int pauseMillis) {
    stage = Stage.IDLE;
    priority = Priority.BACKGROUND;
    scheduleStep(priority, pauseMillis);
  }

  private void scheduleStep(Priority stepPriority, int delayMillis) {
    parent.getWindow().removeWaitingProber(this);
    probes.scheduler.runAfter(this, stepPriority, delayMillis * MILLISECOND_NANOS);
  }

  private void setState(State state, @Nullable PortStamp stamp) {
    isPeerVerified = state == State.VERIFIED;
    isMeasured &= isPeerVerified;
    hasInheritedMaxMtu &= isPeerVerified;
    setResult(new ProbeResult(state, result.mtuBytes()));
    if (!Objects.equals(stamp, foundStamp)) {
      foundStamp = stamp;
      parent.reportMiscabling();
    }
  }

  private void clearMtuRequirement() {
    if (requiresMtu) {
      requiresMtu = false;
      parent.onResultChanged();
    }
  }

  private void setResult(ProbeResult next) {
    if (!next.equals(result)) {
      result = next;
      parent.onResultChanged();
    }
  }
}
