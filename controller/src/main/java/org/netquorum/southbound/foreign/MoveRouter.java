package org.netquorum.southbound.foreign;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.netquorum.api.ApiException;
import org.netquorum.api.MoveForeignRulesResponse;
import org.netquorum.api.Reason;
import org.netquorum.model.Member;
import org.netquorum.model.Owner;
import org.netquorum.runtime.PeerChannel;
import org.netquorum.runtime.Scheduler;
import org.netquorum.southbound.wire.MoveFailure;
import org.netquorum.southbound.wire.MoveMessage;
import org.netquorum.southbound.wire.MoveRequest;

/** Runs a {@link RuleMove} at the owner of the switch, whichever controller was asked. */
public final class MoveRouter {
  private static final int REPLY_TIMEOUT_SECONDS = 8;

  private final Scheduler scheduler;
  private final PeerChannel channel;
  private final int localId;
  private final Function<MoveRequest, CompletableFuture<MoveForeignRulesResponse>> localMover;
  private final Map<Long, CompletableFuture<MoveForeignRulesResponse>> resultsByCallId =
      new HashMap<>();

  /** {@code scheduler}, {@code channel} and {@code localMover} belong to the switch thread. */
  public MoveRouter(
      Scheduler scheduler,
      PeerChannel channel,
      int localId,
      Function<MoveRequest, CompletableFuture<MoveForeignRulesResponse>> localMover) {
    this.scheduler = scheduler;
    this.channel = channel;
    this.localId = localId;
    this.localMover = localMover;
    scheduler.execute(() -> channel.setReceiver(this::receiveMessage));
  }

  /** Callable from any thread. */
  public CompletableFuture<MoveForeignRulesResponse> moveRules(
      int switchIndex, Owner owner, boolean isDryRun) {
    MoveRequest request =
        MoveRequest.newBuilder()
            .setSwitchIndex(switchIndex)
            .setEpoch(owner.epoch())
            .setDryRun(isDryRun)
            .build();
    // A controller that has the switch in no such epoch refuses, as for a switch without an owner.
    int ownerId = owner.epoch() == 0 ? localId : owner.controllerId();
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(
            ownerId == localId ? localMover : _ -> forwardRequest(ownerId, request), scheduler);
  }

  private CompletableFuture<MoveForeignRulesResponse> forwardRequest(
      int ownerId, MoveRequest request) {
    long callId = ThreadLocalRandom.current().nextLong();
    CompletableFuture<MoveForeignRulesResponse> result = new CompletableFuture<>();
    resultsByCallId.put(callId, result);
    channel.send(
        ownerId,
        MoveMessage.newBuilder().setCallId(callId).setRequest(request).build().toByteArray());
    scheduler.schedule(
        TimeUnit.SECONDS.toNanos(REPLY_TIMEOUT_SECONDS),
        () -> {
          resultsByCallId.remove(callId);
          result.completeExceptionally(
              new ApiException(
                  Reason.OUTCOME_UNKNOWN,
                  "the owner %s has not completed the move in %d s; repeat the move"
                      .formatted(Member.formatId(ownerId), REPLY_TIMEOUT_SECONDS)));
        });
    return result;
  }

  private void receiveMessage(int senderId, byte[] bytes) throws IOException {
    MoveMessage message = MoveMessage.parseFrom(bytes);
    CompletableFuture<MoveForeignRulesResponse> result = resultsByCallId.get(message.getCallId());
    if (message.hasRequest()) {
      executeRequest(senderId, message);
    } else if (result != null && message.hasResponse()) {
      result.complete(MoveForeignRulesResponse.parseFrom(message.getResponse()));
    } else if (result != null) {
      Reason reason = Reason.forNumber(message.getFailure().getReason());
      result.completeExceptionally(
          new ApiException(
              Objects.requireNonNullElse(reason, Reason.OUTCOME_UNKNOWN),
              message.getFailure().getMessage()));
    }
  }

  private void executeRequest(int senderId, MoveMessage message) {
    localMover
        .apply(message.getRequest())
        .whenComplete((response, failure) -> {
          MoveMessage.Builder reply = MoveMessage.newBuilder().setCallId(message.getCallId());
          if (failure == null) {
            reply.setResponse(response.toByteString());
          } else {
            ApiException error = ApiException.fromThrowable(failure);
            reply.setFailure(
                MoveFailure.newBuilder()
                    .setReason(error.getReason().getNumber())
                    .setMessage(String.valueOf(error.getMessage())));
          }
          channel.send(senderId, reply.build().toByteArray());
        });
  }
}
