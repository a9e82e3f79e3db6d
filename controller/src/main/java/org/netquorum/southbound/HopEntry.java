package org.netquorum.southbound;

import org.jspecify.annotations.Nullable;
import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.ControllerMessage.AddRule;
import org.netquorum.southbound.openflow.ControllerMessage.Command;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.wire.HopId;

/** The transit or egress rule for one (port, label). It is confirmed to the ingress once held. */
final class HopEntry extends TableEntry {
  private final RuleTable table;
  private final FlowMatch match;
  private @Nullable HopRule expected;
  private @Nullable FlowRule installed;
  private boolean confirmationDue;

  HopEntry(RuleTable table, FlowMatch match) {
    this.table = table;
    this.match = match;
  }

  void setExpected(@Nullable HopRule hop) {
    expected = hop;
    confirmationDue = hop != null && hop.awaited();
  }

  void setInstalled(FlowRule rule) {
    // Sharing the expected instance frees the copy that was read from the switch.
    installed = expected != null && expected.rule().equals(rule) ? expected.rule() : rule;
  }

  @Override
  boolean hasInstalledRule() {
    return installed != null;
  }

  /** Forgets the state of the switch. */
  void reset() {
    stage = Stage.IDLE;
    installed = null;
  }

  boolean isEmpty() {
    return expected == null && installed == null;
  }

  boolean isInstalled(HopId hop) {
    return expected != null
        && stage != Stage.IN_FLIGHT
        && stage != Stage.DELETING
        && expected.slot() == hop.getSlot()
        && expected.pathRevision() == hop.getPathRevision()
        && expected.rule().equals(installed);
  }

  @Override
  @Nullable Command getNextCommand() {
    if (expected == null) {
      if (installed != null) {
        return new ControllerMessage.DeleteRule(match);
      }
      table.removeEntry(match, this);
    } else if (!expected.rule().equals(installed)) {
      return new AddRule(expected.rule());
    } else if (confirmationDue) {
      confirmationDue = false;
      table.getContext().hopExchange().sendConfirmation(expected);
    }
    return null;
  }

  @Override
  void onSucceeded(Command command) {
    installed = command instanceof AddRule add ? add.rule() : null;
  }
}
