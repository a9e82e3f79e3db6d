package org.netquorum.simulation;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.netquorum.api.Node;
import org.netquorum.model.EventQueue;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.runtime.ControllerThread;
import org.netquorum.southbound.Southbound;
import org.netquorum.southbound.SwitchTables;
import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.ControllerMessage.AddRule;
import org.netquorum.southbound.openflow.ControllerMessage.RoleRequest;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.Pipeline;
import org.netquorum.southbound.openflow.Role;
import org.netquorum.southbound.openflow.SwitchConnection;
import org.netquorum.southbound.openflow.SwitchMessage;
import org.netquorum.southbound.openflow.SwitchMessage.ErrorReply;
import org.netquorum.southbound.openflow.SwitchMessage.Port;
import org.netquorum.switchmodel.AsyncMasks;
import org.netquorum.switchmodel.OpenFlow;
import org.netquorum.switchmodel.Packet;
import org.netquorum.switchmodel.PortId;
import org.netquorum.switchmodel.SwitchModel;

/**
 * An OpenFlow 1.3 switch with the role behavior of Open vSwitch. It uses the freedom that the
 * specification leaves: it executes the commands between two other messages in any order, serves
 * its connections in any order, and executes what it has received from a controller that has died.
 */
public final class SimulatedSwitch implements SwitchTables.Device {
  private static final ErrorReply IS_SLAVE = new ErrorReply(1, 10);
  private static final ErrorReply TABLE_FULL = new ErrorReply(5, 1);
  private static final ErrorReply STALE_GENERATION = new ErrorReply(11, 0);
  private static final long NO_GENERATION = -1;
  private static final long MAX_DIAL_PERIOD_NANOS = 1000 * EventQueue.MILLISECOND;
  private static final long PROBE_TIMEOUT_NANOS = 2000 * EventQueue.MILLISECOND;
  private static final long DEFAULT_COMMAND_NANOS = 20_000;

  private final SimulatedDeployment deployment;
  private final int index;
  private final SwitchTables tables;
  private final Map<Integer, Boolean> upByPort = new TreeMap<>();
  private final Map<Integer, Integer> speedsMbpsByPort = new TreeMap<>();
  private final Map<Integer, ControlConnection> connections = new TreeMap<>();

  /** By match: the time at which the switch last refused a drop rule. */
  private final Map<FlowMatch, Long> dropRuleRefusalNanos = new HashMap<>();

  private List<Integer> controllerIds = List.of();
  private long generation = NO_GENERATION;
  private long commandNanos = DEFAULT_COMMAND_NANOS;
  private long lastPowerChangeNanos = -1;
  private int connectionCount;
  private boolean powered = true;
  private boolean hasUserspaceDatapath;
  private boolean paused;
  private boolean busy;
  private Predicate<FlowRule> isRefusedAsFull = _ -> false;
  private int packetInLimit = Integer.MAX_VALUE;
  private int packetInCount;
  private long packetInPeriod;
  private boolean hasRefusedAsFull;
  private long watchedRoundEndMicros = Long.MAX_VALUE;

  SimulatedSwitch(SimulatedDeployment deployment, int index) {
    this.deployment = deployment;
    this.index = index;
    tables = new SwitchTables(deployment.getEvents(), this);
    Node node = deployment.getSettings().topology().getNodes(index);
    if (node.hasMaxRules()) {
      tables.model.setMaxRuleCount(node.getMaxRules());
    }
    if (node.hasMaxMeters()) {
      tables.model.setMaxMeterCount(node.getMaxMeters());
    }
    // With a lag, rounds take 6 to 30 ms, and every third switch is not Open vSwitch.
    if (!deployment.getSettings().flowCacheLag().equals(FlowCacheLag.NONE)) {
      tables.model.setExtraFlowCount(2000 * (1 + index % 5));
      tables.model.setOpenVSwitchVersion(
          index % 3 == 2 ? null : SwitchModel.DEFAULT_OPEN_VSWITCH_VERSION);
    }
  }

  void enableUserspaceDatapath() {
    hasUserspaceDatapath = true;
  }

  public int getIndex() {
    return index;
  }

  public SwitchTables getTables() {
    return tables;
  }

  public boolean isPowered() {
    return powered;
  }

  /** Returns whether the switch was without power at any time since {@code nanos}. */
  public boolean hasLostTablesSince(long nanos) {
    return !powered || lastPowerChangeNanos >= nanos;
  }

