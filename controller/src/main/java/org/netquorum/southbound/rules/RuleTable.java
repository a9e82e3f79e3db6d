package org.netquorum.southbound.rules;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Gate;
import org.netquorum.model.ProbeResult;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.TableKind;
import org.netquorum.southbound.channel.SwitchChannel;
import org.netquorum.southbound.confirmation.FlowCache;
import org.netquorum.southbound.confirmation.RevalidationTracker;
import org.netquorum.southbound.confirmation.RuleId;
import org.netquorum.southbound.confirmation.SentinelPool;
import org.netquorum.southbound.confirmation.SwitchConnectionId;
import org.netquorum.southbound.foreign.ForeignRules;
import org.netquorum.southbound.openflow.FlowKey;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.GateRules;
import org.netquorum.southbound.openflow.Pipeline;
import org.netquorum.southbound.openflow.PurgeRules;
import org.netquorum.southbound.openflow.SwitchMessage;
import org.netquorum.southbound.openflow.TransitRules;
import org.netquorum.southbound.rules.TableEntry.Stage;

/**
 * The entries of one owned switch. What they desire outlasts connections. What the switch holds is
 * known only while a {@link Reconciler} is attached, and nothing is written or confirmed without.
 */
public final class RuleTable {
  private static final long NO_HOP = -1;

  /** What is valid from one listing until the next. */
  private record Attachment(
      Reconciler reconciler,
      SwitchConnectionId connectionId,
      SwitchChannel channel,
      Pipeline pipeline,
      PurgeEntry cache,
      HostIsolation isolation,
      SentinelPool sentinels,
      RevalidationTracker revalidations,
      MeterTable meters,
      OverlapGuard overlapGuard,
      StaticRuleSet staticRules,
      GateTracker gates,
      PeerGuard peerGuard,
      LostTrafficEnforcer lostTraffic) {}

  private final int switchIndex;
  private final RuleContext context;
  private final Long2ObjectOpenHashMap<HopEntry> hops = new Long2ObjectOpenHashMap<>(0);
  private final Map<FlowMatch, IngressEntry> ingresses = new HashMap<>();
  private final Map<FlowKey, FixedEntry> fixedEntries = new LinkedHashMap<>();
  private @Nullable Attachment attachment;
  private boolean isAwaited;
  private Runnable awaitedListener = () -> {};

  /** The inputs of the static rules. */
  private List<FlowRule> listedRules = List.of();

  private List<FlowRule> temporaryRules = List.of();
  private List<Gate> gates = List.of();
  private Set<Integer> unusedLinks = Set.of();
  private long graphRevision;

  public RuleTable(int switchIndex, RuleContext context) {
    this.switchIndex = switchIndex;
    this.context = context;
  }

  public void putHop(HopRule rule, EntryPriority priority) {
    checkGraphRevision();
    HopEntry entry = getHopEntry(createKey(rule.getId()));
    entry.setCommitted(rule, priority);
    enqueue(entry);
  }

  /** Does nothing if the match has a rule of another revision by now. */
  public void removeHop(RuleId id, long revision) {
    HopEntry entry = hops.get(createKey(id));
    HopRule committed = entry == null ? null : entry.getCommitted();
    if (entry != null && committed != null && committed.rule().revision() == revision) {
      entry.setCommitted(null, EntryPriority.NEW);
      enqueueOrRemove(entry);
    }
  }

  /**
   * The rule is unknown if it got no early entry, or the scan of the records has not reached it.
   */
  public void subscribe(RuleId id, Subscription subscription) {
    HopEntry entry = hops.get(createKey(id));
    if (entry != null) {
      checkGraphRevision();
      entry.raisePriority(subscription.priority());
      if (subscription.priority() != EntryPriority.CONFIRMED
          && !entry.wasConfirmed(subscription.controllerId(), subscription.decision())) {
        entry.subscribe(subscription.controllerId());
        if (subscription.isRequested() && entry.hasSubscribers()) {
          markRequested(entry);
        }
      }
    }
  }

  private void markRequested(RuleEntry entry) {
    if (!entry.isRequested && attachment != null) {
      attachment.reconciler().promoteEntry(entry);
    }
    entry.isRequested = true;
    markAwaited();
  }

