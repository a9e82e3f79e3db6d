package org.netquorum.southbound;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.stream.Stream;
import org.netquorum.model.EventQueue;
import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.FlowKey;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.MessageDecoder;
import org.netquorum.southbound.openflow.MessageEncoder;
import org.netquorum.southbound.openflow.SwitchMessage;
import org.netquorum.switchmodel.AsyncMasks;
import org.netquorum.switchmodel.ErrorCode;
import org.netquorum.switchmodel.Meter;
import org.netquorum.switchmodel.MultipartReply;
import org.netquorum.switchmodel.OpenFlow;
import org.netquorum.switchmodel.Packet;
import org.netquorum.switchmodel.SwitchHost;
import org.netquorum.switchmodel.SwitchModel;
import org.netquorum.switchmodel.TableQueries;

/**
 * A {@link SwitchModel} in virtual time, behind the controller's codec: each message is encoded for
 * the model, and each reply is decoded. It starts as a plain switch.
 */
public final class SwitchTables implements SwitchHost {
  /** The ports and connections of the switch. */
  public interface Device {
    boolean isPortUp(int port);

    void transmitPacket(int port, Packet packet);

    /** {@code type} and {@code reason} are the arguments of {@link AsyncMasks#allowsMessage}. */
    void sendAsyncMessage(int type, int reason, SwitchMessage message);
  }

  private record Entry(
      org.netquorum.switchmodel.FlowRule modelRule, FlowRule rule, boolean isOnPath) {}

  private static final int METER_FLAG_KBPS = 1;
  private static final int METER_FLAG_BURST = 4;

  public final SwitchModel model = new SwitchModel(this);

  private final EventQueue events;
  private final Device device;
  private final Map<org.netquorum.switchmodel.FlowRule, FlowRule> decodedRules =
      new WeakHashMap<>();

  /** The model's rules in the order of their first addition. */
  private final Map<FlowKey, Entry> rulesByKey = new LinkedHashMap<>();

  /** The rules of {@link #listRules}, by the revision that created their reservation. */
  private final Map<Long, Map<FlowKey, FlowRule>> pathRulesByRevision = new HashMap<>();

  private boolean isMuted;

  public SwitchTables(EventQueue events, Device device) {
    this.events = events;
    this.device = device;
    model.setOpenVSwitchVersion(null);
  }

  /** Returns whether {@code rule} is ours, and belongs to no path: not even as a capacity probe. */
  public static boolean isStaticRule(FlowRule rule) {
    return rule.isOwn() && !isPathKey(rule.getKey());
  }

  private static boolean isPathKey(FlowKey key) {
    return key.match().isReservationMatch() || isSharedKey(key);
  }

  public static boolean isSharedKey(FlowKey key) {
    return key.table() != 0 && key.match().label() != 0;
  }

  /** Returns whether {@code command} writes or deletes a rule of {@link #isStaticRule}. */
  public static boolean isStaticCommand(ControllerMessage.Command command) {
    return switch (command) {
      case ControllerMessage.AddRule add -> isStaticRule(add.rule());
      case ControllerMessage.DeleteRule delete -> !isPathKey(delete.key());
      default -> false;
    };
  }

  public static ByteBuf encodeMessage(ControllerMessage message) {
    ByteBuf encoded = Unpooled.buffer();
    MessageEncoder.encode(0, message, encoded);
    return encoded;
  }

  /**
   * Executes a table change, a packet-out or a query of the tables, and returns the replies. A
   * listing has a part for each rule.
   */
  public List<SwitchMessage> executeMessage(ControllerMessage message) {
    ByteBuf request = encodeMessage(message);
    ByteBuf output = Unpooled.buffer();
    try {
      if (request.getUnsignedByte(1) == OpenFlow.MULTIPART_REQUEST) {
        MultipartReply reply = new MultipartReply(request, output);
        TableQueries.writeEntries(model, request, reply);
        reply.finish();
      } else {
        model.executeCommand(request);
      }
    } catch (ErrorCode.RejectedException exception) {
      OpenFlow.writeError(output.clear(), exception.error, request);
    }
    List<SwitchMessage> replies = new ArrayList<>();
    while (output.isReadable()) {
      SwitchMessage reply =
          MessageDecoder.decode(
              output.readSlice(output.getUnsignedShort(output.readerIndex() + 2)));
      if (reply instanceof SwitchMessage.Rules(List<FlowRule> rules, boolean last)) {
        rules.forEach(rule -> replies.add(new SwitchMessage.Rules(List.of(rule), false)));
        replies.add(new SwitchMessage.Rules(List.of(), last));
      } else {
        replies.add(reply);
      }
    }
    return replies;
  }

  /** Returns the rules of all writers and tables. */
  public List<FlowRule> listAllRules() {
    return rulesByKey.values().stream().map(Entry::rule).toList();
  }

