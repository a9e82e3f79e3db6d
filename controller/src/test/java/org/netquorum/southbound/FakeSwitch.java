package org.netquorum.southbound;

import static org.netquorum.model.EventQueue.MILLISECOND;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.ControllerMessage.AddMeter;
import org.netquorum.southbound.openflow.ControllerMessage.AddRule;
import org.netquorum.southbound.openflow.ControllerMessage.Command;
import org.netquorum.southbound.openflow.ControllerMessage.DeleteMeter;
import org.netquorum.southbound.openflow.ControllerMessage.DeleteRule;
import org.netquorum.southbound.openflow.ControllerMessage.ModifyMeter;
import org.netquorum.southbound.openflow.ControllerMessage.Request;
import org.netquorum.southbound.openflow.ControllerMessage.RoleRequest;
import org.netquorum.southbound.openflow.Dialect;
import org.netquorum.southbound.openflow.FlowKey;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.Instruction;
import org.netquorum.southbound.openflow.Pipeline;
import org.netquorum.southbound.openflow.Role;
import org.netquorum.southbound.openflow.RulePage;
import org.netquorum.southbound.openflow.SwitchConnection;
import org.netquorum.southbound.openflow.SwitchMessage;
import org.netquorum.southbound.openflow.SwitchMessage.ErrorReply;
import org.netquorum.southbound.openflow.SwitchMessage.Port;
import org.netquorum.southbound.openflow.SwitchMessage.Signal;
import org.netquorum.southbound.openflow.TestRules;

/**
 * A switch with the role behaviour of Open vSwitch. It executes the commands between two barriers
 * in reverse order, which OpenFlow allows.
 */
public final class FakeSwitch {
  private record Sent(int xid, ControllerMessage message) {}

  public final int index;
  public final Map<FlowMatch, FlowRule> rules = new LinkedHashMap<>();

  /** The IPv4 rules at the priorities of release 0.1.0. */
  final Map<FlowMatch, FlowRule> legacyRules = new LinkedHashMap<>();

  final Map<Integer, Long> meterRates = new TreeMap<>();
  final Map<Integer, Long> meterBursts = new TreeMap<>();
  final List<Integer> foreignMeterIds = new ArrayList<>();
  final List<FlowRule> foreignRules = new ArrayList<>();
  final Set<Integer> mplsDropPriorities = new TreeSet<>();
  final Map<Integer, Boolean> upByPort = new TreeMap<>();
  public final List<Command> executed = new ArrayList<>();
  final List<Connection> connections = new ArrayList<>();
  String host = "192.0.2.1";
  Dialect dialect = Dialect.STANDARD;
  long hardwareAddress;
  long portCreationNanos = -10_000 * MILLISECOND;
  long generation = -1;
  long marker;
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

  Predicate<Command> refusal = _ -> false;
  Runnable commandListener = () -> {};
  private final DataPlaneFixture fixture;
  private final ArrayDeque<Runnable> backlog = new ArrayDeque<>();
  private boolean busy;
  private int connectionCount;

  FakeSwitch(DataPlaneFixture fixture, int index) {
    this.fixture = fixture;
    this.index = index;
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
    rules.clear();
    legacyRules.clear();
    mplsDropPriorities.clear();
    meterRates.clear();
    meterBursts.clear();
    generation = -1;
    marker = 0;
    restartCount++;
  }

  /** Rewrites the tables as release 0.1.0 would have left them, and closes all connections. */
  void revertToLegacyFormat() {
    List.copyOf(connections).forEach(Connection::close);
    meterBursts.clear();
    rules.values().removeIf(FlowRule::isDropRule);
    rules.replaceAll((_, rule) -> TestRules.toLegacyRule(rule));
    for (FlowMatch match : List.copyOf(rules.keySet())) {
      if (!match.isMpls()) {
        legacyRules.put(match, rules.remove(match));
      }
    }
  }

  /** Returns the rule that takes an IPv4 packet, or null. */
  FlowRule findRule(int inPort, int vlan, int destinationAddress) {
    return listRules().stream()
        .filter(rule -> {
          FlowMatch match = rule.match();
          return !match.isMpls()
              && (match.inPort() == 0 || match.inPort() == inPort)
              && (match.vlan() == 0 || match.vlan() == vlan)
              && Integer.numberOfLeadingZeros(match.destinationAddress() ^ destinationAddress)
                  >= match.destinationPrefixLength();
        })
        .max(Comparator.comparingInt(FlowRule::priority))
        .orElse(null);
  }

