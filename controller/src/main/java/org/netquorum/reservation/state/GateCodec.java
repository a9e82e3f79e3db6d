package org.netquorum.reservation.state;

import java.util.Collection;
import java.util.List;
import org.netquorum.model.Gate;
import org.netquorum.reservation.wire.StoredGates;

/** Converts gates to and from their form in proposals, the log and snapshots. */
public final class GateCodec {
  private static final List<Gate.State> STATES = List.of(Gate.State.values());

  private GateCodec() {}

  public static StoredGates encodeGates(Collection<Gate> gates) {
    StoredGates.Builder stored = StoredGates.newBuilder();
    for (Gate gate : gates) {
      stored
          .addGatesBuilder()
          .setLink(gate.link())
          .setState(gate.state().ordinal())
          .setNumber(gate.number());
    }
    return stored.build();
  }

  /** Returns whether each gate has a known state, and a link below {@code directedLinkCount}. */
  public static boolean isValid(StoredGates stored, int directedLinkCount) {
    return stored.getGatesList().stream()
        .allMatch(gate ->
            Integer.compareUnsigned(gate.getLink(), directedLinkCount) < 0
                && Integer.compareUnsigned(gate.getState(), STATES.size()) < 0);
  }

  public static List<Gate> decodeGates(StoredGates stored) {
    return stored.getGatesList().stream()
        .map(gate -> new Gate(gate.getLink(), STATES.get(gate.getState()), gate.getNumber()))
        .toList();
  }
}
