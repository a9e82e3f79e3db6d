package org.netquorum.southbound.rules;

import org.netquorum.model.TableKind;
import org.netquorum.southbound.openflow.ControllerMessage.Command;

/**
 * One command toward the desired state of a {@link TableEntry}.
 *
 * @param entryDelta 1 if the command needs a free table entry, -1 if it frees one, and otherwise 0
 */
record TableChange(Step step, Command command, int entryDelta) {
  /** The part of the {@link DesiredState} that a command establishes. */
  enum Step {
    RULE,
    METER,
    FALLBACK_RULE;

    int getBit() {
      return 1 << ordinal();
    }
  }

  TableKind getKind() {
    return step == Step.METER ? TableKind.METERS : TableKind.RULES;
  }
}
