package org.netquorum.southbound.rules;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import org.jspecify.annotations.Nullable;
import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.ControllerMessage.Command;
import org.netquorum.southbound.session.SwitchSession;

/**
 * Reads a meter from the switch before each command that modifies or deletes it. Such a command
 * affects every rule that uses the meter, and another writer may have added one in any table.
 *
 * <p>{@link MeterAudit} compares the settings, and a difference ends the writer before the barrier
 * reply. The rule count is compared here, after that reply.
 */
final class MeterInspector {
  private final SwitchSession session;
  private final RuleTable table;

  /** The count stays 0 if the switch refuses the request, as it may for an absent meter. */
  private final Int2LongOpenHashMap ruleCountsByXid = new Int2LongOpenHashMap(0);

  MeterInspector(SwitchSession session, RuleTable table) {
    this.session = session;
    this.table = table;
  }

  /** Returns the meter that {@code command} modifies or deletes, or 0. */
  static int getChangedMeterId(@Nullable Command command) {
    return switch (command) {
      case ControllerMessage.ModifyMeter modify -> modify.meterId();
      case ControllerMessage.DeleteMeter delete -> delete.meterId();
      case null, default -> 0;
    };
  }

  /** Buffers the requests, and returns the xid for {@link #finishInspection}. */
  int startInspection(int meterId) {
    session.send(new ControllerMessage.ListMeter(meterId));
    int xid = session.send(new ControllerMessage.CountMeterRules(meterId));
    ruleCountsByXid.put(xid, 0);
    return xid;
  }

  void onRuleCount(int xid, long ruleCount) {
    ruleCountsByXid.replace(xid, ruleCount);
  }

  /**
   * Returns whether only {@code entry} uses the meter. Otherwise releases the meter, so that our
   * rule gets a new one, and this one is deleted after its last rule.
   */
  boolean finishInspection(int xid, TableEntry entry, int meterId) {
    boolean isExclusive = ruleCountsByXid.remove(xid) <= (entry.getMeterId() == meterId ? 1 : 0);
    if (!isExclusive) {
      table.releaseMeter(meterId);
    }
    return isExclusive;
  }
}
