package org.netquorum.southbound.confirmation;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.LabelRule;
import org.netquorum.model.Member;
import org.netquorum.model.OwnerTable;
import org.netquorum.runtime.PeerChannel;
import org.netquorum.runtime.PeerHealth;
import org.netquorum.runtime.Scheduler;
import org.netquorum.southbound.wire.ConnectionPeriod;
import org.netquorum.southbound.wire.HopBatch;
import org.netquorum.southbound.wire.IdentityCheck;
import org.netquorum.southbound.wire.RuleConfirmation;
import org.netquorum.southbound.wire.RuleMatch;

/**
 * Carries hop confirmations, queries and identity checks, in one message per peer and flush. The
 * leader, which every owner reaches, relays the messages to a peer that does not answer.
 */
public final class HopExchange {
  private static final int MAX_BATCH_ITEM_COUNT = 8192;

  private final Scheduler scheduler;
  private final PeerChannel channel;
  private final OwnerTable owners;
  private final int localId;
  private final PeerHealth health;
  private volatile int leaderId;
  private volatile List<Member> members = List.of();
  private final List<Outgoing> outgoing = new ArrayList<>();
  private final HopBatch.@Nullable Builder[] openBatches = new HopBatch.Builder[Member.MAX_ID + 1];
  private volatile DecisionPosition position = new DecisionPosition(0, 0);
  private long lastConnectionNumber;
  private ObjIntConsumer<RuleId> queryReceiver = (_, _) -> {};
  private Listener listener = new Listener() {};
  private ObjIntConsumer<IdentityCheck> identityReceiver = (_, _) -> {};

  /** Receives the confirmations for the local ingress switches. */
  interface Listener {
    default void onConfirmed(Confirmation confirmation) {}

    default void onConnectionEnded(SwitchConnectionId connection) {}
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

  /** The receivers get the id of the sender. */
  public void start(
      ObjIntConsumer<RuleId> queryReceiver,
      Listener listener,
      ObjIntConsumer<IdentityCheck> identityReceiver) {
    this.queryReceiver = queryReceiver;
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

  int getLocalId() {
    return localId;
  }

  /** Returns the last decision that this controller has seen. Callable from any thread. */
  public DecisionPosition getPosition() {
    return position;
  }

  /** State thread only. */
  public void advancePosition(DecisionPosition seen) {
    if (!position.hasReached(seen)) {
      position = seen;
    }
  }

  public SwitchConnectionId startConnection(int switchIndex, long epoch) {
    return new SwitchConnectionId(switchIndex, epoch, ++lastConnectionNumber);
  }

  /** Tells all controllers that the confirmations of {@code connection} no longer count. */
  public void endConnection(SwitchConnectionId connection) {
    ConnectionPeriod period =
        ConnectionPeriod.newBuilder()
            .setSwitchIndex(connection.switchIndex())
            .setEpoch(connection.epoch())
            .setNumber(connection.number())
            .build();
    members.forEach(member -> getBatch(member.id()).addEndedPeriods(period));
  }

  /** See {@link Confirmation}. */
  public void sendConfirmation(
      int controllerId, LabelRule rule, SwitchConnectionId connection, DecisionPosition seen) {
    getBatch(controllerId).addConfirmations(encodeConfirmation(rule, connection, seen));
  }

  static RuleConfirmation encodeConfirmation(
      LabelRule rule, SwitchConnectionId connection, DecisionPosition seen) {
    return RuleConfirmation.newBuilder()
        .setMatch(encodeId(RuleId.of(rule)))
        .setRevision(rule.revision())
        .setActionCode(Confirmation.encodeAction(rule.action()))
        .setEpoch(connection.epoch())
        .setConnectionNumber(connection.number())
        .setTerm(seen.term())
        .setSequence(seen.sequence())
        .build();
  }

  void sendQuery(RuleId id) {
    getBatch(owners.getOwner(id.switchIndex()).controllerId()).addQueries(encodeId(id));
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

  private static RuleMatch encodeId(RuleId id) {
    return RuleMatch.newBuilder()
        .setSwitchIndex(id.switchIndex())
        .setInLink(id.inLink())
        .setLabel(id.label())
        .build();
  }

  private static RuleId decodeId(RuleMatch match) {
    return new RuleId(match.getSwitchIndex(), match.getInLink(), match.getLabel());
  }

  private HopBatch.Builder getBatch(int controllerId) {
    HopBatch.Builder batch = openBatches[controllerId];
    if (batch == null
        || batch.getConfirmationsCount()
                + batch.getEndedPeriodsCount()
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

  private void handleBatch(int senderId, HopBatch batch) {
    for (ConnectionPeriod period : batch.getEndedPeriodsList()) {
      listener.onConnectionEnded(
          new SwitchConnectionId(period.getSwitchIndex(), period.getEpoch(), period.getNumber()));
    }
    for (RuleConfirmation message : batch.getConfirmationsList()) {
      RuleId id = decodeId(message.getMatch());
      listener.onConfirmed(
          new Confirmation(
              id,
              message.getRevision(),
              message.getActionCode(),
              new SwitchConnectionId(
                  id.switchIndex(), message.getEpoch(), message.getConnectionNumber()),
              new DecisionPosition(message.getTerm(), message.getSequence())));
    }
    batch.getIdentityChecksList().forEach(check -> identityReceiver.accept(check, senderId));
    batch.getQueriesList().forEach(match -> queryReceiver.accept(decodeId(match), senderId));
  }
}
