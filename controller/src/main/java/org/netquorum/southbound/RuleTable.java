package org.netquorum.southbound;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.ReservationRecord;
import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.ControllerMessage.Command;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.SwitchMessage;
import org.netquorum.southbound.wire.HopId;

/**
 * The expected rules of one owned switch and, while a writer is attached, the rules that the switch
 * is known to hold. Nothing is written or confirmed without a writer.
 */
final class RuleTable {
  private final SwitchContext context;
  private final Map<FlowMatch, HopEntry> hops = new HashMap<>();
  private final Map<FlowMatch, IngressEntry> ingresses = new HashMap<>();
  private final IntSet accessPorts = new IntOpenHashSet(0);
  private MeterTable meters = new MeterTable();
  private @Nullable CommandWriter writer;

  RuleTable(SwitchContext context) {
    this.context = context;
  }

  void putHop(HopRule hop) {
    HopEntry entry = getHopEntry(hop.rule().match());
    entry.setExpected(hop);
    if (hop.rule().outLabel() == 0) {
      accessPorts.add(hop.rule().outPort());
    }
    enqueue(entry);
  }

  void removeHop(FlowMatch match) {
    HopEntry entry = hops.get(match);
    if (entry == null) {
      return; // The scan of the records has not reached this rule.
    }
    entry.setExpected(null);
    if (writer == null) {
      hops.remove(match);
    } else {
      writer.defer(entry);
    }
  }

  void putIngress(ReservationRecord record) {
    FlowMatch match = RuleLayout.getIngressMatch(record);
    IngressEntry entry = getIngressEntry(match);
    entry.putRecord(record);
    accessPorts.add(match.inPort());
    enqueue(entry);
  }

  void removeIngress(ReservationRecord record) {
    FlowMatch match = RuleLayout.getIngressMatch(record);
    IngressEntry entry = ingresses.get(match);
    if (entry == null) {
      return;
    }
    entry.removeRecord(record.slot());
    if (writer == null && !entry.hasRecords()) {
      ingresses.remove(match);
    }
    enqueue(entry);
  }

  /** Returns whether a reservation has entered or left the network on {@code port}. */
  boolean isAccessPort(int port) {
    return accessPorts.contains(port);
  }

  /** Returns whether the switch is fenced and reconciled, and holds the rule of {@code hop}. */
  boolean isInstalled(FlowMatch match, HopId hop) {
    HopEntry entry = hops.get(match);
    return writer != null && entry != null && entry.isInstalled(hop);
  }

  /**
   * Returns whether our own deletion explains the removal, which a switch may report after the
   * barrier reply.
   */
  boolean isRemovalExpected(FlowMatch match) {
    TableEntry entry = hops.containsKey(match) ? hops.get(match) : ingresses.get(match);
    if (entry == null || entry.stage == TableEntry.Stage.DELETING) {
      return true;
    }
    return writer != null && entry.stage != TableEntry.Stage.IN_FLIGHT && !entry.hasInstalledRule();
  }

  /** Records {@code actual} as the state of the switch, and queues the difference. */
  void attach(CommandWriter newWriter, TableContents actual) {
    writer = newWriter;
    meters = new MeterTable();
    actual.meters.forEach(meter -> meters.setRate(meter.meterId(), meter.rateKbps()));
    IntSet usedMeterIds = new IntOpenHashSet(actual.foreignMeterIds);
    for (FlowRule rule : actual.rules) {
      FlowMatch match = rule.match();
      if (match.isMpls() && match.inPort() != 0) {
        getHopEntry(match).setInstalled(rule);
      } else {
        getIngressEntry(match).setInstalled(rule);
        usedMeterIds.add(rule.meterId());
      }
    }
    actual.unrecognizedRules.forEach(deletion -> newWriter.enqueue(new Deletion(deletion)));
    hops.values().forEach(newWriter::enqueue);
    ingresses.values().forEach(newWriter::enqueue);
    for (SwitchMessage.Meter meter : actual.meters) {
      if (!usedMeterIds.contains(meter.meterId()) && MeterTable.hasOwnFormat(meter)) {
        releaseMeter(meter.meterId());
      }
    }
  }

  /** Forgets the state of the switch. */
  void detach() {
    writer = null;
    hops.values().forEach(HopEntry::reset);
    hops.values().removeIf(HopEntry::isEmpty);
    ingresses.values().forEach(IngressEntry::reset);
    ingresses.values().removeIf(entry -> !entry.hasRecords());
  }

  void enqueue(TableEntry entry) {
    if (writer != null) {
      writer.enqueue(entry);
    }
  }

  SwitchContext getContext() {
    return context;
  }

  MeterTable getMeters() {
    return meters;
  }

  /** Deletes a meter that no rule uses; its id is reused only after the switch has deleted it. */
  void releaseMeter(int meterId) {
    if (meters.getRate(meterId) == MeterTable.ABSENT) {
      meters.free(meterId);
    } else {
      Objects.requireNonNull(writer)
          .defer(new Deletion(new ControllerMessage.DeleteMeter(meterId)));
    }
  }

  /** Removes an entry that has no expected and no installed rule. */
  void removeEntry(FlowMatch match, TableEntry entry) {
    if (!hops.remove(match, entry)) {
      ingresses.remove(match, entry);
    }
  }

  private HopEntry getHopEntry(FlowMatch match) {
    return hops.computeIfAbsent(match, key -> new HopEntry(this, key));
  }

  private IngressEntry getIngressEntry(FlowMatch match) {
    return ingresses.computeIfAbsent(match, key -> new IngressEntry(this, key));
  }

  /** The deletion of a meter or of an unrecognized rule. */
  private final class Deletion extends TableEntry {
    private @Nullable Command command;

    Deletion(Command command) {
      this.command = command;
    }

    @Override
    @Nullable Command getNextCommand() {
      return command;
    }

    @Override
    void onSucceeded(Command executed) {
      command = null;
      if (executed instanceof ControllerMessage.DeleteMeter deletion) {
        meters.free(deletion.meterId());
      }
    }
  }
}
