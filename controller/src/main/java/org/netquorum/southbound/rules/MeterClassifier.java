package org.netquorum.southbound.rules;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.SwitchMessage.Meter;

/**
 * Decides which meters of one listing are ours. An id proves nothing, and neither does the use by
 * one of our rules, since another writer can put its own meter there.
 */
final class MeterClassifier {
  private record Usage(FlowRule rule, IngressEntry entry) {}

  private final TableContents listing;
  private final MeterTable previous;
  private final MeterTable current;
  private final int lowestMeterId;
  private final IntSet foreignRuleMeterIds = new IntOpenHashSet();
  private final Int2ObjectOpenHashMap<Usage> usagesByMeterId = new Int2ObjectOpenHashMap<>();
  private final Long2IntOpenHashMap orphanCountsByRate = new Long2IntOpenHashMap();

  /**
   * {@code previous} has the meters that were ours before the listing; {@code current} is empty.
   */
  MeterClassifier(
      TableContents listing, MeterTable previous, MeterTable current, int lowestMeterId) {
    this.listing = listing;
    this.previous = previous;
    this.current = current;
    this.lowestMeterId = lowestMeterId;
    listing.foreignRules.forEach(rule -> foreignRuleMeterIds.add(rule.meterId()));
  }

  void addIngressRule(FlowRule rule, IngressEntry entry) {
    usagesByMeterId.put(rule.meterId(), new Usage(rule, entry));
  }

  /** Adds each listed meter to {@code current}, as ours or as foreign. */
  void classifyMeters() {
    listing.meters.stream()
        .filter(this::isOrphan)
        .forEach(meter -> orphanCountsByRate.addTo(meter.rateKbps(), 1));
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
    return current.hasOwnFormat(meter)
        && !foreignRuleMeterIds.contains(meter.meterId())
        && !usagesByMeterId.containsKey(meter.meterId());
  }

  private boolean claimMeter(Meter meter) {
    int meterId = meter.meterId();
    Usage usage = usagesByMeterId.get(meterId);
    if (usage == null || foreignRuleMeterIds.contains(meterId)) {
      return isOrphan(meter);
    }
    if (current.hasOwnFormat(meter) || previous.getRate(meterId) != MeterTable.ABSENT) {
      return true;
    }
    if (usage.rule().outPort() == 0 || !usage.entry().mayHaveRate(meter.rateKbps())) {
      return false;
    }
    if (!current.isAllocatable(meterId)) { // A restore may have raised the first id.
      return meterId >= lowestMeterId
          && current.isBelowFirstId(meterId)
          && current.hasKnownSettings(meter);
    }
    // Only the burst differs. The configuration of an earlier owner explains that in this owner's
    // first listing, unless the meter that this one replaced is still there.
    return previous.getMeterCount() == 0
        && meter.rateKbps() % 1000 == 0
        && usage.entry().hasHolder()
        && orphanCountsByRate.addTo(meter.rateKbps(), -1) <= 0;
  }
}
