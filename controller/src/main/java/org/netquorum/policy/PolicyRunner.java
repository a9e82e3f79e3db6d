package org.netquorum.policy;

import java.time.InstantSource;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import org.netquorum.api.Quorum;
import org.netquorum.api.Quorums;
import org.netquorum.config.ControllerConfig;
import org.netquorum.consensus.LogAdministration;
import org.netquorum.consensus.LogAdministration.QuorumSetting;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.model.Member;
import org.netquorum.model.PeerChannel;
import org.netquorum.model.PeerHealth;
import org.netquorum.model.QuorumSize;
import org.netquorum.model.Scheduler;
import org.netquorum.model.StateClass;
import org.netquorum.view.WeakQuorums;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the policy on the log thread. Every controller decides its own weak quorums; the leader also
 * decides the strong quorums and its own region. Pins of all classes are stored in the log.
 */
public final class PolicyRunner {
  private static final Logger LOG = LoggerFactory.getLogger(PolicyRunner.class);
  private static final long PERIOD_NANOS = 100_000_000;

  private final ControllerConfig config;
  private final Scheduler scheduler;
  private final CountingLog log;
  private final LogAdministration administration;
  private final PeerHealth health;
  private final WeakQuorums view;
  private final DemandCollector collector;
  private final QuorumHistory history;
  private final ViewSampler viewSampler = new ViewSampler();
  private final String localRegion;
  private final Map<StateClass, QuorumSize> requestedSizes = new EnumMap<>(StateClass.class);
  private PolicyState state;

  /** {@code draining} tells, on the log thread, that this controller must not become the leader. */
  public PolicyRunner(
      ControllerConfig config,
      Scheduler scheduler,
      CountingLog log,
      LogAdministration administration,
      PeerChannel channel,
      PeerHealth health,
      WeakQuorums view,
      BooleanSupplier draining,
      InstantSource wallClock) {
    this.config = config;
    this.scheduler = scheduler;
    this.log = log;
    this.administration = administration;
    this.health = health;
    this.view = view;
    collector = new DemandCollector(scheduler, log, channel, health, draining);
    history = new QuorumHistory(wallClock);
    localRegion = config.getLocalMember().region();
    state = PolicyState.createInitial(localRegion, scheduler.getNanos());
  }

  /** Must follow the start of the log. */
  public void start() {
    log.addListener(
        new ReplicatedLog.Listener() {
          @Override
          public void onLeaderChanged() {
            collector.clearReports();
          }
        });
    collector.start();
    publishSettings();
    scheduler.repeat(PERIOD_NANOS, this::runPolicy);
  }

  /** Returns the settings as this controller knows them; available without a quorum. */
  public Quorums getQuorums() {
    publishSettings();
    return history.buildReply();
  }

  /** Returns the setting as of the last run of the policy. Callable from any thread. */
  public Quorum getLastQuorum(StateClass stateClass) {
    return history.getCurrent(stateClass);
  }

  public CompletableFuture<Quorum> pinQuorum(StateClass stateClass, QuorumSize size) {
    return administration
        .pinQuorum(stateClass, size, "pinned by an operator")
        .thenApply(_ -> refreshQuorum(stateClass));
  }

  public CompletableFuture<Quorum> unpinQuorum(StateClass stateClass) {
    return administration
        .unpinQuorum(stateClass, "returned to the policy by an operator")
        .thenApply(_ -> refreshQuorum(stateClass));
  }

  private Quorum refreshQuorum(StateClass stateClass) {
    publishSettings();
    return history.getCurrent(stateClass);
  }

  private void runPolicy() {
    Measurements input = collectMeasurements();
    if (input.getLiveReplicas().isEmpty()) {
      return;
    }
    state = PolicyFunction.decideQuorums(input, state);
    if (input.leaderId() != 0) {
      input.sizes().forEach(this::requestSize);
      requestLeaderRegion(input);
    }
    publishSettings();
  }

  private Measurements collectMeasurements() {
    List<Member> members = log.getMembers();
    boolean leading =
        log.getLeaderId() == config.id()
            && log.isReady()
            && members.stream().anyMatch(member -> member.id() == config.id());
    // An unconfirmed controller does not count toward the write quorum of a strong class.
    IntPredicate confirmed =
        leading ? Set.copyOf(administration.getStatus().confirmedIds())::contains : _ -> true;
    Map<StateClass, QuorumSize> sizes = new EnumMap<>(StateClass.class);
    for (StateClass stateClass : List.of(StateClass.RESERVATION, StateClass.OWNERSHIP)) {
      sizes.put(
          stateClass,
          requestedSizes.getOrDefault(stateClass, administration.getQuorum(stateClass).size()));
    }
    viewSampler.addSample(scheduler.getNanos(), view.getReportCount(), view.getAgeMillis());
    return new Measurements(
        scheduler.getNanos(),
        localRegion,
        leading ? config.id() : 0,
        config.writeBudgetMillis(),
        members.stream()
            .map(member ->
                collector.describeReplica(
                    member, health.isAlive(member.id()) && confirmed.test(member.id())))
            .toList(),
        sizes,
        collector.getReadAgesNanos(),
        viewSampler.getEventsPerSecond(),
        viewSampler.getLowestAgeMillis());
  }

  private void requestSize(StateClass stateClass, QuorumSize currentSize) {
    Choice<QuorumSize> choice = state.getChoice(stateClass);
    if (!administration.getQuorum(stateClass).adaptive()) {
      state = state.resetChoice(stateClass, currentSize, scheduler.getNanos());
    } else if (!choice.value().equals(currentSize)) {
      requestedSizes.put(stateClass, choice.value());
      administration
          .adaptQuorum(stateClass, choice.value(), choice.reason())
          .whenComplete((_, failure) -> {
            requestedSizes.remove(stateClass, choice.value());
            if (failure != null) {
              LOG.debug("{} was not resized to {}", stateClass, choice.value(), failure);
            }
          });
    }
  }

  private void requestLeaderRegion(Measurements input) {
    Choice<String> choice = state.leaderRegion();
    if (choice.value().equals(localRegion)) {
      return;
    }
    int targetId =
        Objects.requireNonNull(
                LeaderRule.findCandidates(input.getLiveReplicas()).get(choice.value()))
            .id();
    LOG.info("Transferring leadership to {}: {}", Member.formatId(targetId), choice.reason());
    administration
        .transferLeadership(targetId)
        .exceptionally(failure -> {
          LOG.info("Leadership was not transferred: {}", failure.getMessage());
          return null;
        });
  }

  /** Records the settings in force, and passes those of the weak classes to the view. */
  private void publishSettings() {
    for (StateClass stateClass : StateClass.values()) {
      QuorumSetting setting = administration.getQuorum(stateClass);
      boolean local = !stateClass.isStrong() && setting.adaptive();
      Choice<QuorumSize> choice = state.getChoice(stateClass);
      QuorumSize size = local ? choice.value() : setting.size();
      String reason = local ? choice.reason() : setting.reason();
      if (history.recordSetting(stateClass, size, setting.adaptive(), reason)
          && !stateClass.isStrong()) {
        view.setQuorum(stateClass, size);
      }
    }
  }
}
