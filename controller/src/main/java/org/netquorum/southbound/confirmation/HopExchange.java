package org.netquorum.southbound.confirmation;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.Member;
import org.netquorum.model.OwnerTable;
import org.netquorum.model.PathVersion;
import org.netquorum.runtime.PeerChannel;
import org.netquorum.runtime.PeerHealth;
import org.netquorum.runtime.Scheduler;
import org.netquorum.southbound.rules.EarlyRule;
import org.netquorum.southbound.rules.HopRule;
import org.netquorum.southbound.wire.EarlyConfirmation;
import org.netquorum.southbound.wire.HopBatch;
import org.netquorum.southbound.wire.HopId;
import org.netquorum.southbound.wire.HopQuery;
import org.netquorum.southbound.wire.IdentityCheck;

/**
 * Carries hop confirmations, queries and identity checks, in one message per peer and flush. The
 * leader, which every owner reaches, relays the messages to a peer that does not answer.
 */
public final class HopExchange {
  private static final int MAX_BATCH_ITEM_COUNT = 8192;
  private static final int MAX_HOP_INDEX = 1 << 20;

  private final Scheduler scheduler;
  private final PeerChannel channel;
  private final OwnerTable owners;
  private final int localId;
  private final PeerHealth health;
  private volatile int leaderId;
  private volatile List<Member> members = List.of();
  private final List<Outgoing> outgoing = new ArrayList<>();
  private final HopBatch.@Nullable Builder[] openBatches = new HopBatch.Builder[Member.MAX_ID + 1];
  private Predicate<HopQuery> installedTest = _ -> false;
  private Listener listener = new Listener() {};
  private ObjIntConsumer<IdentityCheck> identityReceiver = (_, _) -> {};

  /** Receives the confirmations for the local ingress switches. */
  interface Listener {
    default void onConfirmed(HopId hop) {}

    default void onConfirmedEarly(EarlyConfirmation confirmation) {}
  }

  private record Outgoing(int controllerId, HopBatch.Builder batch) {}

  public HopExchange(
      Scheduler scheduler, PeerChannel channel, OwnerTable owners, int localId, PeerHealth health) {
    this.health = health;
    this.scheduler = scheduler;
    this.channel = channel;
    this.owners = owners;
    this.localId = localId;
  }

  /** {@code installedTest} tells whether a local switch holds the rule that a query names. */
  public void start(
      Predicate<HopQuery> installedTest,
      Listener listener,
      ObjIntConsumer<IdentityCheck> identityReceiver) {
    this.installedTest = installedTest;
    this.listener = listener;
    this.identityReceiver = identityReceiver;
    channel.setReceiver(this::receive);
  }

  /** {@code leaderId} is 0 if no leader is known. Callable from any thread. */
  public void setLeaderId(int leaderId) {
    this.leaderId = leaderId;
  }

  /** Callable from any thread. */
  public void setMembers(List<Member> members) {
    this.members = List.copyOf(members);
  }

  /** Tells the owner of the path's ingress that the rule of {@code hop} is installed. */
  public void sendConfirmation(HopRule hop) {
    getBatch(owners.getOwner(hop.source()).controllerId())
        .addConfirmations(createId(hop.slot(), hop.pathRevision(), hop.hop()));
  }

  /** Tells the owner of the path's ingress that {@code earlyRule} is installed. */
  public void sendEarlyConfirmation(EarlyRule earlyRule) {
    HopRule rule = earlyRule.rule();
    getBatch(owners.getOwner(rule.source()).controllerId())
        .addEarlyConfirmations(
            EarlyConfirmation.newBuilder()
                .setSlot(rule.slot())
                .setPathRevision(rule.pathRevision())
                .setTerm(earlyRule.term())
                .setIndex(rule.hop())
                .setLink(earlyRule.link())
                .setEpoch(earlyRule.epoch())
                .setLabel(rule.label())
                .setOutPort(rule.outPort())
                .setOutLabel(rule.outLabel())
                .setCreatedRevision(rule.createdRevision()));
  }