  private void markAwaited() {
    if (attachment == null && !isAwaited) {
      isAwaited = true;
      awaitedListener.run();
    }
  }

  /** Returns whether a write or a source switch waits for the next {@link #attach}. */
  public boolean isAwaited() {
    return isAwaited;
  }

  /** {@code listener} runs when {@link #isAwaited} becomes true. */
  public void setAwaitedListener(Runnable listener) {
    awaitedListener = listener;
  }

  public void answerQuery(RuleId id, int controllerId) {
    HopEntry entry = hops.get(createKey(id));
    if (entry != null) {
      checkGraphRevision();
      entry.subscribe(controllerId);
      markAwaited();
    }
  }

  private long createKey(RuleId id) {
    return HopRule.createKey(context.inventory().get(), id);
  }

  /** Rules that are not booked must leave a quarter of the limit to those that are. */
  boolean hasUnbookedRuleEntry() {
    return 4L * (hops.size() + ingresses.size() + fixedEntries.size() + 1)
        <= 3L * getAttachment().reconciler().getOccupancy(TableKind.RULES).getLimit().get();
  }

  /** Installs {@code earlyRule} if the switch is reconciled and nothing else uses the match. */
  public void putEarlyRule(EarlyRule earlyRule) {
    long key = createKey(earlyRule.hop().getId());
    if (attachment != null && !hops.containsKey(key) && hasUnbookedRuleEntry()) {
      checkGraphRevision();
      HopEntry entry = getHopEntry(key);
      entry.setEarlyRule(earlyRule);
      enqueue(entry);
    }
  }

  /** The log entry of {@code earlyRule} is decided, and its committed rules were put. */
  public void removeEarlyRule(EarlyRule earlyRule) {
    HopEntry entry = hops.get(createKey(earlyRule.hop().getId()));
    if (entry != null && earlyRule.equals(entry.getEarlyRule())) {
      entry.setEarlyRule(null);
      enqueueOrRemove(entry);
    }
  }

  /** Keeps the early rules of a table of the same epoch, since they may be confirmed. */
  public void copyEarlyRules(RuleTable previous) {
    for (HopEntry entry : previous.hops.values()) {
      EarlyRule earlyRule = entry.getEarlyRule();
      if (earlyRule != null) {
        getHopEntry(createKey(earlyRule.hop().getId())).setEarlyRule(earlyRule);
      }
    }
  }

  public void putIngress(ReservationRecord record) {
    checkGraphRevision();
    IngressEntry entry = getIngressEntry(RuleLayout.getIngressMatch(record));
    entry.putRecord(record);
    if (attachment != null && getIsolation().onRecordPut(record)) {
      checkIsolation();
    }
    if (record.awaitedRevision() != 0 || record.legs().getFirst().confirmedRevision() == 0) {
      markRequested(entry);
    } else {
      entry.isRequested = false;
    }
    enqueue(entry);
  }

  /**
   * Returns the meter, without its burst, of the ingress rule that the switch holds for the
   * reservation that {@code createdRevision} created, or null. Requires an attached table.
   */
  public SwitchMessage.@Nullable Meter findIngressMeter(FlowMatch match, long createdRevision) {
    IngressEntry entry = ingresses.get(match);
    FlowRule rule = entry == null ? null : entry.getInstalledRule();
    return rule == null || rule.meterId() == 0 || !rule.hasCookieOf(createdRevision)
        ? null
        : new SwitchMessage.Meter(rule.meterId(), getMeters().getRate(rule.meterId()), 0);
  }

  /** Follows {@link #putIngress} of a record with a standby path, in the same task. */
  public void putPrimaryRules(ReservationRecord record, ReturnGuard.PrimaryRules rules) {
    getIngressEntry(RuleLayout.getIngressMatch(record)).setPrimaryRules(rules);
  }

  public void removeIngress(ReservationRecord record) {
    IngressEntry entry = ingresses.get(RuleLayout.getIngressMatch(record));
    if (entry != null) {
      entry.removeRecord(record);
      if (attachment != null) {
        getIsolation().onRecordRemoved(record);
      }
      enqueueOrRemove(entry);
    }
  }

  /** {@code rules} are the foreign rules of a listing, and ours that no reservation has. */
  public void setListedRules(List<FlowRule> rules) {
    setForeignRules(new ForeignRules(getPipeline(), rules));
    updateStaticRules().forEach(this::enqueue);
  }

