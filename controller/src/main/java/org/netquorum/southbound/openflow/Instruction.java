package org.netquorum.southbound.openflow;

import com.google.protobuf.ByteString;
import java.util.List;

/** An instruction of a rule. A switch executes and lists them in the order of these types. */
public sealed interface Instruction {
  /** Passes the packet through a meter. */
  record Meter(int meterId) implements Instruction {}

  /** Executes {@code actions} in order. */
  record ApplyActions(List<Action> actions) implements Instruction {
    public ApplyActions {
      actions = List.copyOf(actions);
    }

    public ApplyActions(Action... actions) {
      this(List.of(actions));
    }
  }

  /** Any other instruction, with its type and length. */
  record Opaque(ByteString encoding) implements Instruction {}

  /** Sets the bits of {@code mask} in the packet's metadata, which is 0 in table 0. */
  record WriteMetadata(long value, long mask) implements Instruction {}

  /** Continues in a table with a higher number. */
  record GotoTable(int table) implements Instruction {}
}
