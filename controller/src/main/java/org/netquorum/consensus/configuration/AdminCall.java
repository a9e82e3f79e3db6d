package org.netquorum.consensus.configuration;

import java.util.function.Consumer;
import org.netquorum.api.Reason;
import org.netquorum.consensus.wire.AdminReply;
import org.netquorum.consensus.wire.AdminRequest;

/** An administration request at the leader, with the means to answer it. */
public record AdminCall(AdminRequest request, Consumer<AdminReply> replyConsumer) {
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