  private void setForeignRules(ForeignRules foreign) {
    listedRules = foreign.listStaticRuleInputs();
    getStaticRules().setForeignRules(foreign);
  }

  /**
   * Gives a new link its static rules, and removes the limit of a link whose source is listed.
   * Callers check that before a path can cross the link.
   */
  public void checkGraphRevision() {
    if (attachment != null) {
      attachment.lostTraffic().checkPolicy();
    }
    if (attachment != null && graphRevision != context.inventory().get().getGraphRevision()) {
      updateStaticRules().forEach(this::enqueue);
    }
  }

  /**
   * Follows the cluster version, the tenants' ports and the bookings. Requires an attached table.
   */
  public void checkIsolation() {
    if (getIsolation().updateInputs(ingresses.values(), /* enqueuesEntries= */ true)) {
      updateStaticRules().forEach(this::enqueue);
    }
  }

  /** Returns whether a foreign rule can get a label filter. Requires an attached table. */
  public boolean addsLabelFilters() {
    return getIsolation().permitsRule(/* isInstalled= */ false);
  }

  /** Adapts the static rules to probe results and bookings, whose changes cause no call. */
  public void checkPorts() {
    if (attachment != null) {
      attachment.lostTraffic().checkPolicy();
    }
    if (attachment != null
        && (attachment.peerGuard().updateBlockedPorts()
            || getGates().updateVacatedPorts(unusedLinks))) {
      updateStaticRules().forEach(this::enqueue);
    }
  }

  /**
   * Returns whether the port of the outgoing {@code link}, whose peer a probe has just verified,
   * accepts labels. If not, {@code retry} runs once it does, unless the switch is not listed.
   */
  public boolean awaitSegmentEntry(int link, Runnable retry) {
    Inventory inventory = context.inventory().get();
    if (gates.isEmpty() && !PeerGuard.touchesRemovedLink(inventory, link)) {
      return true;
    }
    checkGraphRevision();
    checkPorts();
    return attachment != null
        && getStaticRules()
            .awaitRule(TransitRules.getSegmentEntryKey(inventory.getSourcePort(link)), retry);
  }

  /** Returns whether a rule of a freed path may still output on the outgoing {@code link}. */
  public boolean mayOutputUnbooked(int link) {
    Inventory inventory = context.inventory().get();
    int port = inventory.getSourcePort(link);
    return PeerGuard.touchesRemovedLink(inventory, link)
        && !context.isLinkBooked().test(link)
        && (attachment == null
            || ingresses.values().stream()
                .flatMap(entry -> Stream.of(entry.getInstalledRule(), entry.getSupersededRule()))
                .anyMatch(rule -> rule != null && rule.outPort() == port));
  }

  /** Returns whether a per-hop rule that is desired or installed matches {@code inPort}. */
  boolean hasHopRule(int inPort) {
    return hops.keySet().longStream().anyMatch(key -> HopRule.getInPort(key) == inPort);
  }

  private List<FixedEntry> updateStaticRules() {
    Inventory inventory = context.inventory().get();
    graphRevision = inventory.getGraphRevision();
    List<FlowRule> rules =
        new ArrayList<>(
            StaticRules.compute(
                getPipeline(),
                inventory,
                switchIndex,
                listedRules,
                unusedLinks,
                getIsolation().getClusterVersion()));
    getAttachment().channel().updateControllerId(getIsolation().getClusterVersion());
    getIsolation().addStaticRules(rules, listedRules, ingresses.values());
    PurgeEntry purge = getPurgeEntry();
    if (purge.setEnabled(
        purge.isNeeded() && getIsolation().permitsRule(purge.hasInstalledRule()))) {
      enqueue(purge);
    }
    PeerGuard peerGuard = getAttachment().peerGuard();
    peerGuard.selectGuardedLinks(inventory, /* hasGate= */ !gates.isEmpty());
    peerGuard.updateBlockedPorts();
    for (int port : peerGuard.getBlockedPorts()) {
      FlowRule dropRule = GateRules.createStackDropRule(port);
      rules.replaceAll(rule -> rule.getKey().equals(dropRule.getKey()) ? dropRule : rule);
    }
    rules.addAll(temporaryRules);
    getGates().updateVacatedPorts(unusedLinks);
    getGates().createRules().stream()
        .filter(gate ->
            listedRules.stream()
                .allMatch(rule -> rule.isOwn() || !rule.getKey().equals(gate.getKey())))
        .forEach(rules::add);
    getLostTraffic().applyPolicy();
    return getStaticRules().setRules(rules);
  }

