package org.netquorum.southbound.openflow;

import static org.netquorum.southbound.openflow.WireFormat.ETH_TYPE_IPV4;
import static org.netquorum.southbound.openflow.WireFormat.ETH_TYPE_MPLS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The action sequences that ingress and transit rules share. VLAN tags stay before the labels. */
final class LabelActions {
  static final Action PUSH_LABEL = new Action.PushMpls(ETH_TYPE_MPLS);
  static final Action POP_TO_IPV4 = new Action.PopMpls(ETH_TYPE_IPV4);
  static final Action POP_TO_LABEL = new Action.PopMpls(ETH_TYPE_MPLS);
  static final Action SET_RESERVED_QUEUE = new Action.SetQueue(Pipeline.RESERVED_QUEUE);

  private LabelActions() {}

  /**
   * Returns the actions of a table 0 rule for IPv4 or MPLS packets. They leave with {@code labels},
   * top first, in place of the matched label; without any, they leave as IPv4.
   */
  static List<Action> createActions(Dialect dialect, FlowMatch match, int[] labels, int outPort) {
    List<Action> actions = new ArrayList<>(14);
    if (dialect == Dialect.OPEN_VSWITCH && match.inPort() == 0) {
      actions.add(NiciraActions.CLEAR_IN_PORT);
    }
    if (match.isMpls()) {
      addTagDetachment(dialect, actions);
    } else if (dialect == Dialect.OPEN_VSWITCH) {
      addWithoutTags(PUSH_LABEL, actions); // The first push flushes by itself.
    } else {
      actions.add(PUSH_LABEL);
    }
    if (labels.length == 0) {
      actions.add(POP_TO_IPV4);
    } else {
      actions.add(new Action.SetLabel(labels[labels.length - 1]));
      addUpperLabels(labels, actions);
      actions.add(SET_RESERVED_QUEUE);
    }
    actions.add(createOutput(match, outPort));
    return actions;
  }

  /** Makes the datapath remove the tags now, and restore them after all changes of the labels. */
  static void addTagDetachment(Dialect dialect, List<Action> actions) {
    if (dialect == Dialect.OPEN_VSWITCH) {
      addWithoutTags(NiciraActions.FLUSH_CHANGES, actions);
    }
  }

  /** Pushes all but the last of {@code labels}. */
  static void addUpperLabels(int[] labels, List<Action> actions) {
    for (int index = labels.length - 2; index >= 0; index--) {
      Collections.addAll(actions, PUSH_LABEL, new Action.SetLabel(labels[index]));
    }
  }

  static Action createOutput(FlowMatch match, int outPort) {
    return new Action.Output(outPort == match.inPort() ? Action.Output.IN_PORT : outPort);
  }

  /** A {@code meterId} of 0 omits the meter. */
  static List<Instruction> createInstructions(int meterId, List<Action> actions) {
    Instruction apply = new Instruction.ApplyActions(actions);
    return meterId == 0 ? List.of(apply) : List.of(new Instruction.Meter(meterId), apply);
  }

  private static void addWithoutTags(Action action, List<Action> actions) {
    Collections.addAll(
        actions,
        NiciraActions.SAVE_TAG,
        NiciraActions.REMOVE_TAGS,
        action,
        NiciraActions.RESTORE_TAG);
  }
}
