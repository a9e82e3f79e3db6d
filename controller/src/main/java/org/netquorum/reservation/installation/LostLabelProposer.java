package org.netquorum.reservation.installation;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import org.netquorum.model.LostLabelListener;
import org.netquorum.model.TrafficLimit;
import org.netquorum.reservation.ReservationLog;
import org.netquorum.reservation.state.LostTrafficCodec;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.wire.LostLabels;
import org.netquorum.reservation.wire.Proposal;
import org.netquorum.runtime.ProposalTracker;
import org.netquorum.runtime.WorkClass;

/** Logs the lost binding labels of each switch, with one proposal per switch in flight. */
public final class LostLabelProposer implements LostLabelListener {
  private static final int MAX_BATCH_SIZE = 16_384;

  private final ReservationLog log;
  private final ReservationStateMachine state;
  private final Int2ObjectOpenHashMap<ProposedBatch> batchesBySwitch =
      new Int2ObjectOpenHashMap<>();

  public LostLabelProposer(ReservationLog log, ReservationStateMachine state) {
    this.log = log;
    this.state = state;
  }

  @Override
  public void onLostLabelsListed(int switchIndex, int[] labels) {
    if (!state.awaitsLostLabels(switchIndex) || batchesBySwitch.containsKey(switchIndex)) {
      return;
    }
    int[] unlogged =
        Arrays.stream(labels)
            .filter(label -> state.getState().isUnloggedLostLabel(switchIndex, label))
            .limit(MAX_BATCH_SIZE)
            .toArray();
    LostLabels message =
        LostLabels.newBuilder()
            .setSwitchIndex(switchIndex)
            .addAllLabels(IntList.of(unlogged))
            .setLast(unlogged.length < MAX_BATCH_SIZE)
            .build();
    ProposedBatch batch = new ProposedBatch(message);
    batchesBySwitch.put(switchIndex, batch);
    log.propose(WorkClass.CONFIRMATION, Proposal.newBuilder().setLostLabels(message), batch);
  }

  @Override
  public void onTrafficLimitEnforced(TrafficLimit limit) {
    if (log.isReady() && limit.equals(state.getLostTrafficPolicy().getLimit(limit.link()))) {
      log.propose(
          WorkClass.CONFIRMATION,
          Proposal.newBuilder().setEnforcedLimit(LostTrafficCodec.encodeLimit(limit)),
          TableLimitProposer.NO_RETRY);
    }
  }

  private final class ProposedBatch implements ProposalTracker.Proposer {
    private final LostLabels message;

    ProposedBatch(LostLabels message) {
      this.message = message;
    }

    @Override
    public boolean isAwaited(long proposalId) {
      int switchIndex = message.getSwitchIndex();
      boolean isAwaited =
          state.awaitsLostLabels(switchIndex)
              && (message.getLast()
                  || state.getState().isUnloggedLostLabel(switchIndex, message.getLabels(0)));
      if (!isAwaited) {
        batchesBySwitch.remove(switchIndex, this);
      }
      return isAwaited;
    }

    @Override
    public void onLost() {
      batchesBySwitch.remove(message.getSwitchIndex(), this);
    }
  }
}
