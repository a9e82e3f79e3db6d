package org.netquorum.southbound;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.netquorum.southbound.openflow.ControllerMessage.DeleteUnrecognizedRule;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.SwitchMessage;

/** The rules and meters that a switch listed, collected from the parts of its replies. */
final class TableContents {
  final List<FlowRule> rules = new ArrayList<>();
  final List<DeleteUnrecognizedRule> unrecognizedRules = new ArrayList<>();
  final IntArrayList foreignMeterIds = new IntArrayList();
  final List<SwitchMessage.Meter> meters = new ArrayList<>();

  /** Whether a rule was removed during the listing. */
  boolean outdated;

  void add(SwitchMessage.Rules part) {
    rules.addAll(part.rules());
    unrecognizedRules.addAll(part.unrecognizedRules());
    foreignMeterIds.addAll(IntArrayList.wrap(part.foreignMeterIds()));
  }

  void add(SwitchMessage.Meters part) {
    meters.addAll(part.meters());
  }

  int getEntryCount() {
    return rules.size() + unrecognizedRules.size() + foreignMeterIds.size() + meters.size();
  }
}
