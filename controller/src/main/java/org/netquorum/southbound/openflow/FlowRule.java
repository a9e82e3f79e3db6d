package org.netquorum.southbound.openflow;

import static org.netquorum.southbound.openflow.WireFormat.COOKIE_MARKER;
import static org.netquorum.southbound.openflow.WireFormat.COOKIE_MARKER_MASK;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * A rule of any writer, in any table. {@link Pipeline} builds those of netquorum.
 *
 * @param instructions empty in a rule that drops its packets
 * @param idleTimeoutSeconds 0 for none
 * @param hardTimeoutSeconds 0 for none
 * @param flags the OFPFF bits. {@link #equals} ignores them, since not every switch lists them
 */
public record FlowRule(
    int table,
    int priority,
    FlowMatch match,
    long cookie,
    List<Instruction> instructions,
    int idleTimeoutSeconds,
    int hardTimeoutSeconds,
    int flags) {
  public static final int LOCAL_PORT = 0xfffffffe;
  public static final int FLAG_SEND_FLOW_REMOVED = 1;

  public FlowRule {
    instructions = List.copyOf(instructions);
  }

  /** Returns whether {@code cookie} marks a rule of netquorum. */
  public static boolean isOwnCookie(long cookie) {
    return (cookie & COOKIE_MARKER_MASK) == COOKIE_MARKER;
  }

  /** Returns the cookie of the reservation that {@code revision} created; 0 for static rules. */
  public static long createCookie(long revision) {
    return COOKIE_MARKER | (revision & ~COOKIE_MARKER_MASK);
  }

  public FlowKey getKey() {
    return new FlowKey(table, priority, match);
  }

  public boolean isOwn() {
    return isOwnCookie(cookie);
  }

  /** Returns the lower 48 bits of the revision that created the rule's reservation. */
  public long createdRevision() {
    return cookie & ~COOKIE_MARKER_MASK;
  }

  public boolean hasCookieOf(long revision) {
    return cookie == createCookie(revision);
  }

  public boolean isDropRule() {
    return instructions.isEmpty();
  }

  /** Returns whether this is the ingress or egress rule of an Ethernet service. */
  public boolean isEthernetEnd() {
    return Pseudowire.isEndRule(this);
  }

  /** Returns the meter that the rule uses, or 0. */
  public int meterId() {
    for (Instruction instruction : instructions) {
      if (instruction instanceof Instruction.Meter(int meterId)) {
        return meterId;
      }
    }
    return 0;
  }

  /** Returns the last label that the rule sets, or 0. */
  public int outLabel() {
    for (Action action : getActions().reversed()) {
      if (action instanceof Action.SetLabel(int label)) {
        return label;
      }
    }
    return 0;
  }

  /** Returns the labels that the rule sets, top first. */
  public int[] getLabels() {
    List<Action> actions = getActions();
    int[] labels = new int[actions.size()];
    int labelCount = 0;
    for (Action action : actions.reversed()) {
      if (action instanceof Action.SetLabel(int label)) {
        labels[labelCount++] = label;
      }
    }
    return Arrays.copyOf(labels, labelCount);
  }

  /** Returns the port of the last output, by its number if it is the match's port, or 0. */
  public int outPort() {
    for (Action action : getActions().reversed()) {
      if (action instanceof Action.Output(int port, int _)) {
        return port == Action.Output.IN_PORT && match.inPort() != 0 ? match.inPort() : port;
      }
    }
    return 0;
  }

  public List<Action> getActions() {
    for (Instruction instruction : instructions) {
      if (instruction instanceof Instruction.ApplyActions(List<Action> actions)) {
        return actions;
      }
    }
    return List.of();
  }

  public FlowRule withKey(FlowKey key) {
    return new FlowRule(
        key.table(),
        key.priority(),
        key.match(),
        cookie,
        instructions,
        idleTimeoutSeconds,
        hardTimeoutSeconds,
        flags);
  }

  public FlowRule withPriority(int newPriority) {
    return newPriority == priority ? this : withKey(new FlowKey(table, newPriority, match));
  }

  public FlowRule withInstructions(List<Instruction> newInstructions) {
    return new FlowRule(
        table,
        priority,
        match,
        cookie,
        newInstructions,
        idleTimeoutSeconds,
        hardTimeoutSeconds,
        flags);
  }

  @Override
  public boolean equals(Object object) {
    return object instanceof FlowRule other
        && cookie == other.cookie
        && table == other.table
        && priority == other.priority
        && idleTimeoutSeconds == other.idleTimeoutSeconds
        && hardTimeoutSeconds == other.hardTimeoutSeconds
        && match.equals(other.match)
        && instructions.equals(other.instructions);
  }

  @Override
  public int hashCode() {
    return Objects.hash(cookie, table, priority, match);
  }
}
