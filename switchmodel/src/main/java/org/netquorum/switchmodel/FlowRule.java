package org.netquorum.switchmodel;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An entry of a flow table. A modification replaces the entry. The instructions stay encoded, which
 * takes a third of the memory of decoded ones, and is what a listing returns.
 */
public final class FlowRule {
  static final long NOT_CACHED = Long.MAX_VALUE;

  public final int tableId;
  public final int priority;
  public final FlowMatch match;
  public final long cookie;
  final byte[] instructions;
  final int matchHash;

  // Set once, before the rule is added.
  char flags;
  char idleTimeoutSeconds;
  char hardTimeoutSeconds;
  int meterId;
  private int outPort;
  private int outLabel;
  long addedMicros;

  /** When a packet last matched, or the rule was created; the idle timeout counts from then. */
  long usedMicros;

  /** When the flow cache began to forward by this rule. */
  long cachedMicros = NOT_CACHED;

  /** The rule has left the tables, and only the flow cache forwards by it. */
  boolean isRemoved;

  /** The next entry of its chain in {@link RuleHash}. */
  @Nullable FlowRule next;

  /** The index in its cookie group of the {@link FlowTable}. */
  int indexInGroup;

  FlowRule(int tableId, int priority, FlowMatch match, long cookie, byte[] instructions) {
    this.tableId = tableId;
    this.priority = priority;
    this.match = match;
    this.cookie = cookie;
    this.instructions = instructions;
    matchHash = match.hashCode();
  }

  /** Creates a rule that outputs unchanged packets; 0 omits the meter or the output. */
  public static FlowRule createOutputRule(
      int tableId, int priority, FlowMatch match, long cookie, int meterId, int outPort) {
    ByteBuf encoded = Unpooled.buffer();
    if (meterId != 0) {
      encoded.writeShort(ActionDecoder.INSTRUCTION_METER).writeShort(8).writeInt(meterId);
    }
    if (outPort != 0) {
      encoded.writeShort(ActionDecoder.INSTRUCTION_APPLY_ACTIONS).writeShort(24).writeInt(0);
      encoded.writeShort(ActionDecoder.ACTION_OUTPUT).writeShort(16).writeInt(outPort).writeLong(0);
    }
    FlowRule rule = new FlowRule(tableId, priority, match, cookie, ByteBufUtil.getBytes(encoded));
    rule.summarizeActions(rule.decodeActions());
    return rule;
  }

  /** Keeps what is read at each change of the rule, so that it needs no second decoding. */
  void summarizeActions(List<Action> actions) {
    for (Action action : actions) {
      if (action instanceof Action.ApplyMeter(int id)) {
        meterId = id;
      } else if (action instanceof Action.Output output) {
        outPort = output.port();
      } else if (action instanceof Action.SetField set && set.field() == Field.MPLS_LABEL) {
        outLabel = (int) set.value();
      } else if (action instanceof Action.PopMpls) {
        outLabel = 0;
      }
    }
  }

  /** Returns the instructions and their actions, in the order of execution. */
  public List<Action> decodeActions() {
    return new ActionDecoder(Unpooled.wrappedBuffer(instructions), match, /* isOpenVSwitch= */ true)
        .decodeInstructions(tableId, 0);
  }

  /** Returns 0 without a meter. */
  public int getMeterId() {
    return meterId;
  }

  /** Returns the port of the last output action, or 0. */
  public int getOutPort() {
    return outPort;
  }

  /** Returns the last label that the rule sets, or 0 if there is none or a pop follows it. */
  public int getOutLabel() {
    return outLabel;
  }

  /** Returns when the rule was added or replaced. */
  public long getAddedMicros() {
    return addedMicros;
  }

  /** Returns when the flow cache began to forward by this rule, or {@link Long#MAX_VALUE}. */
  public long getCachedMicros() {
    return cachedMicros;
  }

  /** Returns the matched label, or 0 if the rule matches none. */
  public int getInLabel() {
    return (int) match.getValue(Field.MPLS_LABEL);
  }

  public boolean isDropRule() {
    return instructions.length == 0;
  }

  /** Returns this rule with the instructions of {@code other}, as a modification leaves it. */
  FlowRule copyWithInstructions(FlowRule other) {
    FlowRule copy = new FlowRule(tableId, priority, match, cookie, other.instructions);
    copy.meterId = other.meterId;
    copy.outPort = other.outPort;
    copy.outLabel = other.outLabel;
    copy.flags = flags;
    copy.idleTimeoutSeconds = idleTimeoutSeconds;
    copy.hardTimeoutSeconds = hardTimeoutSeconds;
    return copy;
  }

  long getAgeNanos(long nowMicros) {
    return Math.max(0, nowMicros - addedMicros) * 1000;
  }

  /** Writes the {@code ofp_flow_stats} of a listing, with zero counters. */
  public void writeStatistics(ByteBuf output, long nowMicros) {
    int start = output.writerIndex();
    output.writeInt(tableId << 8);
    OpenFlow.writeDuration(output, getAgeNanos(nowMicros));
    output.writeShort(priority).writeShort(idleTimeoutSeconds).writeShort(hardTimeoutSeconds);
    output.writeShort(flags).writeInt(0).writeLong(cookie).writeZero(16);
    match.encode(output);
    output.writeBytes(instructions).setShort(start, output.writerIndex() - start);
  }

  @Override
  public String toString() {
    return "table=%d priority=%d cookie=%#x %s %s"
        .formatted(tableId, priority, cookie, match, decodeActions());
  }
}
