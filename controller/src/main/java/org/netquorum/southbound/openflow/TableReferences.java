package org.netquorum.southbound.openflow;

import com.google.protobuf.ByteString;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The tables in which the instructions of a foreign rule or group continue, or into which they
 * learn. An instruction or action of a type that is not listed here may refer to any table. The
 * same pass collects the outputs and the changes of labels.
 */
public final class TableReferences {
  /** Stands for an output to ports that the rule does not name, as by {@code NORMAL}. */
  public static final int ANY_PORT = 0;

  private static final int INSTRUCTION_WRITE_ACTIONS = 3;
  private static final int INSTRUCTION_CLEAR_ACTIONS = 5;
  private static final int ACTION_GROUP = 22;
  private static final int MAX_STANDARD_ACTION = 27;
  private static final int EXPERIMENTER = 0xffff;
  private static final int TABLE_PORT = 0xfffffff9;

  /** {@code NORMAL}, {@code FLOOD} and {@code ALL}. */
  private static final Set<Integer> FLOODING_PORTS = Set.of(0xfffffffa, 0xfffffffb, 0xfffffffc);

  private static final int NICIRA_ID = 0x2320;
  private static final int NICIRA_RESUBMIT = 1;
  private static final int NICIRA_RESUBMIT_TABLE = 14;
  private static final int NICIRA_LEARN = 16;
  private static final int NICIRA_FIN_TIMEOUT = 19;
  private static final int NICIRA_CONJUNCTION = 34;
  private static final int NICIRA_CONNTRACK = 35;
  private static final int NICIRA_CLONE = 42;
  private static final int NICIRA_RESUBMIT_CONNTRACK = 44;
  private static final int NICIRA_LIMITED_LEARN = 45;
  private static final int NICIRA_ENCAP = 46;

  /** {@code bundle}, both forms of {@code output_reg}, and {@code output_trunc}. */
  private static final Set<Integer> OUTPUT_SUBTYPES = Set.of(12, 15, 32, 39);

  /** The table of the rule in a {@code resubmit}, and no table in a {@code ct}. */
  private static final int UNSET_TABLE = 0xff;

  /**
   * The Nicira actions that name no table. They change header fields, registers or the queue, or
   * output, sample, annotate or drop the packet.
   */
  private static final Set<Integer> TABLE_INDEPENDENT_SUBTYPES =
      Set.of(
          2, 4, 5, 6, 7, 8, 9, 10, 12, 13, 15, 17, 18, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30,
          31, 32, 33, 37, 38, 39, 41, 43, 46, 47, 48, 49, 50);

  private final int currentTable;
  private final BitSet tables = new BitSet();
  private boolean hasUnknownType;
  private boolean hasImmovableAction;
  private boolean usesGroup;
  private final Set<Integer> outputPorts = new TreeSet<>();
  private boolean pushesLabel;
  private boolean popsLastLabel;

  private TableReferences(int currentTable) {
    this.currentTable = currentTable;
  }

  public static TableReferences ofRule(FlowRule rule) {
    TableReferences references = new TableReferences(rule.table());
    rule.instructions().forEach(references::addInstruction);
    return references;
  }

  /** A rule of table 0 may use the group, so that counts as the current table. */
  public static TableReferences ofGroup(SwitchMessage.Group group) {
    TableReferences references = new TableReferences(0);
    group.actions().forEach(references::addAction);
    return references;
  }

  /** Returns the referenced tables that netquorum owns, and the handoff table if it is one. */
  public List<Integer> listPipelineTables(Pipeline pipeline) {
    return tables.stream()
        .filter(table -> pipeline.isOwnedTable(table) || table == pipeline.handoffTable())
        .boxed()
        .toList();
  }

  public int[] listTables() {
    return tables.stream().toArray();
  }

  /** Excludes the outputs of groups. */
  public Set<Integer> getOutputPorts() {
    return outputPorts;
  }

  public boolean pushesLabel() {
    return pushesLabel;
  }

  /** Returns whether an action before all outputs gives the packet a type other than MPLS. */
  public boolean popsLastLabel() {
    return popsLastLabel;
  }

  public boolean hasUnknownType() {
    return hasUnknownType;
  }