  /** Returns whether neither a gate nor the peer guard closes the port of a link. */
  boolean acceptsLabelStacks(int inPort) {
    return !getGates().isPortClosed(inPort)
        && !getAttachment().peerGuard().getBlockedPorts().contains(inPort);
  }

  /** {@code gates} are those of the links from and to the switch. */
  public void setGates(List<Gate> gates) {
    this.gates = gates;
    if (attachment != null) {
      boolean affectsIngresses = getGates().setGates(gates, ingresses.values());
      updateStaticRules().forEach(this::enqueue);
      if (affectsIngresses) {
        ingresses.values().forEach(this::enqueue);
      }
    }
  }

  /**
   * {@code links} are the removed incoming links that no path crosses. The inventory can show a
   * removal before this call, so a link counts as used until it is named here.
   */
  public void setUnusedLinks(Set<Integer> links) {
    boolean isChanged = !links.equals(unusedLinks);
    unusedLinks = links;
    if (isChanged && attachment != null) {
      updateStaticRules().forEach(this::enqueue);
    }
  }

  /** Keeps {@code rules} on the switch like static rules, until the next call. */
  public void setTemporaryRules(List<FlowRule> rules) {
    temporaryRules = rules;
    if (attachment != null) {
      updateStaticRules().forEach(this::enqueue);
    }
  }

  /**
   * Runs {@code task} once the switch holds the required static rules. The task is dropped if the
   * table is detached first.
   */
  public void runAfterStaticRules(Runnable task) {
    checkGraphRevision();
    if (attachment != null && getStaticRules().awaitRequiredRules(task)) {
      task.run();
    }
  }

  /** Runs {@code task} once the orphan rules and meters of the listing are being deleted. */
  public void runAfterDeletions(Runnable task) {
    Reconciler reconciler = getAttachment().reconciler();
    if (getMeters().getMeterCount() == 0) {
      reconciler.runAfterDeletions(task);
    } else {
      runWhenRevalidated(() -> reconciler.runAfterDeletions(task));
    }
  }

  /** Records {@code actual} as the state of the switch, and queues the difference. */
  public void attach(
      Reconciler reconciler,
      SwitchConnectionId connectionId,
      TableContents actual,
      SwitchChannel channel,
      FlowCache flowCache,
      SentinelPool sentinels) {
    isAwaited = false;
    Pipeline pipeline = channel.getPipeline();
    PurgeEntry cache = new PurgeEntry(this, channel, flowCache);
    attachment =
        new Attachment(
            reconciler,
            connectionId,
            channel,
            pipeline,
            cache,
            new HostIsolation(this, switchIndex, channel),
            sentinels,
            new RevalidationTracker(cache),
            new MeterTable(this),
            new OverlapGuard(),
            new StaticRuleSet(this),
            new GateTracker(this, switchIndex),
            new PeerGuard(context, switchIndex),
            new LostTrafficEnforcer(this, switchIndex));
    addListedMeters(actual);
    List<FlowRule> rules = sentinels.adoptSentinels(actual.rules);
    for (FlowRule rule : rules) {
      getEntry(rule.getKey()).addListedRule(rule);
    }
    reconciler.getOccupancy(TableKind.RULES).setListedCount(rules.size() + actual.omittedRuleCount);
    reconciler.getOccupancy(TableKind.METERS).setListedCount(getMeters().getMeterCount());
    setForeignRules(new ForeignRules(pipeline, actual.listStaticRuleInputs()));
    getGates().setGates(gates, ingresses.values());
    getIsolation().updateInputs(ingresses.values(), /* enqueuesEntries= */ false);
    updateStaticRules();
    if (!ingresses.isEmpty()) {
      getRevalidations().recordChange();
    }
    ingresses.values().forEach(IngressEntry::updateCoverage);
    ingresses.values().forEach(IngressEntry::onListed);
    // A switch without any rule has restarted, and gets its static rules first.
    if (!rules.isEmpty()) {
      withholdStaticRules(reconciler, /* sentinelCount= */ actual.rules.size() - rules.size());
    }
    List<RuleEntry> entries = streamEntries().filter(entry -> !entry.isWithheld()).toList();
    // Unclaimed rules go first, since a missing rule may need their table entries.
    entries.forEach(entry ->
        entry.listedPriority =
            !entry.isClaimed()
                ? EntryPriority.STATIC
                : entry.hasInstalledRule()
                        && (entry instanceof HopEntry || entry instanceof IngressEntry)
                    ? EntryPriority.NEW
                    : entry.getPriority());
    reconciler.start(entries);
    getMeters().deleteUnreferenced();
    context.scheduler().execute(sentinels::updateSentinels);
  }

