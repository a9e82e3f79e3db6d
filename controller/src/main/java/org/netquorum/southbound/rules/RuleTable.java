package org.netquorum.southbound.rules;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.ReservationRecord;
import org.netquorum.southbound.SwitchContext;
import org.netquorum.southbound.confirmation.IngressGate;
import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.ControllerMessage.Command;
import org.netquorum.southbound.openflow.Dialect;
import org.netquorum.southbound.openflow.FlowKey;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.Pipeline;
import org.netquorum.southbound.openflow.SwitchMessage;
import org.netquorum.southbound.wire.HopId;

/**
 * The expected rules of one owned switch and, while a writer is attached, the rules that the switch
 * is known to hold. Nothing is written or confirmed without a writer.
 */
public final class RuleTable {
  private final int switchIndex;
  private final SwitchContext context;
  private final Long2ObjectOpenHashMap<HopEntry> hops = new Long2ObjectOpenHashMap<>(0);
  private final Map<FlowMatch, IngressEntry> ingresses = new HashMap<>();
  private IngressOrder ingressOrder = new IngressOrder();
  private RefusedMatchGuard refusedMatches = new RefusedMatchGuard();
  private MplsDropEntry mplsDrop = new MplsDropEntry(List.of());
  private Pipeline pipeline = new Pipeline(Dialect.STANDARD, Pipeline.DEFAULT_HANDOFF_TABLE);
  private MeterTable meters;
  private @Nullable CommandWriter writer;
  private boolean hasOmittedRules;
  private long attachNanos;

  /** The listed rules of table 0 with our cookie and no entry, until they are deleted. */
  private long unrecognizedRuleCount;

  public RuleTable(int switchIndex, SwitchContext context) {
    this.switchIndex = switchIndex;
    this.context = context;
    meters = new MeterTable(context.firstMeterId().getAsInt(), context.meterBurst());
  }

  /** {@code awaited} tells whether the ingress may be waiting for the confirmation of the hop. */
  void putHop(HopRule rule, boolean awaited, boolean isInterrupted) {
    HopEntry entry = getHopEntry(rule.getKey());
    entry.setCommitted(rule, awaited, isInterrupted);
    enqueue(entry);
  }

  void removeHop(long key) {
    HopEntry entry = hops.get(key);
    if (entry != null) { // Otherwise the scan of the records has not reached this rule.
      entry.setCommitted(null, /* awaited= */ false, /* isInterrupted= */ false);
      updateHop(key, entry);
    }
  }

  /** Installs {@code earlyRule} if the switch is reconciled and nothing else uses the match. */
  public void putEarlyRule(EarlyRule earlyRule) {
    long key = earlyRule.rule().getKey();
    if (writer != null && !hops.containsKey(key)) {
      HopEntry entry = getHopEntry(key);
      entry.setEarlyRule(earlyRule);
      writer.enqueue(entry);
    }
  }

  /** The log entry of {@code earlyRule} is decided, and its committed rules were put. */
  public void removeEarlyRule(EarlyRule earlyRule) {
    long key = earlyRule.rule().getKey();
    HopEntry entry = hops.get(key);
    if (entry != null && earlyRule.equals(entry.getEarlyRule())) {
      entry.setEarlyRule(null);
      updateHop(key, entry);
    }
  }

  /** Keeps the early rules of a table of the same epoch, since they may be confirmed. */
  public void copyEarlyRules(RuleTable previous) {
    for (HopEntry entry : previous.hops.values()) {
      EarlyRule earlyRule = entry.getEarlyRule();
      if (earlyRule != null) {
        getHopEntry(earlyRule.rule().getKey()).setEarlyRule(earlyRule);
      }
    }
  }

