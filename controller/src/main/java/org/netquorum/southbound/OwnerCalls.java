package org.netquorum.southbound;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.netquorum.api.ApiException;
import org.netquorum.api.MoveForeignRulesResponse;
import org.netquorum.api.Reason;
import org.netquorum.model.Member;
import org.netquorum.model.Owner;
import org.netquorum.runtime.PeerChannel;
import org.netquorum.runtime.Scheduler;
import org.netquorum.southbound.wire.MoveRequest;
import org.netquorum.southbound.wire.OwnerCallMessage;
import org.netquorum.southbound.wire.UsageRequest;
import org.netquorum.southbound.wire.UsageSample;

/** Runs the calls of one method at the owner of their switch, whichever controller was asked. */
public final class OwnerCalls<Q extends Message, R extends Message> {
  /** {@code timeoutReason} is that of the error if another controller does not answer in time. */
  public record Method<Q, R>(
      Parser<Q> requestParser, Parser<R> responseParser, Duration timeout, Reason timeoutReason) {}

  public static final Method<MoveRequest, MoveForeignRulesResponse> MOVE_FOREIGN_RULES =
      new Method<>(
          MoveRequest.parser(),
          MoveForeignRulesResponse.parser(),
          Duration.ofSeconds(8),
          Reason.OUTCOME_UNKNOWN);
  public static final Method<UsageRequest, UsageSample> MEASURE_USAGE =
      new Method<>(
          UsageRequest.parser(), UsageSample.parser(), Duration.ofSeconds(2), Reason.STALE_VIEW);

  private final Method<Q, R> method;
  private final Scheduler scheduler;
  private final PeerChannel channel;
  private final int localId;
  private final Function<Q, CompletableFuture<R>> handler;
  private final Map<Long, CompletableFuture<R>> resultsByCallId = new HashMap<>();

  /** {@code scheduler}, {@code channel} and {@code handler} belong to the switch thread. */
  public OwnerCalls(
      Method<Q, R> method,
      Scheduler scheduler,
      PeerChannel channel,
      int localId,
      Function<Q, CompletableFuture<R>> handler) {
    this.method = method;
    this.scheduler = scheduler;
    this.channel = channel;
    this.localId = localId;
    this.handler = handler;
    scheduler.execute(() -> channel.setReceiver(this::receiveMessage));
  }

  /** Without an owner, the local handler refuses the request. Callable from any thread. */
  public CompletableFuture<R> callOwner(Owner owner, Q request) {
    int ownerId = owner.epoch() == 0 ? localId : owner.controllerId();
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(
            ownerId == localId ? handler : _ -> forwardRequest(ownerId, request), scheduler);
  }

  private CompletableFuture<R> forwardRequest(int ownerId, Q request) {
    long callId = ThreadLocalRandom.current().nextLong();
    CompletableFuture<R> result = new CompletableFuture<>();
    resultsByCallId.put(callId, result);
    channel.send(
        ownerId,
        OwnerCallMessage.newBuilder()
            .setCallId(callId)
            .setRequest(request.toByteString())
            .build()
            .toByteArray());
    scheduler.schedule(
        method.timeout().toNanos(),
        () -> {
          resultsByCallId.remove(callId);
          result.completeExceptionally(
              new ApiException(
                  method.timeoutReason(),
                  "the switch's owner %s has not answered in %d s; repeat the request"
                      .formatted(Member.formatId(ownerId), method.timeout().toSeconds())));
        });
    return result;
  }

  private void receiveMessage(int senderId, byte[] bytes) throws IOException {
    OwnerCallMessage message = OwnerCallMessage.parseFrom(bytes);
    CompletableFuture<R> result = resultsByCallId.get(message.getCallId());
    if (message.hasRequest()) {
      executeRequest(
          senderId, message.getCallId(), method.requestParser().parseFrom(message.getRequest()));
    } else if (result != null && message.hasResponse()) {
      result.complete(method.responseParser().parseFrom(message.getResponse()));
    } else if (result != null) {
      Reason reason = Reason.forNumber(message.getFailure().getReason());
      result.completeExceptionally(
          new ApiException(
              Objects.requireNonNullElse(reason, Reason.OUTCOME_UNKNOWN),
              message.getFailure().getMessage()));
    }
  }

  private void executeRequest(int senderId, long callId, Q request) {
    handler
        .apply(request)
        .whenComplete((response, failure) -> {
          OwnerCallMessage.Builder reply = OwnerCallMessage.newBuilder().setCallId(callId);
          if (failure == null) {
            reply.setResponse(response.toByteString());
          } else {
            ApiException error = ApiException.fromThrowable(failure);
            reply
                .getFailureBuilder()
                .setReason(error.getReason().getNumber())
                .setMessage(String.valueOf(error.getMessage()));
          }
          channel.send(senderId, reply.build().toByteArray());
        });
  }
}
