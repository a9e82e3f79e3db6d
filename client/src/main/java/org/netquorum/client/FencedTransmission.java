package org.netquorum.client;

import io.grpc.Channel;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.CallServiceGrpc;
import org.netquorum.api.CreateTokenRequest;
import org.netquorum.api.FenceToken;
import org.netquorum.api.GetFenceRequest;
import org.netquorum.api.GetFenceResponse;
import org.netquorum.api.ListLinksRequest;
import org.netquorum.api.ListReservationsRequest;
import org.netquorum.api.Node;
import org.netquorum.api.Payload;
import org.netquorum.api.Protection;
import org.netquorum.api.Reason;
import org.netquorum.api.RemoveLinkRequest;
import org.netquorum.api.RemoveSwitchRequest;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.ResizeRequest;
import org.netquorum.api.Topology;

/**
 * An attempt as two gRPC calls to one controller. The first gets the fence of a write, and the API
 * version for a request that needs one.
 */
final class FencedTransmission<Q, R>
    implements Transmission, Transmission.Listener<GetFenceResponse> {
  private static final int GUARDED_API_VERSION = 4;

  private final Channel channel;
  private final MethodDescriptor<Q, R> method;
  private final Supplier<Q> request;
  private final @Nullable FenceEncoder fences;
  private final long deadlineNanos;
  private final Transmission.Listener<R> listener;
  private volatile @Nullable Transmission fenceRead;
  private volatile @Nullable Transmission write;

  FencedTransmission(
      Channel channel,
      MethodDescriptor<Q, R> method,
      Supplier<Q> request,
      @Nullable FenceEncoder fences,
      long timeoutNanos,
      Transmission.Listener<R> listener) {
    this.channel = channel;
    this.method = method;
    this.request = request;
    this.fences = fences;
    this.listener = listener;
    deadlineNanos = System.nanoTime() + timeoutNanos;
  }

  /** Such a controller would also ignore other guards that it does not know, such as dry_run. */
  static NetquorumException createOldReleaseError() {
    return createOldReleaseError("0.3.0");
  }

  private static NetquorumException createOldReleaseError(String requiredRelease) {
    return new NetquorumException(
        Reason.INVALID_ARGUMENT,
        "the request was not sent, because the controller runs a release before "
            + requiredRelease
            + "; upgrade the cluster, or use the client of its release");
  }

  /** Returns the refusal of a request that a controller with {@code apiVersion} would misread. */
  static @Nullable NetquorumException findVersionError(int apiVersion, Object request) {
    return apiVersion < GUARDED_API_VERSION && needsVersionCheck(request)
        ? createOldReleaseError("0.4.0")
        : null;
  }

  /**
   * Returns whether release 0.3.0 would ignore a field that changes the effect of {@code request}.
   */
  static boolean needsVersionCheck(Object request) {
    return switch (request) {
      case ReserveRequest reserve ->
          reserve.getDryRun()
              || reserve.getBidirectional()
              || reserve.getPayload() == Payload.ETHERNET
              || reserve.hasExclude()
              || reserve.hasPriority()
              || reserve.getProtection() == Protection.STANDBY
              || !reserve.getDescription().isEmpty();
      case ResizeRequest resize ->
          resize.hasMaxDelayUs()
              || resize.hasPriority()
              || resize.hasExclude()
              || resize.hasDescription()
              || resize.getProtectionValue() != 0;
      case CreateTokenRequest creation ->
          !creation.getTenant().isEmpty() || creation.hasHighestPriority();
      case ListReservationsRequest listing ->
          listing.getStateValue() != 0
              || !listing.getSwitch().isEmpty()
              || listing.getPort() != 0
              || !listing.getTenant().isEmpty()
              || listing.getUnprotected();
      case ListLinksRequest listing -> listing.getDown();
      case RemoveLinkRequest removal -> removal.getDryRun() || !removal.getForce();
      case RemoveSwitchRequest removal -> removal.getDryRun() || !removal.getForce();
      case Topology topology ->
          topology.getNodesList().stream().anyMatch(FencedTransmission::hasAttributes)
              || topology.getLinksList().stream()
                  .anyMatch(link -> link.getRiskGroupsCount() + link.getClearCount() > 0);
      default -> false;
    };
  }

  private static boolean hasAttributes(Node node) {
    return !node.toBuilder()
        .clearId()
        .clearDpid()
        .clearRegion()
        .clearExpectNew()
        .build()
        .equals(Node.getDefaultInstance());
  }

  Transmission start() {
    fenceRead =
        new UnaryTransmission<>(
                channel,
                CallServiceGrpc.getGetFenceMethod(),
                deadlineNanos - System.nanoTime(),
                this)
            .start(GetFenceRequest.newBuilder().setLocal(true).build(), new Metadata());
    return this;
  }

  @Override
  public boolean isTransmitted() {
    Transmission started = write;
    return started != null && started.isTransmitted();
  }

  @Override
  public void cancel(String description) {
    Transmission started = write == null ? fenceRead : write;
    if (started != null) {
      started.cancel(description);
    }
  }

  @Override
  public void onResponse(GetFenceResponse response) {
    NetquorumException versionError = findVersionError(response.getApiVersion(), request.get());
    if (versionError != null) {
      listener.onRefusal(versionError);
      return;
    }
    Metadata headers = new Metadata();
    if (fences != null) {
      String fence = fences.encodeFence(FenceToken.parseText(response.getFence()));
      if (fence == null) {
        listener.onFailure(Status.CANCELLED, /* transmitted= */ false);
        return;
      }
      headers.put(FenceToken.HEADER, fence);
    }
    Context.ROOT.run(() ->
        write =
            new UnaryTransmission<>(channel, method, deadlineNanos - System.nanoTime(), listener)
                .start(request.get(), headers));
  }

  @Override
  public void onRefusal(NetquorumException refusal) {
    listener.onRefusal(refusal);
  }

  @Override
  public void onFailure(Status status, boolean transmitted) {
    listener.onFailure(status, /* transmitted= */ false);
  }

  @Override
  public void onClose(Status status, Metadata trailers, boolean transmitted) {
    if (status.getCode() == Status.Code.UNIMPLEMENTED) {
      onRefusal(createOldReleaseError());
    } else {
      Transmission.Listener.super.onClose(status, trailers, transmitted);
    }
  }
}
