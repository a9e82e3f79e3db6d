package org.netquorum.simulation;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.ControllerMessage.AddMeter;
import org.netquorum.southbound.openflow.ControllerMessage.AddRule;
import org.netquorum.southbound.openflow.ControllerMessage.DeleteMeter;
import org.netquorum.southbound.openflow.ControllerMessage.DeleteRule;
import org.netquorum.southbound.openflow.ControllerMessage.ModifyMeter;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.SwitchMessage;
import org.netquorum.southbound.openflow.SwitchMessage.ErrorReply;

/** The flow table and the meter table of one switch. */
public final class SwitchTables {
  private static final ErrorReply METER_EXISTS = new ErrorReply(12, 1);
  private static final ErrorReply INVALID_METER = new ErrorReply(12, 2);
  private static final ErrorReply UNKNOWN_METER = new ErrorReply(12, 3);

  private final Map<FlowMatch, FlowRule> rules = new LinkedHashMap<>();
  private final Map<Integer, SwitchMessage.Meter> meters = new TreeMap<>();

  public List<FlowRule> listRules() {
    return List.copyOf(rules.values());
  }

  public List<SwitchMessage.Meter> listMeters() {
    return List.copyOf(meters.values());
  }

  /** Returns the rate that {@code rule} admits, which is unlimited without a meter. */
  long getRateKbps(FlowRule rule) {
    return rule.meterId() == 0 ? Integer.MAX_VALUE : meters.get(rule.meterId()).rateKbps();
  }

  /** Returns the rule that takes a packet with the header fields of {@code packet}, or null. */
  FlowRule findRule(FlowMatch packet) {
    if (packet.isMpls()) {
      return rules.getOrDefault(packet, rules.get(FlowMatch.ofLabel(0, packet.label())));
    }
    return rules.values().stream()
        .filter(rule -> matchesPacket(rule.match(), packet))
        .max(Comparator.comparingInt(rule -> rule.match().getPriority()))
        .orElse(null);
  }

  static boolean matchesPacket(FlowMatch match, FlowMatch packet) {
    return !match.isMpls()
        && (match.inPort() == 0 || match.inPort() == packet.inPort())
        && (match.vlan() == 0 || match.vlan() == packet.vlan())
        && Integer.numberOfLeadingZeros(match.sourceAddress() ^ packet.sourceAddress())
            >= match.sourcePrefixLength()
        && Integer.numberOfLeadingZeros(match.destinationAddress() ^ packet.destinationAddress())
            >= match.destinationPrefixLength();
  }

  void clear() {
    rules.clear();
    meters.clear();
  }

  /** Returns the error, or null after success. {@code onRemoved} receives each deleted rule. */
  ErrorReply executeCommand(ControllerMessage.Command command, Consumer<FlowRule> onRemoved) {
    switch (command) {
      case AddRule(FlowRule rule) -> {
        if (rule.meterId() != 0 && !meters.containsKey(rule.meterId())) {
          return INVALID_METER;
        }
        rules.put(rule.match(), rule);
      }
      case DeleteRule delete -> removeRule(delete.key().match(), onRemoved);
      case AddMeter(int meterId, long rateKbps, long burstKilobits) -> {
        if (meters.putIfAbsent(meterId, new SwitchMessage.Meter(meterId, rateKbps, burstKilobits))
            != null) {
          return METER_EXISTS;
        }
      }
      case ModifyMeter(int meterId, long rateKbps, long burstKilobits) -> {
        if (meters.replace(meterId, new SwitchMessage.Meter(meterId, rateKbps, burstKilobits))
            == null) {
          return UNKNOWN_METER;
        }
      }
      case DeleteMeter(int meterId) -> {
        meters.remove(meterId);
        listRules().stream()
            .filter(rule -> rule.meterId() == meterId)
            .forEach(rule -> removeRule(rule.match(), onRemoved));
      }
      case ControllerMessage.DeleteForeignRule _ -> {
        // The tables hold no such rule, and deleting an absent rule succeeds.
      }
    }
    return null;
  }

  private void removeRule(FlowMatch match, Consumer<FlowRule> onRemoved) {
    FlowRule removed = rules.remove(match);
    if (removed != null) {
      onRemoved.accept(removed);
    }
  }
}
