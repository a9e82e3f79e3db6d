package org.netquorum.southbound;

import static org.netquorum.model.EventQueue.MILLISECOND;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.netquorum.model.RestrictedPorts;
import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.ControllerMessage.Command;
import org.netquorum.southbound.openflow.ControllerMessage.DeleteRule;
import org.netquorum.southbound.openflow.ControllerMessage.Request;
import org.netquorum.southbound.openflow.ControllerMessage.RoleRequest;
import org.netquorum.southbound.openflow.Dialect;
import org.netquorum.southbound.openflow.FlowKey;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.Instruction;
import org.netquorum.southbound.openflow.MatchField;
import org.netquorum.southbound.openflow.Pipeline;
import org.netquorum.southbound.openflow.Role;
import org.netquorum.southbound.openflow.RulePage;
import org.netquorum.southbound.openflow.SwitchConnection;
import org.netquorum.southbound.openflow.SwitchMessage;
import org.netquorum.southbound.openflow.SwitchMessage.ErrorReply;
import org.netquorum.southbound.openflow.SwitchMessage.Port;
import org.netquorum.southbound.openflow.SwitchMessage.Signal;
import org.netquorum.southbound.openflow.TestRules;
import org.netquorum.switchmodel.AsyncMasks;
import org.netquorum.switchmodel.Field;
import org.netquorum.switchmodel.Lookup;
import org.netquorum.switchmodel.OpenFlow;
import org.netquorum.switchmodel.Packet;
import org.netquorum.switchmodel.PortId;
import org.netquorum.switchmodel.SwitchModel;

/**
 * A switch with the role behaviour of Open vSwitch. It executes the commands between two barriers
 * in reverse order, which OpenFlow allows. Its collections of rules and meters are {@link
 * TableViews}.
 */
public final class FakeSwitch implements SwitchTables.Device {
  private static final long CABLE_DELAY_NANOS = 100_000;

  private record Sent(int xid, ControllerMessage message) {}

  public final int index;
  public final SwitchTables tables;

  /** The rules of reservations, at today's priorities. */
  public final Map<FlowMatch, FlowRule> rules;

  /** The IPv4 rules at the priorities of release 0.1.0. */
  final Map<FlowMatch, FlowRule> legacyRules;

  final Map<Integer, Long> meterRates;
  final Map<Integer, Long> meterBursts;

  /** The meters that a foreign rule in table 1 uses. */
  final List<Integer> foreignMeterIds;

  final List<FlowRule> foreignRules;
  final List<Integer> mplsDropPriorities;
  final Map<Integer, Boolean> upByPort = new TreeMap<>();

  /** The commands that succeeded, without those for static rules. */
  public final List<Command> executed = new ArrayList<>();

  public final List<Command> executedStaticCommands = new ArrayList<>();
  final List<Connection> connections = new ArrayList<>();
  String host = "192.0.2.1";

  /** Open vSwitch has a flow cache. A change applies from the next message on. */
  Dialect dialect = Dialect.STANDARD;

  String openVSwitchVersion = SwitchModel.DEFAULT_OPEN_VSWITCH_VERSION;

  /** Such a switch also executes commands in their order. */
  boolean hasUserspaceDatapath;

  RestrictedPorts restrictedPorts = RestrictedPorts.NONE;
  boolean exceedsDeclaredRuleLimit;
  long hardwareAddress;
  long portCreationNanos = -10_000 * MILLISECOND;
  long generation = -1;
  ErrorReply refusalError = new ErrorReply(5, 1); // OFPFMFC_TABLE_FULL
  Predicate<ControllerMessage> messageLoss = _ -> false;
  int restartCount;
  public int listingCount;
  boolean silent;
  boolean refusesDescription;
  boolean refusesStatistics;
  boolean ignoresStatistics;
  long statisticsDelayNanos;
  long nanosPerCommand;
  long removalDelayNanos;

  /** The most rules or meters in the reply to one request. */
  int maxListedCount;

  /** Whether an echo request bypasses the queued commands, as on a switch with a separate agent. */
  boolean prioritizesEchoes;

  long replyDelayNanos = MILLISECOND;

  /** These two see no command for a static rule. */
  Predicate<Command> refusal = _ -> false;

  SwitchMessage.Config config = new SwitchMessage.Config(0, 128);
  Runnable commandListener = () -> {};
  Predicate<Command> staticRefusal = _ -> false;
  private final DataPlaneFixture fixture;
  private final ArrayDeque<Runnable> backlog = new ArrayDeque<>();
  private boolean busy;
  private int connectionCount;