  List<FlowRule> listRules() {
    return Stream.concat(rules.values().stream(), legacyRules.values().stream()).toList();
  }

  private List<FlowRule> listForeignRules() {
    return Stream.concat(
            foreignRules.stream(),
            foreignMeterIds.stream()
                .map(meterId ->
                    TestRules.createForeignRule(1, 0, 0, FlowMatch.ANY)
                        .withInstructions(List.of(new Instruction.Meter(meterId)))))
        .toList();
  }

  private List<FlowRule> selectForeignRules(RulePage page) {
    return listForeignRules().stream().filter(rule -> page.containsCookie(rule.cookie())).toList();
  }

  /** Those rules have the cookie of revision 0. */
  private List<Integer> selectMplsDropPriorities(RulePage page) {
    return page.containsRule(Pipeline.createDropRule(FlowMatch.ofLabel(0, 0), 0))
        ? List.copyOf(mplsDropPriorities)
        : List.of();
  }

  void removeRule(FlowMatch match) {
    FlowRule removed = rules.remove(match);
    if (removed != null) {
      Runnable report =
          () ->
              connections.stream()
                  .filter(c -> c.role != Role.SLAVE)
                  .forEach(c ->
                      c.reply(
                          0,
                          new SwitchMessage.RuleRemoved(
                              removed.getKey(),
                              removed.cookie(),
                              SwitchMessage.RuleRemoved.Reason.DELETE)));
      if (removalDelayNanos == 0) {
        report.run();
      } else {
        fixture.events.schedule(removalDelayNanos, report);
      }
    }
  }

  void setPortUp(int port, boolean up) {
    upByPort.put(port, up);
    sendPortStatus(new Port(port, up));
  }

  void sendPortStatus(Port port) {
    connections.stream()
        .filter(c -> c.role != Role.SLAVE || !c.mutedAsSlave)
        .forEach(c -> c.reply(0, new SwitchMessage.PortStatus(port, false)));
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
    if (refusal.test(command)) {
      return refusalError;
    }
    switch (command) {
      case AddRule(FlowRule rule) when Pipeline.isMplsDropRule(rule) ->
          mplsDropPriorities.add(rule.priority());
      case AddRule(FlowRule rule) -> {
        if (rule.meterId() != 0 && !meterRates.containsKey(rule.meterId())) {
          return new ErrorReply(12, 2);
        }
        (rule.priority() != rule.match().getPriority() ? legacyRules : rules)
            .put(rule.match(), rule);
      }
      case DeleteRule(FlowKey key) when key.match().equals(FlowMatch.ANY_MPLS) ->
          mplsDropPriorities.remove(key.priority());
      case DeleteRule(FlowKey key) when key.priority() != key.match().getPriority() ->
          legacyRules.remove(key.match());
      case DeleteRule(FlowKey key) -> removeRule(key.match());
      case AddMeter(int meterId, long rateKbps, long burstKilobits) -> {
        if (meterRates.putIfAbsent(meterId, rateKbps) != null) {
          return new ErrorReply(12, 1);
        }
        meterBursts.put(meterId, burstKilobits);
      }
      case ModifyMeter(int meterId, long rateKbps, long burstKilobits) -> {
        if (meterRates.replace(meterId, rateKbps) == null) {
          return new ErrorReply(12, 3);
        }
        meterBursts.put(meterId, burstKilobits);
      }
      case DeleteMeter(int meterId) -> {
        meterRates.remove(meterId);
        meterBursts.remove(meterId);
        legacyRules.values().removeIf(rule -> rule.meterId() == meterId);
        rules.values().removeIf(rule -> rule.meterId() == meterId);
      }
      case ControllerMessage.DeleteForeignRule delete ->
          foreignRules.removeIf(rule -> rule.getKey().equals(delete.key()));
    }
    executed.add(command);
    commandListener.run();
    return null;
  }

  public final class Connection implements SwitchConnection {
    final FakeController controller;
    Role role = Role.EQUAL;
    boolean mutedAsSlave;
    int echoCount;
    private final long epochAtConnect = fixture.getVisibleEpoch(index);
    private final int sourcePort = ++connectionCount;
    private List<Sent> buffered = new ArrayList<>();
    private Handler handler;
    private boolean closed;

    Connection(FakeController controller) {
      this.controller = controller;
    }

