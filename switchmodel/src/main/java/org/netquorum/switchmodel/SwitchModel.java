package org.netquorum.switchmodel;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The flow, meter and group tables of one switch, and their effect on packets. A message is a
 * buffer that holds exactly one, from index 0. One that is refused throws {@link
 * ErrorCode.RejectedException}, and changes nothing.
 */
public final class SwitchModel {
  public static final String DEFAULT_OPEN_VSWITCH_VERSION = "3.5.0";

  /** The limit of the kernel datapath. */
  public static final int DEFAULT_MAX_METER_COUNT = 199_999;

  private static final int REASON_DELETE = 2;
  private static final int REASON_GROUP_DELETE = 3;

  /** OpenFlow 1.3 has no reason for a rule that goes with its meter or is replaced. */
  private static final int NOT_REPORTED = -1;

  final SwitchHost host;
  final Int2ObjectOpenHashMap<Meter> meters = new Int2ObjectOpenHashMap<>(0);
  final Int2ObjectOpenHashMap<Group> groups = new Int2ObjectOpenHashMap<>(0);
  FlowTable table = new FlowTable();
  FlowCache cache = new FlowCache();

  private final Int2ObjectOpenHashMap<Group> cachedGroups = new Int2ObjectOpenHashMap<>(0);
  private final RuleTimeouts timeouts = new RuleTimeouts(this);

  // The configuration, which survives clear().
  private @Nullable String openVSwitchVersion = DEFAULT_OPEN_VSWITCH_VERSION;
  private long maxRuleCount = Long.MAX_VALUE;
  private int maxMeterCount = DEFAULT_MAX_METER_COUNT;
  private int extraFlowCount;

  public SwitchModel(SwitchHost host) {
    this.host = host;
  }

  /**
   * Sets the version in the switch's description. Null makes it a plain switch, which has no flow
   * cache, refuses the Nicira actions, and pushes and pops labels on tagged packets.
   */
  public void setOpenVSwitchVersion(@Nullable String version) {
    openVSwitchVersion = version;
  }

  public @Nullable String getOpenVSwitchVersion() {
    return openVSwitchVersion;
  }

  public boolean isOpenVSwitch() {
    return openVSwitchVersion != null;
  }

  /** A switch with this many rules in all tables refuses new ones, but accepts replacements. */
  public void setMaxRuleCount(long count) {
    maxRuleCount = count;
  }

  public void setMaxMeterCount(int count) {
    maxMeterCount = count;
  }

  public int getMaxMeterCount() {
    return maxMeterCount;
  }

  /**
   * The flow cache holds one flow per rule, and {@code count} more, which slow its rounds. A
   * positive {@code count} also gives a plain switch a flow cache.
   */
  public void setExtraFlowCount(int count) {
    completeRounds();
    extraFlowCount = count;
  }

  /** Discards all tables and the flow cache, as a restart does. The host gets no callback. */
  public void clear() {
    table = new FlowTable();
    cache = new FlowCache();
    meters.clear();
    groups.clear();
    cachedGroups.clear();
    timeouts.clear();
  }

  /** Executes a FLOW_MOD, METER_MOD, GROUP_MOD or PACKET_OUT. */
  public void executeCommand(ByteBuf message) {
    switch (message.getUnsignedByte(1)) {
      case OpenFlow.FLOW_MOD -> TableCommands.applyFlowMod(this, message);
      case OpenFlow.METER_MOD -> TableCommands.applyMeterMod(this, message);
      case OpenFlow.GROUP_MOD -> TableCommands.applyGroupMod(this, message);
      case OpenFlow.PACKET_OUT -> PacketMessages.executePacketOut(this, message);
      default -> throw new ErrorCode.RejectedException(ErrorCode.BAD_MESSAGE_TYPE);
    }
  }

  /** Forwards a packet that has arrived on its input port, to other ports and to controllers. */
  public void receivePacket(Packet packet) {
    Forwarding forwarding = tracePacket(packet, Lookup.TABLES);
    forwarding.rules().forEach(rule -> rule.usedMicros = host.getTimeMicros());
    PacketMessages.sendOutputs(this, forwarding);
  }

  /** Returns what the switch would do with {@code packet}, and sends nothing. */
  public Forwarding tracePacket(Packet packet, Lookup lookup) {
    return createPipeline(packet, lookup).runTable(0).getResult();
  }

  /** Returns what the switch would do with a packet that {@code rule} takes. */
  public Forwarding traceRule(FlowRule rule, Lookup lookup) {
    return createPipeline(rule.match.createPacket(), lookup).runRule(rule).getResult();
  }

  public int getRuleCount() {
    return table.getRuleCount();
  }

  public List<FlowRule> listRules() {
    return table.selectRules(/* cookie= */ 0, /* cookieMask= */ 0, _ -> true);
  }

  /** Returns the rules by which {@link Lookup#CACHE} forwards, which may have been removed. */
  public List<FlowRule> listCachedRules() {
    completeRounds();
    return hasFlowCache() ? table.listCachedRules() : listRules();
  }

  /** Returns whether the state of a port can change the output of a packet. */
  public boolean hasFailoverGroup() {
    return !groups.isEmpty()
        && groups.values().stream().anyMatch(group -> group.type() == Group.Type.FAST_FAILOVER);
  }

  public int getMeterCount() {
    return meters.size();
  }

  public int[] listMeterIds() {
    return meters.keySet().intStream().sorted().toArray();
  }

  public @Nullable Meter findMeter(int meterId) {
    return meters.get(meterId);
  }

