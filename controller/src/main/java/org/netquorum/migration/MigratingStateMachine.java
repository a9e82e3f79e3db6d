package org.netquorum.migration;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import org.netquorum.consensus.StateMachine;
import org.netquorum.reservation.admission.Admission;
import org.netquorum.reservation.state.BlockReader;
import org.netquorum.reservation.state.ReplicaState;
import org.netquorum.reservation.state.ReservationStateMachine;

/**
 * Lets a replica and admission apply a log that begins with commands of release 0.1.0.
 *
 * <p>Those entries are never rewritten. Consensus replicates, commits or truncates them like any
 * other, so the controllers need not agree on them before an upgrade (journal/log-migration.md).
 */
public final class MigratingStateMachine implements StateMachine, Admission.StateSource {
  private final ReservationStateMachine machine;

  public MigratingStateMachine(ReservationStateMachine machine) {
    this.machine = machine;
  }

  @Override
  public void apply(long index, ByteString body) {
    if (BlockReader.isBlock(body)) {
      machine.apply(index, body);
    } else {
      LegacyCommandReplay.replayCommand(machine.startEntry(index), index, body);
    }
  }

  @Override
  public void skipLostIdentifiers(long index, long timeMicros) {
    machine.skipLostIdentifiers(index, timeMicros);
  }

  @Override
  public Snapshot captureSnapshot() {
    return machine.captureSnapshot();
  }

  @Override
  public Runnable readSnapshot(InputStream input) throws IOException {
    return machine.readSnapshot(input);
  }

  @Override
  public ReplicaState copyState() {
    return machine.copyState();
  }

  @Override
  public void applyEntry(ReplicaState copy, long index, ByteString body) {
    if (BlockReader.isBlock(body)) {
      copy.applyBlock(index, body);
    } else {
      LegacyCommandReplay.replayCommand(copy, index, body);
    }
  }
}
