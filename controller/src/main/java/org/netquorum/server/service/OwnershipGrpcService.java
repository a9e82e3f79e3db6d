package org.netquorum.server.service;

import io.grpc.stub.StreamObserver;
import org.netquorum.api.GetOwnerRequest;
import org.netquorum.api.MoveForeignRulesRequest;
import org.netquorum.api.MoveForeignRulesResponse;
import org.netquorum.api.OwnerEvents;
import org.netquorum.api.OwnershipServiceGrpc;
import org.netquorum.api.SwitchOwner;
import org.netquorum.api.WatchOwnersRequest;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.model.Member;
import org.netquorum.model.Owner;
import org.netquorum.model.OwnerTable;
import org.netquorum.model.ReservationTable;
import org.netquorum.ownership.OwnerReader;
import org.netquorum.reservation.Arguments;
import org.netquorum.runtime.Scheduler;
import org.netquorum.server.watch.OwnerFeed;
import org.netquorum.southbound.OwnerCalls;
import org.netquorum.southbound.wire.MoveRequest;

/** Serves reads and watches of switch owners, and the calls that an owner executes. */
public final class OwnershipGrpcService extends OwnershipServiceGrpc.OwnershipServiceImplBase {
  private final Scheduler stateThread;
  private final OwnerReader reader;
  private final OwnerFeed feed;
  private final ReservationTable reservations;
  private final OwnerCalls<MoveRequest, MoveForeignRulesResponse> ruleMoves;

  public OwnershipGrpcService(
      Scheduler stateThread,
      ReplicatedLog log,
      OwnerTable owners,
      ReservationTable reservations,
      OwnerFeed feed,
      OwnerCalls<MoveRequest, MoveForeignRulesResponse> ruleMoves) {
    this.reservations = reservations;
    this.ruleMoves = ruleMoves;
    this.stateThread = stateThread;
    this.feed = feed;
    reader = new OwnerReader(stateThread, log, owners, reservations);
  }

  @Override
  public void getOwner(GetOwnerRequest request, StreamObserver<SwitchOwner> observer) {
    Replies.reply(
        observer,
        () -> {
          String switchId = Arguments.checkName("id", request.getId());
          return Replies.<Owner>submit(stateThread, reply -> reader.readOwner(switchId, reply))
              .thenApply(owner -> encodeOwner(switchId, owner));
        });
  }

  @Override
  public void watchOwners(WatchOwnersRequest request, StreamObserver<OwnerEvents> observer) {
    feed.startWatch(request.getResumeIndex(), observer);
  }

  /** A move is idempotent and undoes no write, so no later write can make its fence stale. */
  @Override
  public void moveForeignRules(
      MoveForeignRulesRequest request, StreamObserver<MoveForeignRulesResponse> observer) {
    Replies.reply(
        observer,
        () -> {
          String switchId = Arguments.checkName("id", request.getId());
          return Replies.<Owner>submit(stateThread, reply -> reader.readOwner(switchId, reply))
              .thenCompose(owner ->
                  ruleMoves.callOwner(
                      owner,
                      MoveRequest.newBuilder()
                          .setSwitchIndex(reservations.getInventory().findSwitch(switchId))
                          .setEpoch(owner.epoch())
                          .setDryRun(request.getDryRun())
                          .build()))
              .thenApply(response -> response.toBuilder().setSwitch(switchId).build());
        });
  }

  private static SwitchOwner encodeOwner(String switchId, Owner owner) {
    return SwitchOwner.newBuilder()
        .setSwitch(switchId)
        .setController(Member.formatId(owner.controllerId()))
        .setEpoch(owner.epoch())
        .build();
  }
}
