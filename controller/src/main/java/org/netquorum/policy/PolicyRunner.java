package org.netquorum.policy;

import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.netquorum.api.Quorum;
import org.netquorum.api.Quorums;
import org.netquorum.config.ControllerConfig;
import org.netquorum.consensus.LogAdministration;
import org.netquorum.consensus.LogAdministration.QuorumSetting;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.model.Member;
import org.netquorum.model.QuorumSize;
import org.netquorum.model.StateClass;
import org.netquorum.policy.wire.CandidateRanking;
import org.netquorum.policy.wire.PolicyMessage;
import org.netquorum.runtime.PeerChannel;
import org.netquorum.runtime.PeerHealth;
import org.netquorum.runtime.Scheduler;
import org.netquorum.runtime.WriteFence;
import org.netquorum.view.WeakQuorums;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the policy on the state thread. Every controller decides its own weak quorums; the leader
 * also decides the strong quorums and its own region, and ranks its successors. Pins of all classes
 * are stored in the log.
 */
public final class PolicyRunner {
  private static final Logger LOG = LoggerFactory.getLogger(PolicyRunner.class);
  private static final long TICK_NANOS = 100_000_000;

  /** Reports arrive at this period, so only a failure or a return justifies an earlier run. */
  private static final int TICKS_PER_RUN = 2;

  /**
   * A new leader first collects every acknowledgement and report. It cannot lower W sooner, since
   * it waits for the leases of its predecessor.
   */
  private static final long NEW_LEADER_DELAY_NANOS = 400_000_000;

  private final ControllerConfig config;
  private final Scheduler scheduler;
  private final CountingLog log;
  private final LogAdministration administration;
  private final PeerChannel channel;
  private final PeerHealth health;
  private final WeakQuorums view;
  private final BooleanSupplier draining;
  private final DemandCollector collector;
  private final DemandReporter reporter;
  private final QuorumHistory history;
  private final ViewSampler viewSampler = new ViewSampler();

  private final Map<StateClass, QuorumSize> requestedSizes = new EnumMap<>(StateClass.class);

  /** The settings in force when this controller caught up. It does not know when they were made. */
  private final Map<StateClass, QuorumSetting> replayedSettings = new EnumMap<>(StateClass.class);

  private boolean caughtUp;
  private PolicyState state;
  private CompletableFuture<Void> transfer = CompletableFuture.allOf();

  /** From the members of the log, which the configuration file may contradict. */
  private String localRegion;

  private long leaderChangedNanos;
  private long rankedNanos;
  private long tickCount;
  private int connectedCount;
  private List<Member> groupedMembers = List.of();
  private List<List<Member>> membersByRegion = List.of();

