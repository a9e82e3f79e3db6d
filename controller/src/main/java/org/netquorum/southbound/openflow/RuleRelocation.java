package org.netquorum.southbound.openflow;

import com.google.protobuf.ByteString;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides whether a rule of table 0 does the same in the handoff table, and builds that copy. */
public final class RuleRelocation {
  private static final int EXPERIMENTER = 0xffff;
  private static final int INSTRUCTION_WRITE_ACTIONS = 3;
  private static final int NICIRA_ID = 0x2320;
  private static final int NICIRA_RESUBMIT_TABLE = 14;
  private static final int NICIRA_CONNTRACK = 35;
  private static final int NICIRA_CLONE = 42;

  /** As a table of {@code resubmit}: the table of the rule. */
  private static final int CURRENT_TABLE = 0xff;

  /**
   * The Nicira actions that name no table: set_tunnel, set_queue, pop_queue, move, load, note,
   * set_tunnel64, multipath, bundle, bundle_load, output of a field, exit, dec_ttl (two forms),
   * controller, push, pop and set_field.
   */
  private static final Set<Integer> TABLE_INDEPENDENT_SUBTYPES =
      Set.of(2, 4, 5, 6, 7, 8, 9, 10, 12, 13, 15, 17, 18, 21, 20, 27, 28, 33);

  private RuleRelocation() {}

  /**
   * Returns the copy of {@code rule} in the handoff table. A goto cannot lead to a lower table, so
   * it becomes a {@code resubmit}, which Open vSwitch executes in the same way.
   */
  public static FlowRule createCopy(Pipeline pipeline, FlowRule rule) {
    FlowRule copy =
        rule.withKey(new FlowKey(pipeline.handoffTable(), rule.priority(), rule.match()));
    int nextTable = findNextTable(rule);
    if (nextTable == 0 || nextTable > pipeline.handoffTable()) {
      return copy;
    }
    List<Action> actions = new ArrayList<>(rule.getActions());
    actions.add(NiciraActions.createResubmit(nextTable));
    Instruction apply = new Instruction.ApplyActions(actions);
    return copy.withInstructions(
        rule.meterId() == 0
            ? List.of(apply)
            : List.of(new Instruction.Meter(rule.meterId()), apply));
  }

  /** Returns why {@link #createCopy} would differ in behavior, as a predicate, or null. */
  public static @Nullable String findRefusalReason(Pipeline pipeline, FlowRule rule) {
    if (rule.idleTimeoutSeconds() != 0 || rule.hardTimeoutSeconds() != 0) {
      return "has a timeout, which a copy would restart";
    }
    int nextTable = findNextTable(rule);
    if (nextTable != 0
        && nextTable <= pipeline.handoffTable()
        && !canResubmit(pipeline, rule, nextTable)) {
      return "continues in table %d, which is not above the handoff table %d"
          .formatted(nextTable, pipeline.handoffTable());
    }
    if (rule.match().otherFields().stream()
        .anyMatch(field -> field.getExactHeader() == WireFormat.OXM_METADATA)) {
      return "matches metadata, with which a packet may not reach the handoff table";
    }
    if (rule.instructions().stream().anyMatch(instruction -> hasType(instruction, EXPERIMENTER))) {
      return "has an extension instruction that may refer to a table";
    }
    return listAllActions(rule).stream().allMatch(action -> isTableIndependent(pipeline, action))
        ? null
        : "has an extension action that may refer to a table, such as learn, ct or resubmit";
  }

  /**
   * Returns whether {@code rule} sends packets to table 0 again. They keep their metadata, so the
   * handoff rule may not match them.
   */
  public static boolean returnsToFirstTable(FlowRule rule) {
    return listAllActions(rule).stream().anyMatch(RuleRelocation::returnsToFirstTable);
  }

  private static boolean returnsToFirstTable(Action action) {
    ByteBuffer bytes = findNiciraEncoding(action);
    return bytes != null
        && switch (bytes.getChar(8)) {
          case NICIRA_RESUBMIT_TABLE -> bytes.get(12) == 0;
          case NICIRA_CONNTRACK -> bytes.remaining() >= 24 && bytes.get(18) == 0;
          case NICIRA_CLONE ->
              InstructionCodec.readActions(Unpooled.wrappedBuffer(bytes.position(16))).stream()
                  .anyMatch(RuleRelocation::returnsToFirstTable);
          default -> false;
        };
  }

  /** Returns the actions that {@code rule} applies, and those that it writes to the action set. */
  private static List<Action> listAllActions(FlowRule rule) {
    List<Action> actions = new ArrayList<>(rule.getActions());
    for (Instruction instruction : rule.instructions()) {
      if (instruction instanceof Instruction.Opaque(ByteString encoding)
          && hasType(instruction, INSTRUCTION_WRITE_ACTIONS)) {
        actions.addAll(
            InstructionCodec.readActions(
                Unpooled.wrappedBuffer(encoding.substring(8).toByteArray())));
      }
    }
    return actions;
  }

  private static boolean hasType(Instruction instruction, int type) {
    return instruction instanceof Instruction.Opaque(ByteString encoding)
        && encoding.asReadOnlyByteBuffer().slice().getChar(0) == type;
  }

  private static @Nullable ByteBuffer findNiciraEncoding(Action action) {
    if (!(action instanceof Action.Opaque(ByteString encoding)) || encoding.size() < 16) {
      return null;
    }
    ByteBuffer bytes = encoding.asReadOnlyByteBuffer().slice();
    return bytes.getChar(0) == EXPERIMENTER && bytes.getInt(4) == NICIRA_ID ? bytes : null;
  }

  /** A goto runs after all other instructions, but an action only after the meter. */
  private static boolean canResubmit(Pipeline pipeline, FlowRule rule, int table) {
    return pipeline.dialect() == Dialect.OPEN_VSWITCH
        && isUnaffectedTable(pipeline, table)
        && rule.instructions().stream()
            .noneMatch(instruction ->
                instruction instanceof Instruction.Opaque
                    || instruction instanceof Instruction.WriteMetadata);
  }

  private static boolean isTableIndependent(Pipeline pipeline, Action action) {
    ByteBuffer bytes = findNiciraEncoding(action);
    if (bytes == null) {
      return !(action instanceof Action.Opaque(ByteString encoding))
          || encoding.asReadOnlyByteBuffer().slice().getChar(0) != EXPERIMENTER;
    }
    int subtype = bytes.getChar(8);
    return subtype == NICIRA_RESUBMIT_TABLE
        ? isUnaffectedTable(pipeline, Byte.toUnsignedInt(bytes.get(12)))
        : TABLE_INDEPENDENT_SUBTYPES.contains(subtype);
  }

  private static boolean isUnaffectedTable(Pipeline pipeline, int table) {
    return table != CURRENT_TABLE
        && table != pipeline.handoffTable()
        && !pipeline.isOwnedTable(table);
  }

  /** Returns the table of the rule's goto, or 0. */
  private static int findNextTable(FlowRule rule) {
    return rule.instructions().stream()
        .flatMap(instruction ->
            instruction instanceof Instruction.GotoTable(int table)
                ? Stream.of(table)
                : Stream.empty())
        .findFirst()
        .orElse(0);
  }
}