  /**
   * Returns whether it refused the drop rule of a match inside {@code match} since {@code nanos}.
   */
  public boolean hasRefusedNarrowerMatchSince(FlowMatch match, long nanos) {
    return dropRuleRefusalNanos.entrySet().stream()
        .anyMatch(refusal ->
            refusal.getValue() >= nanos
                && refusal.getKey().getPriority() > match.getPriority()
                && DataPlane.convertToModel(match)
                    .covers(DataPlane.convertToModel(refusal.getKey())));
  }

  /** Returns whether the switch has ever refused a rule because its table was full. */
  public boolean hasRefusedAsFull() {
    return hasRefusedAsFull;
  }

  /** Sets the controllers that the switch dials, and closes its connections to all others. */
  public void setControllers(List<Integer> ids) {
    controllerIds = List.copyOf(ids);
    List.copyOf(connections.values()).stream()
        .filter(connection -> !ids.contains(connection.controllerId))
        .forEach(ControlConnection::closeAtSwitch);
  }

  /** A paused switch forwards packets, but reads no message. */
  public void setPaused(boolean isPaused) {
    paused = isPaused;
    processMessages();
  }

  public void setTableFull(boolean isFull) {
    setRefusedRules(_ -> isFull);
  }

  /** Answers the addition of each matching rule as a full table does. */
  public void setRefusedRules(Predicate<FlowRule> isRefused) {
    isRefusedAsFull = isRefused;
  }

  /** Makes each command take {@code factor} times as long as on a healthy switch. */
  public void setSlowdown(int factor) {
    commandNanos = factor * DEFAULT_COMMAND_NANOS;
  }

  public void closeConnections() {
    List.copyOf(connections.values()).forEach(ControlConnection::closeAtSwitch);
  }

  /** Without power, the switch loses its tables and its generation, and tells no controller. */
  void setPowered(boolean isPowered) {
    if (powered == isPowered) {
      return;
    }
    powered = isPowered;
    lastPowerChangeNanos = deployment.getNanos();
    tables.clear();
    generation = NO_GENERATION;
    if (isPowered) {
      closeConnections();
    }
  }

  void setPortUp(int port, boolean isUp) {
    upByPort.put(port, isUp);
    sendAsyncMessage(
        OpenFlow.PORT_STATUS,
        OpenFlow.PORT_REASON_MODIFY,
        new SwitchMessage.PortStatus(describePort(port), false));
  }

  void setPortSpeed(int port, int speedMbps) {
    speedsMbpsByPort.put(port, speedMbps);
    setPortUp(port, isPortUp(port));
  }

  private Port describePort(int port) {
    boolean isUp = upByPort.get(port);
    return new Port(
        port,
        isUp,
        /* live= */ isUp && tables.model.isOpenVSwitch(),
        speedsMbpsByPort.getOrDefault(port, 0),
        0);
  }

  @Override
  public boolean isPortUp(int port) {
    return powered && upByPort.getOrDefault(port, true);
  }

  @Override
  public void transmitPacket(int port, Packet packet) {
    deployment.getDataPlane().transmitPacket(new PortId(index, port), packet);
  }

  @Override
  public void sendAsyncMessage(int type, int reason, SwitchMessage message) {
    if (message instanceof SwitchMessage.PacketIn) {
      long period = deployment.getNanos() / 250_000_000;
      packetInCount = period == packetInPeriod ? packetInCount + 1 : 1;
      packetInPeriod = period;
      if (packetInCount > packetInLimit) {
        return;
      }
    }
    connections.values().stream()
        .filter(connection ->
            connection.asyncMasks.allowsMessage(type, reason, connection.role == Role.SLAVE))
        .forEach(connection -> connection.sendReply(0, message));
  }

  /** The switch discards the packet-ins beyond {@code limit} in each period of 250 ms. */
  void setPacketInLimit(int limit) {
    packetInLimit = limit;
  }

  /** Delivers the reset of a process that has ended, behind the messages that it had sent. */
  void resetConnection(int controllerId) {
    ControlConnection connection = connections.get(controllerId);
    if (connection != null) {
      connection.sendReset();
    }
  }

  void dialPeriodically() {
    deployment
        .getEvents()
        .schedule(
            deployment.getRandom().nextLong(MAX_DIAL_PERIOD_NANOS),
            () -> {
              closeDeadConnections();
              dialControllers();
              dialPeriodically();
            });
  }

  /** The switch's own liveness probe finds a controller whose host has lost power. */
  private void closeDeadConnections() {
    List.copyOf(connections.values()).stream()
        .filter(connection ->
            !connection.process.isAlive()
                && deployment.getNanos() - connection.lastReceivedNanos > PROBE_TIMEOUT_NANOS)
        .forEach(ControlConnection::closeAtSwitch);
  }