  /**
   * Treats the static rules that an earlier owner has withheld as refused. The listing does not
   * name them, so they are the missing ones that do not fit beside the booked rules, and that no
   * working traffic depends on.
   */
  private void withholdStaticRules(Reconciler reconciler, int sentinelCount) {
    int staticLimit =
        reconciler.getOccupancy(TableKind.RULES).getLimit().get()
            - sentinelCount
            - context.pathRuleCounts().applyAsInt(switchIndex);
    if (getStaticRules().getCount() <= staticLimit || !isOverbooked()) {
      return;
    }
    List<FixedEntry> withheld = getStaticRules().listUnusedMissingEntries(usesRequiredRules());
    withheld.forEach(reconciler.getRefusals()::addPresumedRefusal);
    if (!withheld.isEmpty() && getPurgeEntry().isClaimed() && !getPurgeEntry().hasInstalledRule()) {
      reconciler.getRefusals().addPresumedRefusal(getPurgeEntry());
    }
  }

  /** Returns whether a path or the probes of a neighbor depend on the required static rules. */
  private boolean usesRequiredRules() {
    return hops.values().stream().anyMatch(HopEntry::needsSegmentRules)
        || ingresses.keySet().stream().anyMatch(FlowMatch::isEthernet)
        || Arrays.stream(context.inventory().get().getOutgoingLinks(switchIndex))
            .mapToObj(context.linkProbes()::getPeerState)
            .anyMatch(state -> state != ProbeResult.State.UNPREPARED);
  }

  /**
   * The meters from the first id on are ours, and a lower one that one of our rules has used since
   * a restore raised that id. One that a foreign rule uses is never changed, deleted or allocated.
   */
  private void addListedMeters(TableContents actual) {
    MeterTable meters = getMeters();
    IntSet foreignIds = collectMeterIds(actual.foreignRules);
    IntSet usedIds = collectMeterIds(actual.rules);
    for (SwitchMessage.Meter meter : actual.meters) {
      int meterId = meter.meterId();
      boolean isBelowFirstId =
          meterId >= context.lowestMeterId().getAsInt()
              && meterId < context.firstMeterId().getAsInt();
      if (!foreignIds.contains(meterId)
          && (meters.isAllocatable(meterId) || (isBelowFirstId && usedIds.contains(meterId)))) {
        meters.addListedMeter(meter);
      } else {
        meters.addReference(meterId);
      }
    }
  }

  private static IntSet collectMeterIds(List<FlowRule> rules) {
    return IntOpenHashSet.toSet(rules.stream().mapToInt(FlowRule::meterId));
  }

  /** Forgets the state of the switch. */
  public void detach() {
    getAttachment().reconciler().close();
    getAttachment().sentinels().close();
    getGates().close();
    getLostTraffic().close();
    attachment = null;
    listedRules = List.of();
    fixedEntries.clear();
    streamEntries().forEach(RuleEntry::reset);
    hops.values().removeIf(entry -> !entry.isClaimed());
    ingresses.values().removeIf(entry -> !entry.isClaimed());
  }

  /** Returns whether {@code rule} is a hop rule whose match this table does not know. */
  public boolean isOrphanHop(Pipeline pipeline, FlowRule rule) {
    long hopKey = findHopKey(pipeline, rule.getKey());
    return hopKey != NO_HOP && !hops.containsKey(hopKey);
  }

