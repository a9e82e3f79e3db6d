package org.netquorum.server.service;

import io.grpc.stub.StreamObserver;
import org.netquorum.api.ApiException;
import org.netquorum.api.DrainElementRequest;
import org.netquorum.api.ListDrainsResponse;
import org.netquorum.api.Reason;
import org.netquorum.model.Grant;
import org.netquorum.reservation.Arguments;
import org.netquorum.reservation.inventory.InventoryLoader;
import org.netquorum.reservation.inventory.InventoryUpdate;
import org.netquorum.reservation.manager.DrainReader;
import org.netquorum.runtime.Caller;
import org.netquorum.runtime.Scheduler;
import org.netquorum.runtime.WriteFence;
import org.netquorum.server.api.ApiCall;
import org.netquorum.server.api.CallFences;
import org.netquorum.server.api.Callers;

/** The calls of {@link InventoryGrpcService} that drain links and switches. */
record DrainCalls(Scheduler stateThread, InventoryLoader loader, DrainReader reader) {
  void setDrained(
      DrainElementRequest request, boolean isDrained, StreamObserver<ListDrainsResponse> observer) {
    String id = Arguments.checkName("switch", request.getSwitch());
    int port = request.getPort();
    Arguments.checkRange("port", Integer.toUnsignedLong(port), 0, Arguments.MAX_PORT);
    WriteFence fence = CallFences.getCurrent();
    Caller caller = Callers.getCurrent();
    Grant grant = ApiCall.getCurrent().getGrant();
    Replies.reply(
        observer,
        () ->
            Replies.<InventoryUpdate>submit(
                    stateThread, reply -> loader.setDrained(id, port, isDrained, fence, reply))
                .thenCompose(_ ->
                    reader
                        .listDrains(caller, grant)
                        .exceptionally(DrainCalls::throwUnknownOutcome)));
  }

  /** The error of the read would tell the caller that the write had no effect. */
  private static ListDrainsResponse throwUnknownOutcome(Throwable failure) {
    throw new ApiException(
        Reason.OUTCOME_UNKNOWN,
        "the change of the drain was stored, but the drains could not be read; repeat the request");
  }
}