  /** Connects to each of its controllers that is reachable and not yet connected. */
  public void dialControllers() {
    for (int id : controllerIds) {
      ControllerHost host = deployment.getHost(id);
      if (powered
          && !paused
          && !connections.containsKey(id)
          && host.getProcess().isAlive()
          && deployment.getNetwork().canConnect(id, ControlNetwork.getSwitchAddress(index))) {
        connections.put(id, new ControlConnection(host));
      }
    }
  }

  private void processMessages() {
    while (powered && !paused && !busy) {
      List<ControlConnection> readable =
          connections.values().stream().filter(connection -> !connection.input.isEmpty()).toList();
      if (readable.isEmpty()) {
        return;
      }
      readable.get(deployment.getRandom().nextInt(readable.size())).input.remove().run();
    }
  }

  /** Tells the observers when each revalidation round ends, until the flow cache is current. */
  private void watchRounds() {
    long endMicros = tables.model.getRoundEndMicros();
    if (endMicros != Long.MAX_VALUE && endMicros != watchedRoundEndMicros) {
      watchedRoundEndMicros = endMicros;
      tables.schedule(
          endMicros - tables.getTimeMicros(),
          () -> {
            deployment.notifyObservers(observer -> observer.onForwardingChanged(index));
            watchRounds();
          });
    }
  }

  private record Frame(int xid, ControllerMessage message) {}

  /** Both ends of one connection. The methods of the interface are the controller's end. */
  private final class ControlConnection implements SwitchConnection {
    final int controllerId;
    final ArrayDeque<Runnable> input = new ArrayDeque<>();
    final SimulatedProcess process;
    long lastReceivedNanos = deployment.getNanos();
    Role role = Role.EQUAL;
    final AsyncMasks asyncMasks = new AsyncMasks();
    private final int sourcePort = ++connectionCount;
    private final long openedNanos = deployment.getNanos();
    private final SimulatedProcess.ProcessThread controllerThread;
    private final Executor toSwitch;
    private final Executor toController;
    private List<Frame> unflushedFrames = new ArrayList<>();
    private SwitchConnection.Handler handler;
    private boolean closedAtController;

    ControlConnection(ControllerHost host) {
      controllerId = host.getId();
      process = host.getProcess();
      controllerThread = host.getThread(ControllerThread.SWITCH);
      int address = ControlNetwork.getSwitchAddress(index);
      toSwitch =
          deployment
              .getNetwork()
              .openStream(
                  controllerId,
                  address,
                  task -> {
                    input.add(task);
                    processMessages();
                  });
      toController = deployment.getNetwork().openStream(address, controllerId, controllerThread);
      Southbound southbound = host.getAssembly().getSouthbound();
      toController.execute(() -> handler = southbound.accept(this));
    }

    @Override
    public void send(int xid, ControllerMessage message) {
      int firstIndex = unflushedFrames.size();
      while (message instanceof ControllerMessage.Command
          && firstIndex > 0
          && unflushedFrames.get(firstIndex - 1).message() instanceof ControllerMessage.Command) {
        firstIndex--;
      }
      unflushedFrames.add(
          deployment.getRandom().nextInt(firstIndex, unflushedFrames.size() + 1),
          new Frame(xid, message));
    }

    @Override
    public void flush() {
      if (!closedAtController) {
        controllerThread.addCost(SimulatedCpu.Costs::switchMessageNanos, unflushedFrames.size());
        unflushedFrames.forEach(frame -> toSwitch.execute(() -> processFrame(frame)));
      }
      unflushedFrames = new ArrayList<>();
    }

    @Override
    public void close() {
      if (!closedAtController) {
        closedAtController = true;
        sendReset();
        controllerThread.execute(() -> handler.onClosed());
      }
    }

    @Override
    public String getRemoteAddress() {
      return "switch" + index + ":" + sourcePort;
    }

    void sendReset() {
      toSwitch.execute(this::closeAtSwitch);
    }

    void closeAtSwitch() {
      if (connections.remove(controllerId, this)) {
        toController.execute(this::close);
      }
    }

    void sendReply(int xid, SwitchMessage message) {
      if (powered) {
        toController.execute(() -> {
          if (!closedAtController) {
            controllerThread.addCost(SimulatedCpu.Costs::switchMessageNanos, 1);
            handler.onMessage(xid, message);
          }
        });
      }
    }

