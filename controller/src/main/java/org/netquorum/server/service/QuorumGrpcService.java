package org.netquorum.server.service;

import io.grpc.stub.StreamObserver;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.netquorum.api.ApiException;
import org.netquorum.api.GetQuorumsRequest;
import org.netquorum.api.Quorum;
import org.netquorum.api.QuorumServiceGrpc;
import org.netquorum.api.Quorums;
import org.netquorum.api.Reason;
import org.netquorum.api.SetQuorumRequest;
import org.netquorum.model.QuorumSize;
import org.netquorum.model.StateClass;
import org.netquorum.policy.PolicyRunner;
import org.netquorum.runtime.Scheduler;
import org.netquorum.runtime.WriteFence;
import org.netquorum.server.api.CallFences;

/** Shows the quorums, and pins and unpins them. The log refuses unsafe sizes. */
public final class QuorumGrpcService extends QuorumServiceGrpc.QuorumServiceImplBase {
  private final Scheduler stateThread;
  private final PolicyRunner policy;

  public QuorumGrpcService(Scheduler stateThread, PolicyRunner policy) {
    this.stateThread = stateThread;
    this.policy = policy;
  }

  @Override
  public void getQuorums(GetQuorumsRequest request, StreamObserver<Quorums> observer) {
    Replies.reply(observer, () -> CompletableFuture.supplyAsync(policy::getQuorums, stateThread));
  }

  @Override
  public void setQuorum(SetQuorumRequest request, StreamObserver<Quorum> observer) {
    Replies.reply(
        observer,
        () ->
            CompletableFuture.completedFuture(CallFences.getCurrent())
                .thenComposeAsync(fence -> applyRequest(request, fence), stateThread));
  }

  private CompletableFuture<Quorum> applyRequest(SetQuorumRequest request, WriteFence fence) {
    StateClass stateClass = parseClass(request.getClass_());
    QuorumSize size = new QuorumSize(request.getWriteQuorum(), request.getReadQuorum());
    if (request.getAdaptive()
        ? size.write() != 0 || size.read() != 0
        : size.write() == 0 || size.read() == 0) {
      throw new ApiException(
          Reason.INVALID_ARGUMENT,
          "write_quorum %d, read_quorum %d, adaptive %b: set either both quorums or adaptive"
              .formatted(size.write(), size.read(), request.getAdaptive()));
    }
    return request.getAdaptive()
        ? policy.unpinQuorum(stateClass, fence)
        : policy.pinQuorum(stateClass, size, fence);
  }

  private static StateClass parseClass(String name) {
    return Arrays.stream(StateClass.values())
        .filter(stateClass -> stateClass.getApiName().equals(name))
        .findFirst()
        .orElseThrow(() ->
            new ApiException(
                Reason.INVALID_ARGUMENT,
                "class \"" + name + "\" must be reservation, ownership, topology or load"));
  }
}
