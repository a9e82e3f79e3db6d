package org.netquorum.consensus.simulation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.netquorum.consensus.ConsensusOptions;
import org.netquorum.model.EventQueue;
import org.netquorum.model.Member;

/** Controllers, their network and the invariants that watch them. Construction starts them all. */
public final class SimulatedCluster {
  private final ClusterSettings settings;
  private final Workload workload;
  private final RandomGenerator random;
  private final EventQueue events = new EventQueue();
  private final DurableCopies copies = new DurableCopies();
  private final CommittedLogAgreement committedLog;
  private final List<SimulatedController> controllers = new ArrayList<>();
  private final SimulatedNetwork network;
  private final NoFalseAlarms noFalseAlarms = new NoFalseAlarms();
  private List<Invariant> invariants;

  /** The second hosts of members. */
  private final Map<Integer, SimulatedController> clonesById = new TreeMap<>();

  public SimulatedCluster(ClusterSettings settings, Workload workload, RandomGenerator random) {

    this.settings = settings;
    this.workload = workload;
    this.random = random;
    int controllerCount = settings.memberCount() + settings.spareCount();
    network = new SimulatedNetwork(this, controllerCount);
    List<Member> founders = settings.createMembers(listIds(1, settings.memberCount()));
    committedLog = new CommittedLogAgreement(listIds(1, settings.memberCount()));
    invariants =
        List.of(
            new SingleLeader(),
            noFalseAlarms,
            new RecordedPromises(),
            new MonotonicIndexes(),
            committedLog,
            new MajorityDurability(committedLog, copies),
            new LeaseIntersection(committedLog, copies));
    for (int id = 1; id <= controllerCount; id++) {
      SimulatedController controller = new SimulatedController(this, id);
      controllers.add(controller);
      if (id <= settings.memberCount()) {
        controller.storeFirstSnapshot(founders);
      }
      controller.takeBackup();
    }
    controllers.forEach(SimulatedController::start);
  }

  public static List<Integer> listIds(int firstId, int lastId) {
    return IntStream.rangeClosed(firstId, lastId).boxed().toList();
  }

  public ClusterSettings getSettings() {
    return settings;
  }

  public EventQueue getEvents() {
    return events;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public List<SimulatedController> getControllers() {
    return controllers;
  }

  public SimulatedController getController(int id) {
    return controllers.get(id - 1);
  }

  /** Returns the members of the newest configuration that any controller has applied. */
  public List<SimulatedController> getMembers() {
    return committedLog.getMemberIds(Long.MAX_VALUE).stream().map(this::getController).toList();
  }

  /** Returns the running leader of the highest term. */
  public Optional<SimulatedController> findLeader() {
    return controllers.stream()
        .filter(controller -> controller.isRunning() && controller.isLeader())
        .max(Comparator.comparingLong(leader -> leader.getAdministration().getStatus().term()));
  }

  /** Returns whether all members are ready. */
  public boolean areMembersReady() {
    return getMembers().stream()
        .allMatch(member -> member.isRunning() && member.getLog().isReady());
  }

  List<CommittedLogAgreement.Membership> getMemberships() {
    return committedLog.getMemberships();
  }

  long getCommittedIndex() {
    return committedLog.getLastIndex();
  }

  /** Returns the controllers, followed by the clones. */
  List<SimulatedController> getHosts() {
    return Stream.concat(controllers.stream(), clonesById.values().stream()).toList();
  }

  Optional<SimulatedController> findClone(int id) {
    return Optional.ofNullable(clonesById.get(id));
  }

  List<Integer> listClonedIds() {
    return List.copyOf(clonesById.keySet());
  }

  /** Starts a second process of a member, on a copy of its host. */
  SimulatedController startClone(int id) {
    SimulatedController clone = getController(id).cloneHost();
    clonesById.put(id, clone);
    clone.start();
    return clone;
  }

  /** Starts a second process of a member, on a host without its data directory. */
  SimulatedController startEmptyClone(int id) {
    SimulatedController clone = startClone(id);
    clone.wipeDisk();
    clone.start();
    return clone;
  }

  /** Destroys one of a cloned member's two hosts. */
  void removeDuplicate(int id, boolean keepsClone) {
    SimulatedController clone = clonesById.remove(id);
    SimulatedController destroyed = keepsClone ? controllers.set(id - 1, clone) : clone;
    destroyed.destroyHost();
    getController(id).succeedHost(destroyed);
  }

  RandomGenerator getRandom() {
    return random;
  }

  Workload getWorkload() {
    return workload;
  }

  DurableCopies getCopies() {
    return copies;
  }

  /** The next exit of controller {@code id} is no violation. All other checks stay active. */
  void allowOneExit(int id) {
    noFalseAlarms.allowOneExit(id);
  }

  void disableInvariants() {
    invariants = List.of();
  }

  List<Invariant> getInvariants() {
    return invariants;
  }

  ConsensusOptions createOptions(int id) {
    List<Member> members = settings.createMembers(listIds(1, controllers.size()));
    return settings.customizer().apply(ConsensusOptions.create(id, members, null));
  }

  void scheduleHealthUpdate() {
    long maxDelayNanos = settings.maxDetectionMillis() * EventQueue.MILLISECOND;
    events.schedule(random.nextLong(maxDelayNanos / 2, maxDelayNanos + 1), network::updateHealth);
  }
}