  /** Returns our rules, without the static ones. */
  public List<FlowRule> listRules() {
    return streamRules().toList();
  }

  Stream<FlowRule> streamRules() {
    return rulesByKey.values().stream().filter(Entry::isOnPath).map(Entry::rule);
  }

  Stream<FlowRule> streamRules(long createdRevision) {
    return pathRulesByRevision.getOrDefault(createdRevision, Map.of()).values().stream();
  }

  /** Returns null if the switch has no such rule. */
  public FlowRule findRule(FlowKey key) {
    Entry entry = rulesByKey.get(key);
    return entry == null ? null : entry.rule();
  }

  /** Returns the model's entry for {@code key}, or null. */
  public org.netquorum.switchmodel.FlowRule findModelRule(FlowKey key) {
    Entry entry = rulesByKey.get(key);
    return entry == null ? null : entry.modelRule();
  }

  public List<SwitchMessage.Meter> listMeters() {
    return Arrays.stream(model.listMeterIds())
        .mapToObj(meterId -> {
          Meter meter = model.findMeter(meterId);
          return new SwitchMessage.Meter(meterId, meter.getRateKbps(), meter.getBurstKilobits());
        })
        .toList();
  }

  /**
   * Writes a rule as another connection would, with a meter of 1,000 kbit/s if it lacks its own.
   */
  public void putRule(FlowRule rule) {
    if (rule.meterId() != 0 && model.findMeter(rule.meterId()) == null) {
      putMeter(rule.meterId(), 1000, 0);
    }
    model.executeCommand(encodeMessage(new ControllerMessage.AddRule(rule)));
  }

  /** Removes the rule with {@code key}, if there is one, and tells no controller. */
  public void loseRule(FlowKey key) {
    if (rulesByKey.containsKey(key)) {
      isMuted = true;
      model.deleteRule(findModelRule(key));
      isMuted = false;
    }
  }

  /** Adds or modifies a meter; a {@code burstKilobits} of 0 leaves the burst to the switch. */
  public void putMeter(int meterId, long rateKbps, long burstKilobits) {
    int flags = METER_FLAG_KBPS | (burstKilobits == 0 ? 0 : METER_FLAG_BURST);
    model.putMeter(meterId, flags, rateKbps, (int) burstKilobits);
  }

  public void clear() {
    model.clear();
    rulesByKey.clear();
    pathRulesByRevision.clear();
  }

  /** Returns {@code rule} as the controller reads it from a listing. */
  public FlowRule decodeRule(org.netquorum.switchmodel.FlowRule rule) {
    return decodedRules.computeIfAbsent(
        rule,
        _ -> {
          // The header of a multipart reply of the type FLOW.
          ByteBuf listing =
              OpenFlow.writeHeader(Unpooled.buffer(), OpenFlow.MULTIPART_REPLY, 0, 0)
                  .writeShort(1)
                  .writeZero(6);
          rule.writeStatistics(listing, getTimeMicros());
          OpenFlow.finishMessage(listing, 0);
          return ((SwitchMessage.Rules) MessageDecoder.decode(listing.slice())).rules().getFirst();
        });
  }

  @Override
  public long getTimeMicros() {
    return events.getNanos() / 1000;
  }

  @Override
  public void schedule(long delayMicros, Runnable task) {
    events.schedule(delayMicros * 1000, task);
  }

  @Override
  public boolean isPortUp(int port) {
    return device.isPortUp(port);
  }

  @Override
  public void transmitPacket(int port, Packet packet) {
    device.transmitPacket(port, packet);
  }

  @Override
  public void sendAsyncMessage(int type, int reason, ByteBuf message) {
    if (!isMuted) {
      device.sendAsyncMessage(type, reason, MessageDecoder.decode(message.slice()));
    }
  }

  @Override
  public void onRuleAdded(org.netquorum.switchmodel.FlowRule rule) {
    FlowRule decoded = decodeRule(rule);
    Entry entry = new Entry(rule, decoded, decoded.isOwn() && !isStaticRule(decoded));
    removeFromIndex(rulesByKey.put(decoded.getKey(), entry));
    if (entry.isOnPath()) {
      pathRulesByRevision
          .computeIfAbsent(decoded.createdRevision(), _ -> new LinkedHashMap<>())
          .put(decoded.getKey(), decoded);
    }
  }

  @Override
  public void onRuleRemoved(org.netquorum.switchmodel.FlowRule rule, boolean isReplaced) {
    if (!isReplaced) {
      removeFromIndex(rulesByKey.remove(decodeRule(rule).getKey()));
    }
  }

  private void removeFromIndex(Entry entry) {
    if (entry != null && entry.isOnPath()) {
      pathRulesByRevision.get(entry.rule().createdRevision()).remove(entry.rule().getKey());
    }
  }
}
