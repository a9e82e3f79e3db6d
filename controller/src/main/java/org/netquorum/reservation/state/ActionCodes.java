package org.netquorum.reservation.state;

import org.netquorum.model.DemandOptions.Payload;
import org.netquorum.model.LabelRule.Action;
import org.netquorum.model.LabelRule.Deliver;
import org.netquorum.model.LabelRule.Pop;
import org.netquorum.model.LabelRule.Swap;

/**
 * Packs the action of a shared rule into a long, which the log and the snapshots store. From the
 * lowest bit: the kind (2 bits); the next label or the payload (20 bits); and the link or the port
 * (32 bits).
 */
final class ActionCodes {
  static final long POP = 0;

  private static final int SWAP_KIND = 1;
  private static final int DELIVER_KIND = 2;
  private static final int KIND_MASK = 3;
  private static final int OPERAND_SHIFT = 2;
  private static final int OPERAND_MASK = (1 << 20) - 1;
  private static final int TARGET_SHIFT = 22;
  private static final Payload[] PAYLOADS = Payload.values();

  private ActionCodes() {}

  static long encodeAction(Action action) {
    return switch (action) {
      case Pop _ -> POP;
      case Swap swap -> encodeSwap(swap.outLink(), swap.nextLabel());
      case Deliver deliver ->
          packFields(DELIVER_KIND, deliver.payload().ordinal(), deliver.egressPort());
    };
  }

  static long encodeSwap(int outLink, int nextLabel) {
    return packFields(SWAP_KIND, nextLabel, outLink);
  }

  static Action decodeAction(long code) {
    if (isSwap(code)) {
      return new Swap(getOutLink(code), getNextLabel(code));
    }
    if (!isDeliver(code)) {
      return new Pop();
    }
    int operand = (int) (code >> OPERAND_SHIFT) & OPERAND_MASK;
    return new Deliver((int) (code >> TARGET_SHIFT), PAYLOADS[operand]);
  }

  static boolean isSwap(long code) {
    return (code & KIND_MASK) == SWAP_KIND;
  }

  static boolean isDeliver(long code) {
    return (code & KIND_MASK) == DELIVER_KIND;
  }

  static int getOutLink(long swapCode) {
    return (int) (swapCode >> TARGET_SHIFT);
  }

  static int getNextLabel(long swapCode) {
    return (int) (swapCode >> OPERAND_SHIFT) & OPERAND_MASK;
  }

  private static long packFields(int kind, int operand, int target) {
    return Integer.toUnsignedLong(target) << TARGET_SHIFT | (long) operand << OPERAND_SHIFT | kind;
  }
}