  FakeSwitch(DataPlaneFixture fixture, int index) {
    this.fixture = fixture;
    this.index = index;
    tables = new SwitchTables(fixture.events, this);
    rules = TableViews.viewRulesByMatch(tables, Pipeline::getKey);
    legacyRules =
        TableViews.viewRulesByMatch(
            tables,
            match -> new FlowKey(0, match.isMpls() ? -1 : match.getLegacyPriority(), match));
    meterRates = TableViews.viewMeterRates(tables);
    meterBursts = TableViews.viewMeterBursts(tables);
    foreignMeterIds =
        TableViews.viewRules(
            tables,
            rule -> !rule.isOwn() && rule.meterId() != 0,
            FlowRule::meterId,
            FakeSwitch::createForeignMeterRule);
    foreignRules = TableViews.viewRules(tables, rule -> !rule.isOwn(), rule -> rule, rule -> rule);
    mplsDropPriorities =
        TableViews.viewRules(
            tables, Pipeline::isMplsDropRule, FlowRule::priority, Pipeline::createMplsDropRule);
  }

  Connection connect(FakeController controller) {
    Connection connection = new Connection(controller);
    connections.add(connection);
    controller.scheduler.execute(
        () -> connection.handler = controller.southbound.accept(connection));
    return connection;
  }

  public Connection findConnection(FakeController controller) {
    return connections.stream().filter(c -> c.controller == controller).findFirst().orElse(null);
  }

  void restart() {
    List.copyOf(connections).forEach(Connection::close);
    tables.clear();
    generation = -1;
    restartCount++;
  }

  /** Rewrites the tables as release 0.1.0 would have left them, and closes all connections. */
  void revertToLegacyFormat() {
    List.copyOf(connections).forEach(Connection::close);
    meterBursts.clear();
    for (FlowRule rule : tables.listAllRules().stream().filter(FlowRule::isOwn).toList()) {
      tables.loseRule(rule.getKey());
      if (!rule.isDropRule() && !SwitchTables.isStaticRule(rule)) {
        tables.putRule(TestRules.toLegacyRule(rule));
      }
    }
  }

  /** Returns the rule of a reservation that takes an IPv4 packet, or null. */
  FlowRule findRule(int inPort, int vlan, int destinationAddress) {
    Packet packet =
        new Packet()
            .setField(Field.IN_PORT, inPort)
            .setField(Field.VLAN, vlan)
            .setField(Field.IPV4_DESTINATION, destinationAddress);
    return tables.model.tracePacket(packet, Lookup.TABLES).rules().stream()
        .map(tables::decodeRule)
        .filter(rule -> rule.isOwn() && !SwitchTables.isStaticRule(rule))
        .findFirst()
        .orElse(null);
  }

  /** Returns our rules, without the static ones. */
  List<FlowRule> listRules() {
    return tables.listRules();
  }

  private static FlowRule createForeignMeterRule(int meterId) {
    return TestRules.createForeignRule(
            1, 0, 0, FlowMatch.ANY.withField(MatchField.ofMetadata(meterId, 0xffffffffL)))
        .withInstructions(List.of(new Instruction.Meter(meterId)));
  }

  /** Deletes a reservation's rule, and reports that to the controllers. */
  void removeRule(FlowMatch match) {
    tables.executeMessage(new DeleteRule(Pipeline.getKey(match)));
  }

  /** Returns the number of buckets of the marker group. */
  int getMarker() {
    return ((SwitchMessage.GroupBucketCount) tables.executeMessage(Request.GROUPS).getFirst())
        .count();
  }

  void setMarker(int marker) {
    tables.executeMessage(new ControllerMessage.WriteMarker(marker, getMarker() == 0));
  }

  @Override
  public boolean isPortUp(int port) {
    return upByPort.getOrDefault(port, true);
  }

  @Override
  public void transmitPacket(int port, Packet packet) {
    PortId sender = new PortId(index, port);
    if (fixture.cabling.carriesPacket(sender, packet)) {
      PortId end = fixture.cabling.getPeer(sender);
      FakeSwitch receiver = fixture.getSwitch(end.switchIndex());
      fixture.events.schedule(
          CABLE_DELAY_NANOS,
          () -> {
            if (receiver.isPortUp(end.port())) {
              receiver.tables.model.receivePacket(packet.copyForPort(end.port()));
            }
          });
    }
  }