    @Override
    public void send(int xid, ControllerMessage message) {
      int position = buffered.size();
      while (message instanceof Command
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
      switch (message) {
        case Request request -> answer(xid, request);
        case RoleRequest request -> changeRole(xid, request);
        case ControllerMessage.EchoReply _, ControllerMessage.PacketOut _ -> {}
        case ControllerMessage.WriteMarker write -> {
          if (role == Role.SLAVE) {
            reply(xid, new ErrorReply(1, 10));
          } else if (write.addsGroup() == (marker == 0)) {
            marker = write.marker();
          } else {
            reply(xid, new ErrorReply(6, write.addsGroup() ? 0 : 8));
          }
        }
        case ControllerMessage.ListRulePage(RulePage page) -> {
          listingCount += (int) page.cookie() == 0 ? 1 : 0;
          replyWithRules(
              xid, page::containsRule, selectForeignRules(page), selectMplsDropPriorities(page));
        }
        case ControllerMessage.CountRulePage(RulePage page) ->
            reply(
                xid,
                new SwitchMessage.RuleCount(
                    listRules().stream().filter(page::containsRule).count()
                        + selectMplsDropPriorities(page).size()
                        + selectForeignRules(page).size()));
        case ControllerMessage.CountMeterRules(int meterId) ->
            reply(
                xid,
                new SwitchMessage.MeterRuleCount(
                    listRules().stream().filter(rule -> rule.meterId() == meterId).count()
                        + listForeignRules().stream()
                            .filter(rule -> rule.meterId() == meterId)
                            .count()));
        case ControllerMessage.ListMeter list ->
            replyWithMeters(xid, meterId -> meterId == list.meterId());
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

    private void replyWithRules(
        int xid, Predicate<FlowRule> filter, List<FlowRule> foreign, List<Integer> dropPriorities) {
      List<FlowRule> listed = listRules().stream().filter(filter).toList();
      maxListedCount = Math.max(maxListedCount, listed.size() + foreign.size());
      for (FlowRule rule : listed) {
        reply(xid, new SwitchMessage.Rules(List.of(rule), false));
      }
      reply(
          xid,
          new SwitchMessage.Rules(
              Stream.concat(
                      foreign.stream(), dropPriorities.stream().map(Pipeline::createMplsDropRule))
                  .toList(),
              true));
    }

    private void replyWithMeters(int xid, Predicate<Integer> filter) {
      List<SwitchMessage.Meter> meters =
          meterRates.keySet().stream()
              .filter(filter)
              .map(meterId ->
                  new SwitchMessage.Meter(
                      meterId, meterRates.get(meterId), meterBursts.getOrDefault(meterId, 0L)))
              .toList();
      maxListedCount = Math.max(maxListedCount, meters.size());
      reply(xid, new SwitchMessage.Meters(meters, true));
    }

    private void answer(int xid, Request request) {
      switch (request) {
        case HELLO -> reply(xid, new SwitchMessage.Hello(true));
        case HELLO_FAILED -> close();
        case DISABLE_SLAVE_PORT_STATUS, ENABLE_SLAVE_PORT_STATUS ->
            mutedAsSlave = request == Request.DISABLE_SLAVE_PORT_STATUS;
        case DESCRIPTION ->
            reply(xid, refusesDescription ? refusalError : new SwitchMessage.Description(dialect));
        case FEATURES -> reply(xid, new SwitchMessage.Features(index + 1, 0, 254));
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
                                new int[] {1}, new long[] {100}, 0, true)));
          } else if (!ignoresStatistics) {
            long durationNanos = controller.scheduler.getNanos() - portCreationNanos;
            reply(
                xid,
                new SwitchMessage.PortStatistics(
                    new int[] {1}, new long[] {100}, durationNanos, false));
            reply(
                xid,
                new SwitchMessage.PortStatistics(
                    new int[] {2}, new long[] {200}, durationNanos, true));
          }
        }
        case RULES -> {
          listingCount++;
          replyWithRules(xid, _ -> true, listForeignRules(), List.copyOf(mplsDropPriorities));
        }
        case RULE_COUNT ->
            reply(
                xid,
                new SwitchMessage.RuleCount(
                    listRules().size() + mplsDropPriorities.size() + listForeignRules().size()));
        case OWN_RULE_COUNT ->
            reply(xid, new SwitchMessage.RuleCount(listRules().size() + mplsDropPriorities.size()));
        case GROUPS -> reply(xid, new SwitchMessage.GroupBucketCount((int) marker));
        case METERS -> replyWithMeters(xid, _ -> true);
      }
    }
  }
}