  /**
   * Returns whether the removed rule is not needed. A switch may report our own deletion long after
   * the barrier reply, when the match already has the rule of another reservation.
   */
  public boolean isRemovalExpected(Pipeline pipeline, SwitchMessage.RuleRemoved removed) {
    RuleEntry entry = findEntry(pipeline, removed.key());
    if (entry == null || !entry.needsRule(removed.key(), removed.cookie())) {
      return true;
    }
    return attachment != null && entry.stage != Stage.IN_FLIGHT && !entry.hasInstalledRule();
  }

  /** Returns whether the switch holds, or may just have added, a rule with {@code key}. */
  boolean isKnownRule(FlowKey key) {
    RuleEntry entry = findEntry(getPipeline(), key);
    return getAttachment().sentinels().isKnownRule(key)
        || (entry != null
            && (entry.stage == Stage.IN_FLIGHT
                || Stream.of(entry.getInstalledRule(), entry.getSupersededRule())
                    .anyMatch(rule -> rule != null && rule.getKey().equals(key))));
  }

  /** Returns whether the switch is known to hold exactly {@code rule}. */
  boolean isInstalled(FlowRule rule) {
    RuleEntry entry = findEntry(getPipeline(), rule.getKey());
    return getAttachment().sentinels().isInstalled(rule)
        || (entry != null && rule.equals(entry.getInstalledRule()));
  }

  /** Returns whether the switch holds {@code rule}, and no command in flight changes it. */
  boolean isInstalledAndIdle(FlowRule rule) {
    RuleEntry entry = findEntry(getPipeline(), rule.getKey());
    return entry != null && entry.stage != Stage.IN_FLIGHT && rule.equals(entry.getInstalledRule());
  }

  /** Returns whether the known rules explain {@code ruleCount} rules with our cookie. */
  boolean matchesRuleCount(long ruleCount) {
    long missingCount =
        getAttachment().reconciler().getOccupancy(TableKind.RULES).getInstalledCount() - ruleCount;
    return missingCount == 0 || (missingCount == 1 && getAttachment().sentinels().awaitsExpiry());
  }

  /** Returns a new, mutable set of the installed rules that no command in flight changes. */
  Set<FlowRule> collectInstalledRules() {
    Stream<FlowRule> entryRules =
        streamEntries()
            .filter(entry -> entry.stage != Stage.IN_FLIGHT)
            .map(RuleEntry::getInstalledRule)
            .filter(Objects::nonNull);
    return Stream.concat(entryRules, getAttachment().sentinels().streamInstalledRules())
        .collect(Collectors.toCollection(HashSet::new));
  }

  /**
   * Returns the matches of the unshared rules in table 0, also of those that await their deletion.
   */
  List<FlowMatch> listMatches() {
    return Stream.concat(
            ingresses.keySet().stream(),
            hops.keySet()
                .longStream()
                .filter(key -> !HopRule.isSharedKey(key))
                .mapToObj(HopRule::createMatch))
        .toList();
  }

  boolean isEmpty() {
    return hops.isEmpty() && ingresses.isEmpty();
  }

  void enqueue(TableEntry entry) {
    if (attachment != null) {
      attachment.reconciler().enqueue(entry);
    }
  }

  private void enqueueOrRemove(RuleEntry entry) {
    if (attachment == null && !entry.isClaimed()) {
      entry.remove();
    }
    enqueue(entry);
  }

  void enqueueAfterRevalidation(TableEntry entry) {
    runWhenRevalidated(getAttachment().reconciler().holdMeterDeletion(entry));
  }

  void prepareRevalidation() {
    getAttachment().cache().prepareRevalidation();
  }

  void runWhenRevalidated(Runnable task) {
    getAttachment().cache().runWhenRevalidated(task);
  }

  /** See {@link SentinelPool#losesNewSentinels}. */
  boolean losesNewSentinels() {
    return attachment != null && attachment.sentinels().losesNewSentinels();
  }

  RefusalTracker getRefusals() {
    return getAttachment().reconciler().getRefusals();
  }

  boolean hasFreeRuleEntry() {
    return getAttachment().reconciler().getOccupancy(TableKind.RULES).getFreeCount() > 0;
  }

  /** Returns whether an entry stays free once the switch holds every booked rule of a path. */
  boolean hasEntryBeyondBookings() {
    TableOccupancy occupancy = getAttachment().reconciler().getOccupancy(TableKind.RULES);
    long staticCount =
        Stream.concat(fixedEntries.values().stream(), Stream.of(getPurgeEntry()))
            .filter(RuleEntry::hasInstalledRule)
            .count();
    return staticCount
            + occupancy.getSentinelCount()
            + context.pathRuleCounts().applyAsInt(switchIndex)
        < occupancy.getLimit().get();
  }