    private void processFrame(Frame frame) {
      lastReceivedNanos = deployment.getNanos();
      switch (frame.message()) {
        case ControllerMessage.Request request -> answerRequest(frame.xid(), request);
        case RoleRequest request -> changeRole(frame.xid(), request);
        case ControllerMessage.Command command -> executeCommand(frame.xid(), command);
        case ControllerMessage.EchoReply _,
            ControllerMessage.SetControllerId _,
            ControllerMessage.SetConfig _ -> {}
        case ControllerMessage.WriteMarker _, ControllerMessage.PacketOut _
            when role == Role.SLAVE ->
            sendReply(frame.xid(), IS_SLAVE);
        default -> passToTables(frame.xid(), frame.message());
      }
    }

    private void passToTables(int xid, ControllerMessage message) {
      tables.executeMessage(message).forEach(reply -> sendReply(xid, reply));
    }

    private void executeCommand(int xid, ControllerMessage.Command command) {
      ErrorReply error =
          role == Role.SLAVE
              ? IS_SLAVE
              : command instanceof AddRule(FlowRule added) && isRefusedAsFull.test(added)
                  ? TABLE_FULL
                  : (ErrorReply) tables.executeMessage(command).stream().findFirst().orElse(null);
      if (error == null) {
        deployment.notifyObservers(
            observer -> observer.onCommandExecuted(index, controllerId, role, command));
        deployment.notifyObservers(observer -> observer.onForwardingChanged(index));
        watchRounds();
      } else {
        hasRefusedAsFull |= error.equals(TABLE_FULL);
        if (command instanceof AddRule(FlowRule rule)
            && rule.isDropRule()
            && error.equals(TABLE_FULL)) {
          dropRuleRefusalNanos.put(
              Pipeline.getReservationMatch(rule.getKey()), deployment.getNanos());
        }
        sendReply(xid, error);
      }
      busy = true;
      deployment
          .getEvents()
          .schedule(
              commandNanos,
              () -> {
                busy = false;
                processMessages();
              });
    }

    private void changeRole(int xid, RoleRequest request) {
      if (request.role() != Role.NO_CHANGE) {
        if (request.generation() < generation) {
          sendReply(xid, STALE_GENERATION);
          return;
        }
        if (request.role() == Role.MASTER) {
          deployment.notifyObservers(observer ->
              observer.onMasterAccepted(index, controllerId, request.generation(), openedNanos));
          for (ControlConnection other : connections.values()) {
            if (!equals(other) && other.role == Role.MASTER) {
              other.role = Role.SLAVE;
              other.sendReply(0, new SwitchMessage.RoleStatus(Role.SLAVE));
            }
          }
        }
        generation = request.generation();
        role = request.role();
      }
      sendReply(xid, new SwitchMessage.RoleReply(role, generation));
    }

    private void answerRequest(int xid, ControllerMessage.Request request) {
      switch (request) {
        case HELLO -> sendReply(xid, new SwitchMessage.Hello(true));
        case HELLO_FAILED -> closeAtSwitch();
        case DISABLE_SLAVE_PORT_STATUS, ENABLE_SLAVE_PORT_STATUS ->
            asyncMasks.applySetAsync(SwitchTables.encodeMessage(request));
        case FEATURES -> sendReply(xid, new SwitchMessage.Features(index + 1, 0, 254));
        case CONFIG -> sendReply(xid, new SwitchMessage.Config(0, 0));
        case BARRIER -> sendReply(xid, SwitchMessage.Signal.BARRIER_REPLY);
        case ECHO -> sendReply(xid, SwitchMessage.Signal.ECHO_REPLY);
        case PORTS -> {
          sendReply(
              xid,
              new SwitchMessage.Ports(
                  upByPort.keySet().stream().map(SimulatedSwitch.this::describePort).toList(),
                  false));
          sendReply(
              xid,
              new SwitchMessage.Ports(
                  List.of(new Port(FlowRule.LOCAL_PORT, true, false, 0, index + 1)), true));
        }
        case PORT_STATISTICS ->
            sendReply(
                xid,
                new SwitchMessage.PortStatistics(
                    upByPort.keySet().stream().mapToInt(Integer::intValue).toArray(),
                    new long[upByPort.size()],
                    new long[upByPort.size()],
                    0,
                    true));
        case METER_FEATURES ->
            sendReply(xid, new SwitchMessage.MeterFeatures(hasUserspaceDatapath ? 8 : 1));
        default -> passToTables(xid, request);
      }
    }
  }
}
