package org.netquorum.reservation.admission;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.netquorum.reservation.admission.PendingProposal.Origin;
import org.netquorum.reservation.wire.AdmissionMessage;
import org.netquorum.reservation.wire.Proposal;
import org.netquorum.runtime.Pacer;
import org.netquorum.runtime.PeerChannel;
import org.netquorum.runtime.Scheduler;
import org.netquorum.runtime.WorkClass;

/**
 * Both ends of the peer protocol between origins and admission. Proposals and notices travel in
 * batches, which the admission thread encodes and decodes.
 */
public final class ProposalExchange implements ProposalChannel {
  /** A batch ends with the proposal that reaches this size. */
  private static final int BATCH_BYTES = 64 << 10;

  /** Limits the deferral notices to 20 messages per second and origin. */
  private static final long DEFERRAL_BATCH_NANOS = 50_000_000L;

  private final LongSupplier localIncarnation;
  private final Scheduler stateThread;
  private final Scheduler admissionThread;
  private final PeerChannel channel;
  private final int localId;

  // State thread.
  private final Pacer batchPacer;
  private LongConsumer shedListener = _ -> {};
  private LongConsumer deferralListener = _ -> {};
  private IntConsumer writeCounter = _ -> {};
  private List<Proposal> batch = new ArrayList<>();
  private int batchTargetId;

  // Admission thread.
  private BiConsumer<Origin, Proposal> proposalReceiver = (_, _) -> {};
  private final Map<Origin, AdmissionMessage.Builder> shedNotices = new LinkedHashMap<>();
  private final Map<Origin, AdmissionMessage.Builder> deferralNotices = new LinkedHashMap<>();

  /**
   * @param batchIntervalNanos the minimum time between two batches for another controller, whose
   *     cost is mostly per packet
   * @param channel must be bound to {@code admissionThread}
   */
  public ProposalExchange(
      int localId,
      LongSupplier localIncarnation,
      LongSupplier batchIntervalNanos,
      Scheduler stateThread,
      Scheduler admissionThread,
      PeerChannel channel) {
    this.localId = localId;
    this.localIncarnation = localIncarnation;
    this.stateThread = stateThread;
    this.admissionThread = admissionThread;
    this.channel = channel;
    batchPacer =
        new Pacer(
            stateThread,
            () -> batchTargetId == localId ? 0 : batchIntervalNanos.getAsLong(),
            this::flushBatch);
  }

  @Override
  public void send(int targetId, Proposal proposal) {
    if (targetId != batchTargetId) {
      flushBatch();
      batchTargetId = targetId;
    }
    batchPacer.requestRun();
    batch.add(proposal);
    writeCounter.accept(
        proposal.hasRequest()
            ? 1
            : proposal.getRestore().getChangesCount()
                + proposal.getConfirmations().getSlotsCount());
  }

  /** {@code counter} receives the number of reservations that each sent proposal may change. */
  public void setWriteCounter(IntConsumer counter) {
    writeCounter = counter;
  }

  @Override
  public void setShedListener(LongConsumer listener) {
    shedListener = listener;
  }

  @Override
  public void setDeferralListener(LongConsumer listener) {
    deferralListener = listener;
  }

  /** Starts to receive. {@code receiver} is called on the admission thread. */
  void startReceiving(BiConsumer<Origin, Proposal> receiver) {
    proposalReceiver = receiver;
    channel.setReceiver((senderId, bytes) -> receiveMessage(senderId, parseMessage(bytes)));
  }

  /** Admission thread: tells the origin that {@code pending} will never be decided. */
  void reportShed(PendingProposal pending) {
    if (shedNotices.isEmpty()) {
      admissionThread.execute(() -> flushNotices(shedNotices));
    }
    shedNotices
        .computeIfAbsent(pending.origin, ProposalExchange::createNotice)
        .addShedProposalIds(pending.proposal.getId());
  }

  /** Admission thread: tells the origin that the decision of {@code pending} is deferred. */
  void reportDeferral(PendingProposal pending) {
    if (deferralNotices.isEmpty()) {
      admissionThread.schedule(DEFERRAL_BATCH_NANOS, () -> flushNotices(deferralNotices));
    }
    deferralNotices
        .computeIfAbsent(pending.origin, ProposalExchange::createNotice)
        .addDeferredProposalIds(pending.proposal.getId());
  }

  private static AdmissionMessage.Builder createNotice(Origin origin) {
    return AdmissionMessage.newBuilder().setOriginIncarnation(origin.incarnation());
  }

  private void flushNotices(Map<Origin, AdmissionMessage.Builder> notices) {
    notices.forEach((origin, notice) -> sendMessage(origin.id(), notice.build()));
    notices.clear();
  }

  private void flushBatch() {
    if (!batch.isEmpty()) {
      List<Proposal> proposals = batch;
      int targetId = batchTargetId;
      long incarnation = localIncarnation.getAsLong();
      batch = new ArrayList<>();
      admissionThread.execute(() -> sendProposals(targetId, incarnation, proposals));
    }
  }

  private void sendProposals(int targetId, long incarnation, List<Proposal> proposals) {
    for (int index = 0; index < proposals.size(); ) {
      AdmissionMessage.Builder message =
          AdmissionMessage.newBuilder().setOriginIncarnation(incarnation);
      for (int byteCount = 0; index < proposals.size() && byteCount < BATCH_BYTES; index++) {
        message.addProposals(proposals.get(index));
        byteCount += proposals.get(index).getSerializedSize();
      }
      sendMessage(targetId, message.build());
    }
  }

  private void sendMessage(int targetId, AdmissionMessage message) {
    if (targetId == localId) {
      receiveMessage(localId, message);
    } else {
      channel.send(targetId, message.toByteArray());
    }
  }

  private static AdmissionMessage parseMessage(byte[] bytes) throws IOException {
    AdmissionMessage message = AdmissionMessage.parseFrom(bytes);
    int classCount = WorkClass.values().length;
    for (Proposal proposal : message.getProposalsList()) {
      if (proposal.getWorkClass() < 0 || proposal.getWorkClass() >= classCount) {
        throw new IOException("work_class " + proposal.getWorkClass() + " is unknown");
      }
      long bandwidthMbps = proposal.getRequest().getBandwidthMbps();
      if (bandwidthMbps < 0 || bandwidthMbps > Integer.MAX_VALUE) {
        throw new IOException("bandwidth_mbps " + bandwidthMbps + " is out of range");
      }
      int slotCount = proposal.getConfirmations().getSlotsCount();
      int revisionCount = proposal.getConfirmations().getRevisionsCount();
      if (slotCount != revisionCount) {
        throw new IOException(
            "confirmations have %d slots but %d revisions".formatted(slotCount, revisionCount));
      }
    }
    return message;
  }

  private void receiveMessage(int senderId, AdmissionMessage message) {
    Origin origin = new Origin(senderId, message.getOriginIncarnation());
    for (Proposal proposal : message.getProposalsList()) {
      proposalReceiver.accept(origin, proposal);
    }
    if (message.getShedProposalIdsCount() > 0 || message.getDeferredProposalIdsCount() > 0) {
      stateThread.execute(() -> {
        // An earlier boot used the same ids for other proposals.
        if (message.getOriginIncarnation() == localIncarnation.getAsLong()) {
          message.getShedProposalIdsList().forEach(shedListener::accept);
          message.getDeferredProposalIdsList().forEach(deferralListener::accept);
        }
      });
    }
  }
}