  /** Adds a rule whose meter exists. It replaces the one with its table, priority and match. */
  public void addRule(FlowRule rule) {
    long nowMicros = completeRounds();
    FlowRule previous = table.findRule(rule.tableId, rule.priority, rule.match);
    ErrorCode.TABLE_FULL.require(previous != null || table.getRuleCount() < maxRuleCount);
    rule.addedMicros = nowMicros;
    rule.usedMicros = previous != null && isOpenVSwitch() ? previous.usedMicros : nowMicros;
    if (previous != null) {
      unlinkRule(previous);
      host.onRuleRemoved(previous, /* isReplaced= */ true);
    }
    table.addRule(rule);
    if (rule.meterId != 0) {
      meters.get(rule.meterId).rules.add(rule);
    }
    timeouts.addRule(rule);
    revalidate(
        endMicros -> {
          rule.cachedMicros = Math.min(rule.cachedMicros, endMicros);
          if (previous != null) {
            table.evictRule(previous);
          }
        },
        nowMicros);
    if (!hasFlowCache()) {
      rule.cachedMicros = nowMicros;
    }
    host.onRuleAdded(rule);
  }

  /** Deletes a rule of the tables, and reports that if its flags say so. */
  public void deleteRule(FlowRule rule) {
    removeRule(rule, REASON_DELETE);
  }

  /** Adds or modifies a meter. Unlike a rule, it takes effect at once. */
  public void putMeter(int meterId, int flags, long rateKbps, int burstKilobits) {
    ErrorCode.OUT_OF_METERS.require(meters.containsKey(meterId) || meters.size() < maxMeterCount);
    Meter meter = meters.computeIfAbsent(meterId, _ -> new Meter());
    meter.flags = flags;
    meter.rateKbps = rateKbps;
    meter.burstKilobits = burstKilobits;
    meter.rules.forEach(host::onMeterChanged);
  }

  /** Deletes a meter together with the rules that use it, as the specification requires. */
  public void deleteMeter(int meterId) {
    Meter meter = meters.get(meterId);
    if (meter != null) {
      List.copyOf(meter.rules).forEach(rule -> removeRule(rule, NOT_REPORTED));
      meters.remove(meterId);
    }
  }

  void putGroup(int groupId, Group group) {
    groups.put(groupId, group);
    revalidate(_ -> cachedGroups.put(groupId, group), completeRounds());
    host.onGroupChanged();
  }

  /** Deletes a group together with the rules that use it. */
  void deleteGroup(int groupId) {
    if (groups.remove(groupId) != null) {
      table
          .selectRules(
              new RuleFilter(OpenFlow.ALL_TABLES, FlowMatch.ANY, 0, 0, OpenFlow.ANY, groupId))
          .forEach(rule -> removeRule(rule, REASON_GROUP_DELETE));
      revalidate(_ -> cachedGroups.remove(groupId), completeRounds());
    }
  }

  @Nullable Group findGroup(int groupId, Lookup lookup) {
    return (lookup == Lookup.CACHE ? cachedGroups : groups).get(groupId);
  }

  void removeRule(FlowRule rule, int reason) {
    long nowMicros = completeRounds();
    unlinkRule(rule);
    revalidate(_ -> table.evictRule(rule), nowMicros);
    host.onRuleRemoved(rule, /* isReplaced= */ false);
    if (reason != NOT_REPORTED && (rule.flags & OpenFlow.FLAG_SEND_FLOW_REMOVED) != 0) {
      ByteBuf message = OpenFlow.writeHeader(Unpooled.buffer(96), OpenFlow.FLOW_REMOVED, 0, 0);
      message.writeLong(rule.cookie).writeShort(rule.priority);
      message.writeByte(reason).writeByte(rule.tableId);
      OpenFlow.writeDuration(message, rule.getAgeNanos(nowMicros));
      message.writeShort(rule.idleTimeoutSeconds).writeShort(rule.hardTimeoutSeconds);
      rule.match.encode(message.writeZero(16));
      OpenFlow.finishMessage(message, 0);
      host.sendAsyncMessage(OpenFlow.FLOW_REMOVED, reason, message);
    }
  }

  /** Brings the flow cache up to the current time, and returns that time. */
  public long completeRounds() {
    long nowMicros = host.getTimeMicros();
    cache.completeRounds(nowMicros, countCachedFlows());
    return nowMicros;
  }

  void revalidate(LongConsumer change, long nowMicros) {
    cache.addChange(change, nowMicros, countCachedFlows());
    timeouts.updateTimer(nowMicros);
  }

  /** Returns when {@link Lookup#CACHE} next changes, or {@link Long#MAX_VALUE} if it is current. */
  public long getRoundEndMicros() {
    completeRounds();
    return hasFlowCache() ? cache.getRoundEndMicros() : Long.MAX_VALUE;
  }

  private boolean hasFlowCache() {
    return isOpenVSwitch() || extraFlowCount > 0;
  }

  private int countCachedFlows() {
    return table.getRuleCount() + extraFlowCount;
  }

  private void unlinkRule(FlowRule rule) {
    table.removeRule(rule);
    if (rule.meterId != 0) {
      meters.get(rule.meterId).rules.remove(rule);
    }
  }

  private Pipeline createPipeline(Packet packet, Lookup lookup) {
    if (lookup == Lookup.TABLES || !hasFlowCache()) {
      return new Pipeline(this, packet, Lookup.TABLES);
    }
    completeRounds();
    return new Pipeline(this, packet, Lookup.CACHE);
  }
}