  /** Returns whether the log books more entries than the limit of the switch. */
  boolean isOverbooked() {
    return context.isOverbooked().test(switchIndex);
  }

  RuleContext getContext() {
    return context;
  }

  public boolean isAttached() {
    return attachment != null;
  }

  private Attachment getAttachment() {
    return Objects.requireNonNull(attachment, "the rule table has no reconciler");
  }

  SwitchConnectionId getConnectionId() {
    return getAttachment().connectionId();
  }

  Pipeline getPipeline() {
    return getAttachment().pipeline();
  }

  RevalidationTracker getRevalidations() {
    return getAttachment().revalidations();
  }

  public MeterTable getMeters() {
    return getAttachment().meters();
  }

  OverlapGuard getOverlapGuard() {
    return getAttachment().overlapGuard();
  }

  HostIsolation getIsolation() {
    return getAttachment().isolation();
  }

  PurgeEntry getPurgeEntry() {
    return getAttachment().cache();
  }

  GateTracker getGates() {
    return getAttachment().gates();
  }

  private LostTrafficEnforcer getLostTraffic() {
    return getAttachment().lostTraffic();
  }

  StaticRuleSet getStaticRules() {
    return getAttachment().staticRules();
  }

  private Stream<RuleEntry> streamEntries() {
    List<PurgeEntry> purges = attachment == null ? List.of() : List.of(attachment.cache());
    return Stream.of(fixedEntries.values(), purges, hops.values(), ingresses.values())
        .flatMap(entries -> entries.stream());
  }

  private static long findHopKey(Pipeline pipeline, FlowKey key) {
    int sharedLabel = TransitRules.findSharedLabel(pipeline, key);
    if (sharedLabel >= 0) {
      return HopRule.createKey(HopRule.ANY_PORT, sharedLabel);
    }
    FlowMatch match = key.match();
    return match.isMpls() && match.inPort() != 0 && Pipeline.isReservationKey(key)
        ? HopRule.createKey(match.inPort(), match.label())
        : NO_HOP;
  }

  private @Nullable RuleEntry findEntry(Pipeline pipeline, FlowKey key) {
    long hopKey = findHopKey(pipeline, key);
    if (hopKey != NO_HOP) {
      return hops.get(hopKey);
    }
    if (attachment != null && PurgeRules.findIndex(key) >= 0) {
      return attachment.cache();
    }
    return Pipeline.isReservationKey(key)
        ? ingresses.get(Pipeline.getReservationMatch(key))
        : fixedEntries.get(key);
  }

  private RuleEntry getEntry(FlowKey key) {
    long hopKey = findHopKey(getPipeline(), key);
    if (hopKey != NO_HOP) {
      return getHopEntry(hopKey);
    }
    if (PurgeRules.findIndex(key) >= 0) {
      return getPurgeEntry();
    }
    return Pipeline.isReservationKey(key)
        ? getIngressEntry(Pipeline.getReservationMatch(key))
        : getFixedEntry(key);
  }

  private HopEntry getHopEntry(long key) {
    return hops.computeIfAbsent(key, _ -> new HopEntry(this, key));
  }

  private IngressEntry getIngressEntry(FlowMatch match) {
    return ingresses.computeIfAbsent(match, _ -> new IngressEntry(this, match));
  }

  FixedEntry getFixedEntry(FlowKey key) {
    return fixedEntries.computeIfAbsent(
        key,
        _ ->
            TransitRules.isLimitKey(key)
                ? new TrafficLimitEntry(this, key)
                : new FixedEntry(this, key));
  }

  boolean tryAddFixedEntry(FlowKey key, FixedEntry entry) {
    return fixedEntries.putIfAbsent(key, entry) == null;
  }

  void removeHopEntry(long key, HopEntry entry) {
    hops.remove(key, entry);
  }

  void removeIngressEntry(IngressEntry entry) {
    ingresses.remove(entry.getMatch(), entry);
  }

  void removeFixedEntry(FlowKey key, FixedEntry entry) {
    fixedEntries.remove(key, entry);
  }
}