  @Override
  public void sendAsyncMessage(int type, int reason, SwitchMessage message) {
    Runnable report =
        () ->
            connections.stream()
                .filter(c -> c.asyncMasks.allowsMessage(type, reason, c.role == Role.SLAVE))
                .forEach(c -> c.reply(0, message));
    if (type == OpenFlow.FLOW_REMOVED && removalDelayNanos > 0) {
      fixture.events.schedule(removalDelayNanos, report);
    } else {
      report.run();
    }
  }

  void setPortUp(int port, boolean up) {
    upByPort.put(port, up);
    sendPortStatus(new Port(port, up));
  }

  void sendPortStatus(Port port) {
    sendAsyncMessage(
        OpenFlow.PORT_STATUS,
        OpenFlow.PORT_REASON_MODIFY,
        new SwitchMessage.PortStatus(port, false));
  }

  public void setSilent(boolean silent) {
    this.silent = silent;
    processBacklog();
  }

  private void processBacklog() {
    while (!silent && !busy && !backlog.isEmpty()) {
      backlog.remove().run();
    }
  }

  private ErrorReply execute(Command command) {
    boolean isStatic = SwitchTables.isStaticCommand(command);
    if ((isStatic ? staticRefusal : refusal).test(command)) {
      return refusalError;
    }
    List<SwitchMessage> errors = tables.executeMessage(command);
    if (!errors.isEmpty()) {
      return (ErrorReply) errors.getFirst();
    }
    if (isStatic) {
      executedStaticCommands.add(command);
    } else {
      executed.add(command);
      commandListener.run();
    }
    return null;
  }

  public final class Connection implements SwitchConnection {
    final FakeController controller;
    Role role = Role.EQUAL;
    boolean mutedAsSlave;
    int controllerId;
    int echoCount;
    int writeCount;
    private final long epochAtConnect = fixture.getVisibleEpoch(index);
    private final int sourcePort = ++connectionCount;
    private List<Sent> buffered = new ArrayList<>();
    private final AsyncMasks asyncMasks = new AsyncMasks();
    private Handler handler;
    private boolean closed;

    Connection(FakeController controller) {
      this.controller = controller;
    }

    @Override
    public void send(int xid, ControllerMessage message) {
      int position = buffered.size();
      while (message instanceof Command
          && !hasUserspaceDatapath
          && position > 0
          && buffered.get(position - 1).message() instanceof Command) {
        position--;
      }
      buffered.add(position, new Sent(xid, message));
      if (fixture.bug == SeededBug.WRITE_BEFORE_ROLE_REPLY
          && message instanceof RoleRequest request
          && request.role() == Role.MASTER) {
        reply(xid, new SwitchMessage.RoleReply(Role.MASTER, request.generation()));
      }
    }

    @Override
    public void flush() {
      List<Sent> messages = buffered;
      writeCount += messages.isEmpty() ? 0 : 1;
      buffered = new ArrayList<>();
      fixture.events.schedule(
          MILLISECOND,
          () -> {
            for (Sent sent : messages) {
              if (prioritizesEchoes && sent.message() == Request.ECHO) {
                process(sent.xid(), sent.message());
              } else {
                backlog.add(() -> process(sent.xid(), sent.message()));
              }
            }
            processBacklog();
          });
    }

    @Override
    public void close() {
      if (!closed) {
        closed = true;
        connections.remove(this);
        controller.scheduler.schedule(MILLISECOND, () -> handler.onClosed());
      }
    }

    @Override
    public String getRemoteAddress() {
      return host + ":" + sourcePort;
    }

    private void reply(int xid, SwitchMessage message) {
      if (!closed) {
        controller.scheduler.schedule(replyDelayNanos, () -> handler.onMessage(xid, message));
      }
    }

