package org.netquorum.southbound.rules;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.netquorum.model.MeterIds;
import org.netquorum.southbound.SwitchContext;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.Pipeline;
import org.netquorum.southbound.openflow.SwitchMessage.Meter;

/**
 * Decides which meters of one listing are ours. An id proves nothing, and neither does the use by
 * one of our rules, since another writer can put its own meter there. A meter must therefore have
 * been ours before the listing, or have exactly the settings that an owner of this cluster writes.
 */
final class MeterClassifier {
  private record Usage(FlowRule rule, IngressEntry entry) {}

  private final TableContents listing;
  private final MeterTable previous;
  private final MeterTable current;
  private final SwitchContext context;
  private final Pipeline pipeline;
  private final IntSet foreignRuleMeterIds = new IntOpenHashSet();
  private final Int2ObjectOpenHashMap<Usage> usagesByMeterId = new Int2ObjectOpenHashMap<>();

  /**
   * {@code previous} has the meters that were ours before the listing; {@code current} is empty.
   */
  MeterClassifier(
      TableContents listing,
      MeterTable previous,
      MeterTable current,
      SwitchContext context,
      Pipeline pipeline) {
    this.pipeline = pipeline;
    this.listing = listing;
    this.previous = previous;
    this.current = current;
    this.context = context;
    listing.foreignRules.forEach(rule -> foreignRuleMeterIds.add(rule.meterId()));
  }

  /** A meter belongs to one entry. Any further entry whose rule uses it needs a new one. */
  void addIngressRule(FlowRule rule, IngressEntry entry) {
    if (rule.meterId() != 0
        && usagesByMeterId.putIfAbsent(rule.meterId(), new Usage(rule, entry)) != null) {
      entry.markMeterShared();
    }
  }

  /** Adds each listed meter to {@code current}, as ours or as foreign. */
  void classifyMeters() {
    for (Meter meter : listing.meters) {
      if (claimMeter(meter)) {
        current.addListedMeter(meter);
      } else {
        current.addForeignMeter(meter.meterId());
      }
    }
  }

  /** Returns whether {@code meter} is ours and has no rule. */
  boolean isOrphan(Meter meter) {
    return hasOwnFormat(meter)
        && !foreignRuleMeterIds.contains(meter.meterId())
        && !usagesByMeterId.containsKey(meter.meterId());
  }

  private boolean claimMeter(Meter meter) {
    int meterId = meter.meterId();
    Usage usage = usagesByMeterId.get(meterId);
    if (usage == null || foreignRuleMeterIds.contains(meterId)) {
      return isOrphan(meter);
    }
    if (hasOwnFormat(meter) || previous.getRate(meterId) != MeterTable.ABSENT) {
      return true;
    }
    if (usage.rule().outPort() == 0 || !usage.entry().mayHaveRate(meter.rateKbps())) {
      return false;
    }
    boolean isLegacyMeter =
        hasLegacySettings(meter) && !usage.rule().equals(pipeline.convertRule(usage.rule()));
    if (current.isAllocatable(meterId)) {
      return isLegacyMeter && usage.entry().hasHolder();
    }
    // A restore may have raised the first id.
    return meterId >= context.lowestMeterId().getAsInt()
        && meterId < context.firstMeterId().getAsInt()
        && (hasOwnerSettings(meter) || hasLegacySettings(meter));
  }

  /** The settings of release 0.1.0 suffice only if no id is left to other writers. */
  private boolean hasOwnFormat(Meter meter) {
    return current.isAllocatable(meter.meterId())
        && (hasOwnerSettings(meter)
            || (hasLegacySettings(meter)
                && context.firstMeterId().getAsInt() == MeterIds.MIN_FIRST_ID));
  }

  private boolean hasOwnerSettings(Meter meter) {
    return hasWholeMbpsRate(meter)
        && context.ownerMeterBursts().get().stream()
            .anyMatch(burst -> burst.computeKilobits(meter.rateKbps()) == meter.burstKilobits());
  }

  /** Release 0.1.0 wrote no burst, which is also the default of other writers. */
  private static boolean hasLegacySettings(Meter meter) {
    return hasWholeMbpsRate(meter) && meter.burstKilobits() == 0;
  }

  private static boolean hasWholeMbpsRate(Meter meter) {
    return meter.rateKbps() > 0 && meter.rateKbps() % 1000 == 0;
  }
}
