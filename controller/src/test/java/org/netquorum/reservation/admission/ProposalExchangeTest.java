package org.netquorum.reservation.admission;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.netquorum.model.ManualScheduler;
import org.netquorum.reservation.wire.AdmissionMessage;
import org.netquorum.reservation.wire.InventoryChunk;
import org.netquorum.reservation.wire.Proposal;
import org.netquorum.reservation.wire.Revisions;
import org.netquorum.runtime.PeerChannel;

class ProposalExchangeTest implements PeerChannel {
  private static final int LOCAL_ID = 1;
  private static final long INCARNATION = 7;

  private record SentMessage(int targetId, byte[] bytes) {}

  private final ManualScheduler scheduler = new ManualScheduler();
  private final List<SentMessage> sentMessages = new ArrayList<>();
  private final List<PendingProposal> receivedProposals = new ArrayList<>();
  private final List<Long> shedIds = new ArrayList<>();
  private final ProposalExchange exchange =
      new ProposalExchange(
          LOCAL_ID, () -> INCARNATION, () -> 3_000_000, scheduler, scheduler, this);
  private Receiver receiver;

  ProposalExchangeTest() {
    exchange.setShedListener(shedIds::add);
    exchange.startReceiving((origin, proposal) ->
        receivedProposals.add(new PendingProposal(origin, proposal, 0, 1, _ -> true, _ -> {})));
  }

  @Override
  public void send(int controllerId, byte[] message) {
    sentMessages.add(new SentMessage(controllerId, message));
  }

  @Override
  public void setReceiver(Receiver newReceiver) {
    receiver = newReceiver;
  }

  @Test
  void batchEndsAtItsSizeLimitAndWhenTheTargetChanges() throws IOException {
    var chunk = InventoryChunk.newBuilder().setData(ByteString.copyFrom(new byte[100_000]));
    exchange.send(2, Proposal.newBuilder().setId(1).build());
    exchange.send(2, Proposal.newBuilder().setId(2).setInventoryChunk(chunk).build());
    exchange.send(2, Proposal.newBuilder().setId(3).build());
    exchange.send(3, Proposal.newBuilder().setId(4).build());
    scheduler.advanceMillis(1);

    List<String> batches = new ArrayList<>();
    for (SentMessage message : sentMessages) {
      var proposals = AdmissionMessage.parseFrom(message.bytes()).getProposalsList();
      batches.add(message.targetId() + ": " + proposals.stream().map(Proposal::getId).toList());
    }
    assertEquals(List.of("2: [1, 2]", "2: [3]", "3: [4]"), batches);
  }

  @Test
  void firstProposalLeavesAtOnceAndLaterOnesShareABatch() throws IOException {
    for (int id = 1; id <= 3; id++) {
      exchange.send(2, Proposal.newBuilder().setId(id).build());
      scheduler.advanceMillis(1);
      assertEquals(id < 3 ? 1 : 2, sentMessages.size());
    }
    assertEquals(2, AdmissionMessage.parseFrom(sentMessages.getLast().bytes()).getProposalsCount());
  }

  @Test
  void localProposalAndItsShedNoticeBypassTheNetwork() {
    exchange.send(LOCAL_ID, Proposal.newBuilder().setId(5).build());
    scheduler.advanceMillis(1);
    exchange.reportShed(receivedProposals.getFirst());
    scheduler.advanceMillis(1);

    assertEquals(List.of(5L), shedIds);
    assertEquals(List.of(), sentMessages);
  }

  @Test
  void shedNoticeForAnEarlierBootIsIgnored() throws IOException {
    receiveMessage(
        AdmissionMessage.newBuilder().setOriginIncarnation(INCARNATION - 1).addShedProposalIds(1));
    receiveMessage(
        AdmissionMessage.newBuilder().setOriginIncarnation(INCARNATION).addShedProposalIds(2));
    scheduler.advanceMillis(1);

    assertEquals(List.of(2L), shedIds);
  }

  @Test
  void malformedProposalDoesNotReachAdmission() {
    for (Proposal.Builder proposal :
        List.of(
            Proposal.newBuilder().setWorkClass(-1),
            Proposal.newBuilder().setWorkClass(99),
            Proposal.newBuilder().setConfirmations(Revisions.newBuilder().addSlots(1)))) {
      assertThrows(
          IOException.class,
          () -> receiveMessage(AdmissionMessage.newBuilder().addProposals(proposal)));
    }
    assertEquals(List.of(), receivedProposals);
  }

  private void receiveMessage(AdmissionMessage.Builder message) throws IOException {
    receiver.receive(/* senderId= */ 2, message.build().toByteArray());
  }
}