    private void process(int xid, ControllerMessage message) {
      if (closed || messageLoss.test(message)) {
        return;
      }
      tables.model.setOpenVSwitchVersion(
          dialect == Dialect.OPEN_VSWITCH ? openVSwitchVersion : null);
      switch (message) {
        case Request request -> answer(xid, request);
        case RoleRequest request -> changeRole(xid, request);
        case ControllerMessage.EchoReply _ -> {}
        case ControllerMessage.SetConfig request -> config = request.config();
        case ControllerMessage.SetControllerId request -> controllerId = request.controllerId();
        case ControllerMessage.WriteMarker _, ControllerMessage.PacketOut _
            when role == Role.SLAVE ->
            reply(xid, new ErrorReply(1, 10));
        case ControllerMessage.ListRulePage(RulePage page) -> {
          listingCount += (int) page.cookie() == 0 ? 1 : 0;
          passToTables(xid, message);
        }
        case Command command -> {
          ErrorReply error = role == Role.SLAVE ? new ErrorReply(1, 10) : execute(command);
          if (error == null) {
            fixture.invariants.checkCommand(FakeSwitch.this, role, command);
          } else if (fixture.bug != SeededBug.BARRIER_MEANS_SUCCESS) {
            reply(xid, error);
          }
          if (nanosPerCommand > 0) {
            busy = true;
            fixture.events.schedule(
                nanosPerCommand,
                () -> {
                  busy = false;
                  processBacklog();
                });
          }
        }
        default -> passToTables(xid, message);
      }
    }

    private void changeRole(int xid, RoleRequest request) {
      if (request.role() != Role.NO_CHANGE) {
        if (request.generation() < generation) {
          reply(xid, new ErrorReply(11, 0));
          return;
        }
        if (request.role() == Role.MASTER) {
          fixture.invariants.checkMaster(index, request.generation(), epochAtConnect);
          for (Connection other : connections) {
            if (other != this && other.role == Role.MASTER) {
              other.role = Role.SLAVE;
              other.reply(0, new SwitchMessage.RoleStatus(Role.SLAVE));
            }
          }
        }
        generation = request.generation();
        role = request.role();
      }
      reply(xid, new SwitchMessage.RoleReply(role, generation));
    }

    private void passToTables(int xid, ControllerMessage message) {
      int listedCount = 0;
      for (SwitchMessage part : tables.executeMessage(message)) {
        listedCount +=
            switch (part) {
              case SwitchMessage.Rules listing -> listing.rules().size();
              case SwitchMessage.Meters listing -> listing.meters().size();
              default -> 0;
            };
        reply(xid, part);
      }
      maxListedCount = Math.max(maxListedCount, listedCount);
    }

    private void answer(int xid, Request request) {
      switch (request) {
        case HELLO -> reply(xid, new SwitchMessage.Hello(true));
        case HELLO_FAILED -> close();
        case DISABLE_SLAVE_PORT_STATUS, ENABLE_SLAVE_PORT_STATUS -> {
          mutedAsSlave = request == Request.DISABLE_SLAVE_PORT_STATUS;
          asyncMasks.applySetAsync(SwitchTables.encodeMessage(request));
        }
        case METER_FEATURES ->
            reply(xid, new SwitchMessage.MeterFeatures(hasUserspaceDatapath ? 8 : 1));
        case DESCRIPTION -> {
          if (refusesDescription) {
            reply(xid, refusalError);
          } else {
            passToTables(xid, request);
          }
        }
        case FEATURES -> reply(xid, new SwitchMessage.Features(index + 1, 0, 254));
        case CONFIG -> reply(xid, config);
        case BARRIER -> reply(xid, Signal.BARRIER_REPLY);
        case ECHO -> {
          echoCount++;
          reply(xid, Signal.ECHO_REPLY);
        }
        case PORTS -> {
          upByPort.forEach((port, up) ->
              reply(xid, new SwitchMessage.Ports(List.of(new Port(port, up)), false)));
          reply(
              xid,
              new SwitchMessage.Ports(
                  List.of(new Port(FlowRule.LOCAL_PORT, true, false, 0, hardwareAddress)), true));
        }
        case PORT_STATISTICS -> {
          if (refusesStatistics) {
            reply(xid, new ErrorReply(1, 2)); // OFPBRC_BAD_MULTIPART
          } else if (statisticsDelayNanos > 0) {
            fixture
                .getController(1)
                .scheduler
                .schedule(
                    statisticsDelayNanos,
                    () ->
                        reply(
                            xid,
                            new SwitchMessage.PortStatistics(
                                new int[] {1}, new long[] {100}, new long[1], 0, true)));
          } else if (!ignoresStatistics) {
            long durationNanos = controller.scheduler.getNanos() - portCreationNanos;
            reply(
                xid,
                new SwitchMessage.PortStatistics(
                    new int[] {1}, new long[] {100}, new long[1], durationNanos, false));
            reply(
                xid,
                new SwitchMessage.PortStatistics(
                    new int[] {2}, new long[] {200}, new long[1], durationNanos, true));
          }
        }
        case RULES -> {
          listingCount++;
          passToTables(xid, request);
        }
        default -> passToTables(xid, request);
      }
    }
  }
}
