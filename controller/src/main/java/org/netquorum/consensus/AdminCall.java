package org.netquorum.consensus;

import java.util.function.Consumer;
import org.netquorum.api.Reason;
import org.netquorum.consensus.wire.AdminReply;
import org.netquorum.consensus.wire.AdminRequest;

/** An administration request at the leader, with the means to answer it. */
record AdminCall(AdminRequest request, Consumer<AdminReply> replyConsumer) {
  /** Reports success, which takes effect when the entry at {@code index} is applied. */
  void complete(long index) {
    replyConsumer.accept(
        AdminReply.newBuilder().setNonce(request.getNonce()).setIndex(index).build());
  }

  void fail(Reason reason, String message) {
    replyConsumer.accept(
        AdminReply.newBuilder()
            .setNonce(request.getNonce())
            .setReason(reason.getNumber())
            .setMessage(message)
            .build());
  }
}