  /** {@code draining} tells, on the state thread, that this controller must not be the leader. */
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
    this.channel = channel;
    this.health = health;
    this.view = view;
    this.draining = draining;
    collector = new DemandCollector(scheduler);
    channel.setReceiver(
        (senderId, bytes) -> receiveMessage(senderId, PolicyMessage.parseFrom(bytes)));
    reporter =
        new DemandReporter(
            log,
            health,
            draining,
            (id, report) -> sendMessage(id, PolicyMessage.newBuilder().setReport(report).build()));
    history = new QuorumHistory(wallClock);
    localRegion = config.getLocalMember().region();
    rankedNanos = scheduler.getNanos() - PolicyFunction.LEADER_PERIOD_NANOS;
    state = PolicyState.createInitial(localRegion, scheduler.getNanos());
  }

  /** Must follow the start of the log. */
  public void start() {
    log.addListener(
        new ReplicatedLog.Listener() {
          @Override
          public void onLeaderChanged() {
            leaderChangedNanos = scheduler.getNanos();
            collector.clearReports();
          }

          @Override
          public void onProgress() {
            if (!caughtUp && log.isReady()) {
              publishSettings();
            }
          }
        });
    reporter.start(scheduler);
    publishSettings();
    scheduler.repeat(TICK_NANOS, this::runTick);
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

  public CompletableFuture<Quorum> pinQuorum(
      StateClass stateClass, QuorumSize size, WriteFence fence) {
    return administration
        .withFence(fence)
        .pinQuorum(stateClass, size, "pinned by an operator")
        .thenApply(_ -> refreshQuorum(stateClass));
  }

  public CompletableFuture<Quorum> unpinQuorum(StateClass stateClass, WriteFence fence) {
    return administration
        .withFence(fence)
        .unpinQuorum(stateClass, "returned to the policy by an operator")
        .thenApply(_ -> refreshQuorum(stateClass));
  }

  private Quorum refreshQuorum(StateClass stateClass) {
    publishSettings();
    return history.getCurrent(stateClass);
  }

  private void sendMessage(int controllerId, PolicyMessage message) {
    if (controllerId == config.id()) {
      receiveMessage(controllerId, message);
    } else {
      channel.send(controllerId, message.toByteArray());
    }
  }

  private void receiveMessage(int senderId, PolicyMessage message) {
    if (message.hasReport()) {
      collector.recordReport(senderId, message.getReport());
    } else if (message.hasRanking() && senderId == log.getLeaderId()) {
      administration.setCandidateOrder(message.getRanking().getControllerIdsList());
    }
  }

  private void runTick() {
    viewSampler.addSample(scheduler.getNanos(), view.getPortEventCount(), view.getAgeMillis());
    int previousCount = connectedCount;
    connectedCount = countMembers(log.getMembers(), health::isAlive);
    if (tickCount++ % TICKS_PER_RUN == 0 || connectedCount != previousCount) {
      runPolicy();
    }
  }

  private void runPolicy() {
    Measurements input = collectMeasurements();
    if (input.getLiveCount() == 0) {
      return;
    }
    state = PolicyFunction.decideQuorums(input, state);
    if (input.leading()) {
      input
          .strongClasses()
          .forEach((stateClass, strong) -> requestSize(stateClass, strong.requested()));
      publishRanking(input);
      if (draining.getAsBoolean()) {
        yieldLeadership(input);
      } else {
        requestLeaderRegion(input);
      }
    } else if (isAwaitingFirstLeader()) {
      administration.setCandidateOrder(rankCandidates(input));
    }
    publishSettings();
  }

  private boolean isAwaitingFirstLeader() {
    return state.holdDown().leaderId() == 0;
  }

  private List<Integer> rankCandidates(Measurements input) {
    return new LeaderPlacement(input, state.liveness()).rankCandidates();
  }

  private void publishRanking(Measurements input) {
    if (input.nowNanos() - rankedNanos < PolicyFunction.LEADER_PERIOD_NANOS) {
      return;
    }
    rankedNanos = input.nowNanos();
    PolicyMessage message =
        PolicyMessage.newBuilder()
            .setRanking(CandidateRanking.newBuilder().addAllControllerIds(rankCandidates(input)))
            .build();
    log.getMembers().forEach(member -> sendMessage(member.id(), message));
  }

  private Measurements collectMeasurements() {
    List<Member> members = log.getMembers();
    Optional<Member> local =
        members.stream().filter(member -> member.id() == config.id()).findAny();
    localRegion = local.map(Member::region).orElse(localRegion);
    boolean leading =
        log.getLeaderId() == config.id()
            && log.isReady()
            && !administration.getStalledIds().contains(config.id())
            && scheduler.getNanos() - leaderChangedNanos >= NEW_LEADER_DELAY_NANOS
            && local.isPresent();
    Map<StateClass, Measurements.StrongClass> strongClasses = new EnumMap<>(StateClass.class);
    if (leading) {
      // The strong quorums are counted among the voters. A leader that is leaving resizes none.
      List<Member> voters = log.getVoters();
      members = voters.contains(local.orElseThrow()) ? voters : members;
      for (StateClass stateClass : List.of(StateClass.RESERVATION, StateClass.OWNERSHIP)) {
        QuorumSize applied = administration.getQuorum(stateClass).size();
        strongClasses.put(
            stateClass,
            new Measurements.StrongClass(
                applied,
                requestedSizes.getOrDefault(stateClass, applied),
                collector.getReadAgeNanos(stateClass)));
      }
    }

    return new Measurements(
        scheduler.getNanos(),
        localRegion,
        log.getLeaderId(),
        leading,
        config.writeBudgetMillis(),
        describeRegions(members, leading),
        strongClasses,
        viewSampler.getEventsPerSecond(),
        viewSampler.getLowestAgeMillis());
  }

  private List<Measurements.Region> describeRegions(List<Member> members, boolean leading) {
    if (!members.equals(groupedMembers)) {
      groupedMembers = members;
      membersByRegion =
          List.copyOf(
              members.stream()
                  .collect(Collectors.groupingBy(Member::region, TreeMap::new, Collectors.toList()))
                  .values());
    }
    IntPredicate writable = leading ? findWritableIds()::contains : _ -> true;
    IntPredicate live = writable.and(health::isAlive);
    List<Measurements.RegionReport> reports =
        leading || isAwaitingFirstLeader()
            ? collector.summarizeRegions(membersByRegion, live)
            : Collections.nCopies(membersByRegion.size(), Measurements.RegionReport.NONE);
    List<Measurements.Region> regions = new ArrayList<>();
    for (int index = 0; index < membersByRegion.size(); index++) {
      List<Member> group = membersByRegion.get(index);
      regions.add(
          new Measurements.Region(
              group.getFirst().region(),
              group.size(),
              countMembers(group, health::isAlive),
              countMembers(group, live),
              reports.get(index)));
    }
    return regions;
  }

  /** Returns the members whose acknowledgements count toward W and arrive in time. */
  private Set<Integer> findWritableIds() {
    Set<Integer> ids = new HashSet<>(administration.getStatus().confirmedIds());
    administration.getStalledIds().forEach(ids::remove);
    ids.removeIf(health::isDegraded);
    return ids;
  }

  private static int countMembers(List<Member> members, IntPredicate filter) {
    int count = 0;
    for (Member member : members) {
      count += filter.test(member.id()) ? 1 : 0;
    }
    return count;
  }

  private void requestSize(StateClass stateClass, QuorumSize currentSize) {
    Choice<QuorumSize> choice = state.getChoice(stateClass);
    if (!administration.getQuorum(stateClass).adaptive()) {
      state = state.resetChoice(stateClass, currentSize, "pinned", scheduler.getNanos());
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
    transferLeadership(
        input.getRegion(choice.value()).report().candidateIds().getFirst(), choice.reason());
  }

  /** A draining leader keeps its role until a controller that is not draining can take it. */
  private void yieldLeadership(Measurements input) {
    rankCandidates(input).stream()
        .filter(id -> id != config.id())
        .findFirst()
        .ifPresent(
            id -> transferLeadership(id, "this controller is drained, degraded or overloaded"));
  }

  private void transferLeadership(int targetId, String reason) {
    if (!transfer.isDone()) {
      return;
    }
    LOG.info("Transferring leadership to {}: {}", Member.formatId(targetId), reason);
    transfer =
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
      if (!caughtUp && !setting.equals(replayedSettings.put(stateClass, setting))) {
        history.discardLoggedSettings(stateClass, /* isPinned= */ !setting.adaptive());
      } else if (caughtUp && local && !history.getCurrent(stateClass).getAdaptive()) {
        // A membership change deletes the setting of a weak class, with its reason.
        String cause = setting.reason().isEmpty() ? "membership change" : setting.reason();
        state =
            state.resetChoice(
                stateClass, state.getChoice(stateClass).value(), cause, scheduler.getNanos());
      }
      Choice<QuorumSize> choice = state.getChoice(stateClass);
      QuorumSize size = local ? choice.value() : setting.size();
      String reason = local ? choice.reason() : describeSetting(stateClass, setting);
      if (history.recordSetting(stateClass, size, setting.adaptive(), reason)
          && !stateClass.isStrong()) {
        view.setQuorum(stateClass, size);
      }
    }
    caughtUp |= log.isReady();
  }

  private String describeSetting(StateClass stateClass, QuorumSetting setting) {
    return setting.index() > 0 && setting.equals(replayedSettings.get(stateClass))
        ? "set before this controller caught up: " + setting.reason()
        : setting.reason();
  }
}
