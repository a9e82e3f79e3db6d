package org.netquorum.consensus.configuration;

import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.netquorum.api.Reason;
import org.netquorum.consensus.wire.AdminReply;
import org.netquorum.consensus.wire.AdminRequest;

/** An administration request at the leader, with the means to answer it. */
public record AdminCall(
    AdminRequest request, LongPredicate tokenValidator, Consumer<AdminReply> replyConsumer) {
  /**
   * Returns false, and fails the call, if its token is revoked. That can happen during any wait, so
   * call it in the task that appends the call's entry.
   */
  public boolean checkToken() {
    boolean isValid = tokenValidator.test(request.getTokenId());
    if (!isValid) {
      fail(Reason.OVERLOADED, "the leader cannot verify the bearer token");
    }
    return isValid;
  }

  /** Reports success, which takes effect when the entry at {@code index} is applied. */
  public void complete(long index) {
    replyConsumer.accept(
        AdminReply.newBuilder().setNonce(request.getNonce()).setIndex(index).build());
  }

  public void fail(Reason reason, String message) {
    replyConsumer.accept(
        AdminReply.newBuilder()
            .setNonce(request.getNonce())
            .setReason(reason.getNumber())
            .setMessage(message)
            .build());
  }
}