  /** Asks the owner of {@code switchIndex} to confirm {@code hop} if its rule is installed. */
  void sendQuery(int switchIndex, int slot, PathVersion path, int hop) {
    getBatch(owners.getOwner(switchIndex).controllerId())
        .addQueries(
            HopQuery.newBuilder()
                .setHop(createId(slot, path.revision(), hop))
                .setLink(path.links()[hop])
                .setLabel(path.labels()[hop]));
  }

  public void sendIdentityCheck(int controllerId, IdentityCheck.Builder check) {
    getBatch(controllerId).addIdentityChecks(check);
  }

  public void broadcastIdentityCheck(IdentityCheck.Builder check) {
    for (Member member : members) {
      if (member.id() != localId) {
        sendIdentityCheck(member.id(), check);
      }
    }
  }

  private static HopId createId(int slot, long pathRevision, int hop) {
    return HopId.newBuilder().setSlot(slot).setPathRevision(pathRevision).setIndex(hop).build();
  }

  private HopBatch.Builder getBatch(int controllerId) {
    HopBatch.Builder batch = openBatches[controllerId];
    if (batch == null
        || batch.getConfirmationsCount()
                + batch.getEarlyConfirmationsCount()
                + batch.getQueriesCount()
                + batch.getIdentityChecksCount()
            == MAX_BATCH_ITEM_COUNT) {
      if (outgoing.isEmpty()) {
        scheduler.execute(this::flush);
      }
      batch = HopBatch.newBuilder();
      openBatches[controllerId] = batch;
      outgoing.add(new Outgoing(controllerId, batch));
    }
    return batch;
  }

  private void flush() {
    List<Outgoing> messages = List.copyOf(outgoing);
    outgoing.clear();
    messages.forEach(message -> openBatches[message.controllerId()] = null);
    for (Outgoing message : messages) {
      if (message.controllerId() == localId) {
        handleBatch(localId, message.batch().build());
      } else if (message.controllerId() != 0) {
        sendBatch(message.controllerId(), message.batch());
      }
    }
  }

  private void sendBatch(int targetId, HopBatch.Builder batch) {
    int relayId = leaderId;
    if (health.isAlive(targetId) || relayId == 0 || relayId == localId || relayId == targetId) {
      channel.send(targetId, batch.build().toByteArray());
    } else {
      channel.send(relayId, batch.setTargetId(targetId).build().toByteArray());
    }
  }

  private void receive(int senderId, byte[] message) throws IOException {
    HopBatch batch = HopBatch.parseFrom(message);
    for (HopId hop : batch.getConfirmationsList()) {
      validateHopIndex(hop.getIndex());
    }
    for (EarlyConfirmation confirmation : batch.getEarlyConfirmationsList()) {
      validateHopIndex(confirmation.getIndex());
    }
    for (HopQuery query : batch.getQueriesList()) {
      validateHopIndex(query.getHop().getIndex());
    }
    validateControllerId(batch.getTargetId());
    validateControllerId(batch.getOriginId());
    if (batch.getTargetId() == 0) {
      handleBatch(batch.getOriginId() == 0 ? senderId : batch.getOriginId(), batch);
    } else if (batch.getTargetId() != localId) {
      channel.send(
          batch.getTargetId(),
          batch.toBuilder().clearTargetId().setOriginId(senderId).build().toByteArray());
    }
  }

  private static void validateControllerId(int id) throws IOException {
    if (id < 0 || id > Member.MAX_ID) {
      throw new IOException("controller id " + id + " must be in the range 0 to " + Member.MAX_ID);
    }
  }

  private static void validateHopIndex(int index) throws IOException {
    if (index < 0 || index > MAX_HOP_INDEX) {
      throw new IOException("hop index " + index + " must be in the range 0 to " + MAX_HOP_INDEX);
    }
  }

  private void handleBatch(int senderId, HopBatch batch) {
    batch.getConfirmationsList().forEach(listener::onConfirmed);
    batch.getEarlyConfirmationsList().forEach(listener::onConfirmedEarly);
    batch.getIdentityChecksList().forEach(check -> identityReceiver.accept(check, senderId));
    for (HopQuery query : batch.getQueriesList()) {
      if (installedTest.test(query)) {
        getBatch(senderId).addConfirmations(query.getHop());
      }
    }
  }
}
