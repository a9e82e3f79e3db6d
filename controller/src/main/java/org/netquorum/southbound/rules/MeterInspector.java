package org.netquorum.southbound.rules;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import org.netquorum.southbound.channel.SwitchChannel;
import org.netquorum.southbound.openflow.ControllerMessage.Command;
import org.netquorum.southbound.openflow.ControllerMessage.DeleteMeter;
import org.netquorum.southbound.openflow.ControllerMessage.ModifyMeter;
import org.netquorum.southbound.openflow.ControllerMessage.ReadMeterStatistics;

/**
 * Counts the rules of a meter before each command that modifies or deletes it. Such a command
 * affects all of them, and another writer may have added one since the last listing.
 */
final class MeterInspector {
  private final SwitchChannel channel;

  /** The count stays 0 if the switch refuses the request, as it may for an absent meter. */
  private final Int2LongOpenHashMap ruleCountsByXid = new Int2LongOpenHashMap(0);

  MeterInspector(SwitchChannel channel) {
    this.channel = channel;
  }

  /** Returns the meter that {@code command} modifies or deletes, or 0. */
  static int getChangedMeterId(Command command) {
    return switch (command) {
      case ModifyMeter modify -> modify.meterId();
      case DeleteMeter delete -> delete.meterId();
      default -> 0;
    };
  }

  /** Buffers the request, and returns the xid for {@link #finishInspection}. */
  int startInspection(Command command) {
    int xid = channel.send(new ReadMeterStatistics(getChangedMeterId(command)));
    ruleCountsByXid.put(xid, 0);
    return xid;
  }

  void onRuleCount(int xid, long ruleCount) {
    ruleCountsByXid.replace(xid, ruleCount);
  }

  /** Returns whether {@code command} affects no rule but the one that it is meant for. */
  boolean finishInspection(int xid, Command command) {
    return ruleCountsByXid.remove(xid) <= (command instanceof ModifyMeter ? 1 : 0);
  }
}