  public void putIngress(ReservationRecord record) {
    FlowMatch match = RuleLayout.getIngressMatch(record);
    IngressEntry entry = getIngressEntry(match);
    entry.putRecord(record);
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

  /** Returns whether the switch is fenced and reconciled, and holds the rule of {@code hop}. */
  public boolean isInstalled(long key, HopId hop) {
    HopEntry entry = hops.get(key);
    return writer != null && entry != null && entry.isInstalled(hop);
  }

  /**
   * Returns whether the removed rule is not needed. A switch may report our own deletion long after
   * the barrier reply, when the match already has the rule of another reservation.
   */
  public boolean isRemovalExpected(SwitchMessage.RuleRemoved removed) {
    FlowKey key = removed.key();
    TableEntry entry =
        key.match().isReservationMatch() && key.equals(Pipeline.getKey(key.match()))
            ? findEntry(key.match())
            : null;
    return entry == null
        || !entry.needsCookie(removed.createdRevision())
        || (writer != null
            && entry.stage != TableEntry.Stage.IN_FLIGHT
            && !entry.hasInstalledRule());
  }

  private @Nullable TableEntry findEntry(FlowMatch match) {
    return isHopMatch(match) ? hops.get(HopRule.createKey(match)) : ingresses.get(match);
  }

  /**
   * Returns whether the switch is known to hold, or may just have added, a rule with the match and
   * priority of {@code rule}.
   */
  boolean isKnownRule(FlowRule rule) {
    TableEntry entry = findEntry(rule.match());
    if (entry != null && entry.stage == TableEntry.Stage.IN_FLIGHT) {
      return true;
    }
    return entry instanceof IngressEntry ingress
        ? ingress.holdsPriorityOf(rule)
        : entry != null && entry.hasInstalledRule();
  }

  /** Returns whether the switch is known to hold exactly {@code rule}. */
  boolean isInstalled(FlowRule rule) {
    TableEntry entry = findEntry(rule.match());
    return entry != null && rule.equals(entry.getInstalledRule());
  }

  /** Returns whether the known rules explain {@code ruleCount} rules with our cookie in table 0. */
  boolean matchesRuleCount(long ruleCount) {
    long knownCount =
        unrecognizedRuleCount
            + mplsDrop.copyInstalledPriorities().size()
            + hops.values().stream().filter(HopEntry::hasInstalledRule).count()
            + ingresses.values().stream().mapToInt(IngressEntry::countInstalledRules).sum();
    return hasOmittedRules ? ruleCount >= knownCount : ruleCount == knownCount;
  }

  /** Records {@code actual} as the state of the switch, and queues the difference. */
  public void attach(CommandWriter newWriter, TableContents actual, Pipeline newPipeline) {
    pipeline = newPipeline;
    writer = newWriter;
    hasOmittedRules = actual.hasOmittedRules;
    attachNanos = context.scheduler().getNanos();
    for (FlowRule rule : actual.rules) {
      FlowMatch match = rule.match();
      if (isHopMatch(match)) {
        getHopEntry(HopRule.createKey(match)).setInstalled(rule);
      } else {
        getIngressEntry(match).addListedRule(rule);
      }
    }
    MeterTable previousMeters = meters;
    meters = new MeterTable(context.firstMeterId().getAsInt(), context.meterBurst());
    MeterClassifier classifier =
        new MeterClassifier(actual, previousMeters, meters, context, pipeline);
    for (IngressEntry entry : ingresses.values()) {
      FlowRule rule = entry.getInstalledRule();
      if (rule != null) {
        classifier.addIngressRule(rule, entry);
      }
    }
    classifier.classifyMeters();
    unrecognizedRuleCount = actual.unrecognizedRules.size();
    actual.unrecognizedRules.forEach(
        rule -> newWriter.enqueue(new Deletion(new ControllerMessage.DeleteRule(rule.getKey()))));
    mplsDrop = new MplsDropEntry(actual.mplsDropPriorities);
    updateMplsDrop(actual.foreignRules);
    hops.values().forEach(newWriter::enqueueAfterListing);
    ingresses.values().forEach(newWriter::enqueueAfterListing);
    for (SwitchMessage.Meter meter : actual.meters) {
      if (classifier.isOrphan(meter)) {
        releaseMeter(meter.meterId());
      }
    }
  }

  /** {@code foreignRules} must include all those of table 0. */
  void updateMplsDrop(List<FlowRule> foreignRules) {
    mplsDrop.setForeignRules(
        context.inventory().get().isSwitchRemoved(switchIndex) ? List.of() : foreignRules);
    if (mplsDrop.getNextCommand() != null) {
      enqueue(mplsDrop);
    }
  }

  MplsDropEntry getMplsDrop() {
    return mplsDrop;
  }

  /** Returns whether the switch is known to hold no rule for the hop match {@code key}. */
  boolean isHopAbsent(long key) {
    return writer != null && !hasOmittedRules && !hops.containsKey(key);
  }

  /** Returns whether {@code rule} is a hop rule whose match this table does not know. */
  public boolean isSurplusHop(FlowRule rule) {
    return isHopMatch(rule.match()) && !hops.containsKey(HopRule.createKey(rule.match()));
  }

  /** See {@link IngressGate#suspendWait}. */
  public void suspendHopWaits() {
    ingresses.values().forEach(IngressEntry::suspendHopWaits);
  }

  /** Forgets the state of the switch. */
  public void detach() {
    writer = null;
    ingressOrder = new IngressOrder();
    refusedMatches = new RefusedMatchGuard();
    hops.values().forEach(HopEntry::reset);
    hops.values().removeIf(entry -> entry.getTarget() == null);
    ingresses.values().forEach(IngressEntry::reset);
    ingresses.values().removeIf(entry -> !entry.hasRecords());
  }

  void enqueue(TableEntry entry) {
    if (writer != null) {
      writer.enqueue(entry);
    }
  }

  /** Returns a new, mutable set of the installed rules that no command in flight changes. */
  Set<FlowRule> collectInstalledRules() {
    return Stream.<TableEntry>concat(hops.values().stream(), ingresses.values().stream())
        .filter(entry ->
            entry.stage != TableEntry.Stage.IN_FLIGHT && entry.stage != TableEntry.Stage.DELETING)
        .map(TableEntry::getInstalledRule)
        .filter(Objects::nonNull)
        .collect(Collectors.toCollection(HashSet::new));
  }

  /** Returns the matches of the expected rules, and of those that await their deletion. */
  List<FlowMatch> listMatches() {
    return Stream.concat(
            ingresses.keySet().stream(), hops.keySet().longStream().mapToObj(HopRule::createMatch))
        .toList();
  }

  boolean isEmpty() {
    return hops.isEmpty() && ingresses.isEmpty();
  }

  /** Until this time, an earlier owner or session may have changed any rule. */
  long getAttachNanos() {
    return attachNanos;
  }

  Pipeline getPipeline() {
    return pipeline;
  }

  SwitchContext getContext() {
    return context;
  }

  IngressOrder getIngressOrder() {
    return ingressOrder;
  }

  RefusedMatchGuard getRefusedMatches() {
    return refusedMatches;
  }

  public MeterTable getMeters() {
    return meters;
  }

  /** Deletes a meter once no rule uses it; its id is reused only after the deletion. */
  void releaseMeter(int meterId) {
    if (meters.getRate(meterId) == MeterTable.ABSENT) {
      meters.free(meterId);
    } else if (meters.markReleased(meterId)) {
      enqueue(new Deletion(new ControllerMessage.DeleteMeter(meterId)));
    }
  }

  /** Removes an entry that has no expected and no installed rule. */
  void removeHopEntry(long key, HopEntry entry) {
    hops.remove(key, entry);
  }

  /** Removes an entry that has no record and no installed rule. */
  void removeIngressEntry(FlowMatch match, IngressEntry entry) {
    ingresses.remove(match, entry);
  }

  private static boolean isHopMatch(FlowMatch match) {
    return match.isMpls() && match.inPort() != 0;
  }

  private void updateHop(long key, HopEntry entry) {
    if (writer == null && entry.getTarget() == null) {
      hops.remove(key);
    }
    enqueue(entry);
  }

  private HopEntry getHopEntry(long key) {
    return hops.computeIfAbsent(key, _ -> new HopEntry(this, key));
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
    boolean needsGracePeriod() {
      return command instanceof ControllerMessage.DeleteMeter;
    }

    /** A repair may need the table entry of an unrecognized rule. */
    @Override
    boolean isUrgent() {
      return command instanceof ControllerMessage.DeleteRule;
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
      } else if (executed instanceof ControllerMessage.DeleteRule) {
        unrecognizedRuleCount--;
      }
    }
  }
}
