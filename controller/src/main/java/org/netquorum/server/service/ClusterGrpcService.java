package org.netquorum.server.service;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.netquorum.api.AcceptDisksRequest;
import org.netquorum.api.AddControllerRequest;
import org.netquorum.api.BackupChunk;
import org.netquorum.api.ClusterServiceGrpc;
import org.netquorum.api.ClusterStatus;
import org.netquorum.api.Done;
import org.netquorum.api.DrainRequest;
import org.netquorum.api.DrainResponse;
import org.netquorum.api.ExportBackupRequest;
import org.netquorum.api.FinalizeUpgradeRequest;
import org.netquorum.api.FinalizeUpgradeResponse;
import org.netquorum.api.GetStatusRequest;
import org.netquorum.api.RemoveControllerRequest;
import org.netquorum.model.Grant;
import org.netquorum.model.Member;
import org.netquorum.reservation.Arguments;
import org.netquorum.runtime.Caller;
import org.netquorum.runtime.FairExecutor;
import org.netquorum.runtime.Scheduler;
import org.netquorum.runtime.WriteFence;
import org.netquorum.server.api.ApiCall;
import org.netquorum.server.api.CallFences;
import org.netquorum.server.api.Callers;
import org.netquorum.server.status.StatusReporter;

/** The API of the cluster's status and lifecycle. */
public final class ClusterGrpcService extends ClusterServiceGrpc.ClusterServiceImplBase {
  private final Scheduler stateThread;
  private final FairExecutor scans;
  private final FairExecutor statusQueries;
  private final StatusReporter status;
  private final Lifecycle lifecycle;
  private final BackupExporter backups;

  /** {@code scanPool} visits all links for a status, and must have only short tasks. */
  public ClusterGrpcService(
      Scheduler stateThread,
      Executor scanPool,
      StatusReporter status,
      Lifecycle lifecycle,
      BackupExporter backups) {
    this.stateThread = stateThread;
    // Clients check the health with a status, so it must not wait behind their other reads.
    scans = FairExecutor.createForPool(stateThread::getNanos, scanPool, /* threadCount= */ 1);
    statusQueries = FairExecutor.createForThread(stateThread);
    this.status = status;
    this.lifecycle = lifecycle;
    this.backups = backups;
  }

  @Override
  public void getStatus(GetStatusRequest request, StreamObserver<ClusterStatus> observer) {
    Caller caller = Callers.getCurrent();
    Grant grant = ApiCall.getCurrent().getGrant();
    String tenant = grant.tenant();
    boolean isReadinessOnly =
        request.getReadinessOnly() || (tenant != null && !grant.canReadNetwork());
    Replies.reply(
        observer,
        () ->
            (isReadinessOnly
                    ? statusQueries.submit(caller, status::getReadiness)
                    : scans
                        .submit(caller, status::summarizeView)
                        .thenCompose(summary ->
                            statusQueries.submit(caller, () -> status.getStatus(summary, grant))))
                .thenApply(reply ->
                    tenant == null
                        ? reply
                        : reply.toBuilder().setCallerTenant(Grant.formatTenant(tenant)).build()));
  }

  @Override
  public void addController(AddControllerRequest request, StreamObserver<Done> observer) {
    runOperation(
        observer,
        fence ->
            lifecycle.addMember(
                fence,
                new Member(
                    parseId(request.getId()),
                    Arguments.checkName("region", request.getRegion()),
                    Arguments.checkName("host", request.getHost()),
                    checkPort("peer_port", request.getPeerPort()),
                    checkPort("api_port", request.getApiPort()),
                    checkPort("openflow_port", request.getOpenflowPort()))));
  }

  @Override
  public void removeController(RemoveControllerRequest request, StreamObserver<Done> observer) {
    runOperation(observer, fence -> lifecycle.removeMember(fence, parseId(request.getId())));
  }

  @Override
  public void acceptDisks(AcceptDisksRequest request, StreamObserver<Done> observer) {
    runOperation(observer, lifecycle::acceptDisks);
  }

  @Override
  public void drain(DrainRequest request, StreamObserver<DrainResponse> observer) {
    Replies.reply(
        observer,
        () ->
            CompletableFuture.completedFuture(CallFences.getCurrent())
                .thenComposeAsync(
                    request.getCancel() ? lifecycle::cancelDrain : lifecycle::startDrain,
                    stateThread));
  }

  @Override
  public void finalizeUpgrade(
      FinalizeUpgradeRequest request, StreamObserver<FinalizeUpgradeResponse> observer) {
    Replies.reply(
        observer,
        () -> {
          Arguments.checkRange("version", request.getVersion(), 0, Integer.MAX_VALUE);
          return CompletableFuture.completedFuture(CallFences.getCurrent())
              .thenComposeAsync(
                  fence -> lifecycle.finalizeUpgrade(fence, request.getVersion()), stateThread);
        });
  }

  @Override
  public void exportBackup(ExportBackupRequest request, StreamObserver<BackupChunk> observer) {
    backups.exportBackup((ServerCallStreamObserver<BackupChunk>) observer);
  }

  private void runOperation(
      StreamObserver<Done> observer, Function<WriteFence, CompletableFuture<Void>> operation) {
    Replies.reply(
        observer,
        () ->
            CompletableFuture.completedFuture(CallFences.getCurrent())
                .thenComposeAsync(operation, stateThread)
                .thenApply(_ -> Done.getDefaultInstance()));
  }

  private static int parseId(String id) {
    try {
      return Member.parseId(id);
    } catch (IllegalArgumentException e) {
      throw Arguments.createError(String.valueOf(e.getMessage()));
    }
  }

  private static int checkPort(String field, int port) {
    return (int) Arguments.checkRange(field, port, 1, 65_535);
  }
}