  /** Returns whether an action has state or nested actions, so that a copy may differ. */
  boolean hasImmovableAction() {
    return hasImmovableAction;
  }

  public boolean usesGroup() {
    return usesGroup;
  }

  private void addInstruction(Instruction instruction) {
    switch (instruction) {
      case Instruction.Meter _, Instruction.WriteMetadata _ -> {}
      case Instruction.GotoTable(int table) -> tables.set(table);
      case Instruction.ApplyActions(List<Action> actions) -> actions.forEach(this::addAction);
      case Instruction.Opaque(ByteString encoding) -> {
        ByteBuffer bytes = encoding.asReadOnlyByteBuffer().slice();
        if (bytes.getChar(0) == INSTRUCTION_WRITE_ACTIONS) {
          addActions(bytes.position(8));
        } else {
          hasUnknownType |= bytes.getChar(0) != INSTRUCTION_CLEAR_ACTIONS;
        }
      }
    }
  }

  private void addActions(ByteBuffer bytes) {
    InstructionCodec.readActions(Unpooled.wrappedBuffer(bytes)).forEach(this::addAction);
  }

  private void addAction(Action action) {
    if (action instanceof Action.Output(int port, int _) && port == TABLE_PORT) {
      tables.set(0);
    } else if (action instanceof Action.Output(int port, int _)) {
      outputPorts.add(FLOODING_PORTS.contains(port) ? ANY_PORT : port);
    } else if (action instanceof Action.PushMpls(int ethType)) {
      pushesLabel |= ethType == WireFormat.ETH_TYPE_MPLS;
    } else if (action instanceof Action.PopMpls(int ethType)) {
      popsLastLabel |= ethType != WireFormat.ETH_TYPE_MPLS && outputPorts.isEmpty() && !usesGroup;
    } else if (action instanceof Action.Opaque(ByteString encoding)) {
      ByteBuffer bytes = encoding.asReadOnlyByteBuffer().slice();
      int type = bytes.getChar(0);
      if (type == EXPERIMENTER && bytes.remaining() >= 16 && bytes.getInt(4) == NICIRA_ID) {
        addNiciraAction(bytes);
      } else {
        usesGroup |= type == ACTION_GROUP;
        hasUnknownType |= type > MAX_STANDARD_ACTION;
      }
    }
  }

  private void addNiciraAction(ByteBuffer bytes) {
    int subtype = bytes.getChar(8);
    pushesLabel |= subtype == NICIRA_ENCAP && bytes.getChar(14) == WireFormat.ETH_TYPE_MPLS;
    if (OUTPUT_SUBTYPES.contains(subtype)) {
      outputPorts.add(ANY_PORT);
    }
    switch (subtype) {
      case NICIRA_RESUBMIT -> tables.set(currentTable);
      case NICIRA_RESUBMIT_TABLE, NICIRA_RESUBMIT_CONNTRACK -> addTable(bytes, 12, currentTable);
      case NICIRA_CLONE -> {
        hasImmovableAction = true; // Its nested actions may be listed inexactly.
        addActions(bytes.position(16));
      }
      case NICIRA_CONJUNCTION, NICIRA_FIN_TIMEOUT -> hasImmovableAction = true;
      case NICIRA_CONNTRACK -> {
        hasImmovableAction = true;
        addTable(bytes, 18, /* defaultTable= */ -1);
      }
      case NICIRA_LEARN, NICIRA_LIMITED_LEARN -> {
        hasImmovableAction = true;
        addTable(bytes, 26, currentTable);
      }
      default -> hasUnknownType |= !TABLE_INDEPENDENT_SUBTYPES.contains(subtype);
    }
  }

  /** {@code defaultTable} stands for {@link #UNSET_TABLE}, and is -1 for none. */
  private void addTable(ByteBuffer bytes, int offset, int defaultTable) {
    if (offset >= bytes.limit()) {
      hasUnknownType = true;
      return;
    }
    int storedTable = Byte.toUnsignedInt(bytes.get(offset));
    int table = storedTable == UNSET_TABLE ? defaultTable : storedTable;
    if (table >= 0) {
      tables.set(table);
    }
  }
}
