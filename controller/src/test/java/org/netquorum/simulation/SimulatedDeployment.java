package org.netquorum.simulation;

import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.netquorum.api.ClusterServiceGrpc;
import org.netquorum.api.ClusterStatus;
import org.netquorum.api.GetStatusRequest;
import org.netquorum.api.InventoryServiceGrpc;
import org.netquorum.api.Topology;
import org.netquorum.consensus.simulation.InvariantViolation;
import org.netquorum.model.EventQueue;
import org.netquorum.model.Grant;
import org.netquorum.model.VersionRange;
import org.netquorum.server.api.SimulatedApiConnection;

/**
 * Whole controllers, their switches and the networks between them, on one real thread in simulated
 * time. Construction starts all controllers, with an empty inventory and no connected switch.
 */
public final class SimulatedDeployment {
  private static final long STARTUP_TIMEOUT_MILLIS = 30_000;
  private static final long RETRY_TIMEOUT_MILLIS = 60_000;
  private static final long RETRY_PERIOD_MILLIS = 100;
  private static final int CLIENT_CONNECTION_COUNT = 3;

  /** Selects messages between controllers. */
  public interface MessageFilter {
    boolean matches(int senderId, int receiverId, int topic, byte[] message);
  }

  private final DeploymentSettings settings;
  private final RandomGenerator random;
  private final EventQueue events = new EventQueue();
  private final ControlNetwork network;
  private final DataPlane dataPlane;
  private final List<ControllerHost> hosts = new ArrayList<>();
  private final List<DeploymentObserver> observers = new ArrayList<>();
  private final List<SimulatedApiConnection> clientConnections =
      IntStream.rangeClosed(1, CLIENT_CONNECTION_COUNT)
          .mapToObj(SimulatedApiConnection::new)
          .toList();
  private final Set<ClientCall<?, ?>> openCalls = new LinkedHashSet<>();
  private MessageFilter dropFilter;
  private long lastTimestamp;
  private long trafficHash;

  public SimulatedDeployment(DeploymentSettings settings, RandomGenerator random) {
    this(settings, random, VersionRange.SUPPORTED.max());
  }

  SimulatedDeployment(DeploymentSettings settings, RandomGenerator random, int clusterVersion) {
    this.settings = settings;
    this.random = random;
    network = new ControlNetwork(events, random, settings);
    dataPlane = new DataPlane(this);
    for (int id = 1; id <= settings.getControllerCount(); id++) {
      hosts.add(new ControllerHost(this, id));
      if (id <= settings.memberCount()) {
        getHost(id).initializeDisk(settings.createMembers(settings.memberCount()), clusterVersion);
      }
      getHost(id).takeBackup();
    }
    hosts.forEach(ControllerHost::startProcess);
  }

  public DeploymentSettings getSettings() {
    return settings;
  }

  public RandomGenerator getRandom() {
    return random;
  }

  public EventQueue getEvents() {
    return events;
  }

  public long getNanos() {
    return events.getNanos();
  }

  public ControlNetwork getNetwork() {
    return network;
  }

  public DataPlane getDataPlane() {
    return dataPlane;
  }

  public List<ControllerHost> getHosts() {
    return hosts;
  }

  public ControllerHost getHost(int id) {
    return hosts.get(id - 1);
  }

  /** Returns a controller that considers itself the leader. */
  public Optional<ControllerHost> findLeader() {
    return hosts.stream().filter(ControllerHost::isLeader).findFirst();
  }

  /** Returns a hash of all messages between controllers so far, with their times and endpoints. */
  public long getTrafficHash() {
    return trafficHash;
  }

  public void setBearerToken(String secret) {
    clientConnections.forEach(connection -> connection.setBearerToken(secret));
  }

  /** Makes the following calls those of a token with {@code grant}. */
  public void setGrant(Grant grant) {
    clientConnections.forEach(connection -> connection.setGrant(grant));
  }

  public void addObserver(DeploymentObserver observer) {
    observers.add(observer);
  }

  /** Drops the matching messages, as a full send queue does; null drops none. */
  public void setDropFilter(MessageFilter filter) {
    dropFilter = filter;
  }

  public <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Runs the simulation until {@code condition} holds, and fails after the timeout. */
  public void runUntil(long timeoutMillis, String description, BooleanSupplier condition) {
    InvariantViolation.check(
        events.runUntil(timeoutMillis, condition),
        this,
        () -> "timed out after " + timeoutMillis + " ms waiting until " + description);
  }

  /** Waits until the founders are ready, and loads the physical topology as the inventory. */
  public void loadInventory() {
    runUntil(
        STARTUP_TIMEOUT_MILLIS,
        "the founders are ready",
        () -> hosts.subList(0, settings.memberCount()).stream().allMatch(ControllerHost::isReady));
    Topology.Builder topology = settings.topology().toBuilder();
    for (int index = 0; index < topology.getNodesCount(); index++) {
      topology
          .getNodesBuilder(index)
          .setDpid(index + 1)
          .setRegion(DeploymentSettings.formatRegion(settings.getSwitchRegion(index)));
    }
    retryCall(List.of(1), InventoryServiceGrpc.getLoadTopologyMethod(), topology.build())
        .awaitResponse();
  }

  public <Q extends Message, R extends Message> ClientCall<Q, R> startCall(
      int controllerId, MethodDescriptor<Q, R> method, Q request) {
    ClientCall<Q, R> call = new ClientCall<>(this, getHost(controllerId), method, request);
    openCalls.add(call);
    call.addCallback(() -> openCalls.remove(call));
    notifyObservers(observer -> observer.onCallStarted(call));
    call.sendRequest(drawElement(clientConnections));
    return call;
  }

  /** Repeats a call on any of {@code controllerIds}, and returns its first definite result. */
  public <Q extends Message, R extends Message> ClientCall<Q, R> retryCall(
      List<Integer> controllerIds, MethodDescriptor<Q, R> method, Q request) {
    long deadlineNanos = getNanos() + RETRY_TIMEOUT_MILLIS * EventQueue.MILLISECOND;
    while (true) {
      ClientCall<Q, R> call =
          startCall(drawElement(controllerIds), method, request).awaitCompletion();
      if (!call.isRetryable()) {
        return call;
      }
      InvariantViolation.check(
          getNanos() < deadlineNanos,
          this,
          () -> "no definite result within " + RETRY_TIMEOUT_MILLIS + " ms: " + call);
      events.runFor(RETRY_PERIOD_MILLIS);
    }
  }

  public ClusterStatus readStatus(int controllerId) {
    return startCall(
            controllerId,
            ClusterServiceGrpc.getGetStatusMethod(),
            GetStatusRequest.getDefaultInstance())
        .awaitResponse();
  }

  long takeTimestamp() {
    return ++lastTimestamp;
  }

  void notifyObservers(Consumer<DeploymentObserver> notification) {
    observers.forEach(notification);
  }

  /** Resets the connections of switches and clients to a process that has ended. */
  void resetConnections(ControllerHost host) {
    dataPlane
        .getSwitches()
        .forEach(simulatedSwitch -> simulatedSwitch.resetConnection(host.getId()));
    List.copyOf(openCalls).stream()
        .filter(call -> call.getControllerId() == host.getId())
        .forEach(ClientCall::abandon);
  }

  /** Records a message, and returns false if it is lost. */
  boolean admitPeerMessage(int senderId, int receiverId, int topic, byte[] message) {
    trafficHash =
        31 * (31 * trafficHash + getNanos() + 256L * senderId + receiverId)
            + Arrays.hashCode(message);
    return dropFilter == null || !dropFilter.matches(senderId, receiverId, topic, message);
  }
}
