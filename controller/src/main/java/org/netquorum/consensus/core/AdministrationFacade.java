package org.netquorum.consensus.core;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Reason;
import org.netquorum.consensus.AdministrationException;
import org.netquorum.consensus.LogAdministration;
import org.netquorum.consensus.configuration.MemberCodec;
import org.netquorum.consensus.replica.LogView;
import org.netquorum.consensus.wire.AdminRequest;
import org.netquorum.consensus.wire.DrainChange;
import org.netquorum.consensus.wire.MembershipRecord;
import org.netquorum.consensus.wire.WorkingMembers;
import org.netquorum.model.Member;
import org.netquorum.model.QuorumSize;
import org.netquorum.model.StateClass;
import org.netquorum.runtime.WriteFence;

/** Passes the state thread's requests to {@link Administration}, and their results back. */
public final class AdministrationFacade implements LogAdministration {
  private static final int MAX_PENDING_CALLS = 256;

  private final Administration target;
  private final Executor consensusThread;
  private final Executor resultExecutor;
  private final Supplier<LogView> view;

  private final AtomicInteger pendingCount;
  private final @Nullable WriteFence fence;

  /** {@code resultExecutor} is called on the consensus thread and runs on the state thread. */
  public AdministrationFacade(
      Administration target,
      Executor consensusThread,
      Executor resultExecutor,
      Supplier<LogView> view) {
    this.target = target;
    this.consensusThread = consensusThread;
    this.resultExecutor = resultExecutor;
    this.view = view;
    pendingCount = new AtomicInteger();
    fence = null;
  }

  private AdministrationFacade(AdministrationFacade original, WriteFence fence) {
    target = original.target;
    consensusThread = original.consensusThread;
    resultExecutor = original.resultExecutor;
    view = original.view;
    pendingCount = original.pendingCount;
    this.fence = fence;
  }

  @Override
  public LogAdministration withFence(WriteFence newFence) {
    return new AdministrationFacade(this, newFence);
  }

  @Override
  public LogStatus getStatus() {
    return view.get().status();
  }

  @Override
  public List<Integer> getStalledIds() {
    return view.get().stalledIds();
  }

  @Override
  public QuorumSetting getQuorum(StateClass stateClass) {
    return view.get().quorums().get(stateClass.ordinal());
  }

  @Override
  public CompletableFuture<Void> adaptQuorum(
      StateClass stateClass, QuorumSize size, String reason) {
    return forwardCall(() -> target.adaptQuorum(stateClass, size, reason));
  }

  @Override
  public CompletableFuture<Void> pinQuorum(StateClass stateClass, QuorumSize size, String reason) {
    return forwardCall(() -> target.pinQuorum(stateClass, size, reason, fence));
  }

  @Override
  public CompletableFuture<Void> unpinQuorum(StateClass stateClass, String reason) {
    return forwardCall(() -> target.unpinQuorum(stateClass, reason, fence));
  }

  @Override
  public CompletableFuture<Void> transferLeadership(int controllerId) {
    return forwardCall(() -> target.transferLeadership(controllerId));
  }

  @Override
  public void setCandidateOrder(List<Integer> controllerIds) {
    consensusThread.execute(() -> target.setCandidateOrder(controllerIds));
  }

  @Override
  public CompletableFuture<Void> changeMembers(List<Member> members) {
    return submitMembers(members, AdminRequest.newBuilder());
  }

  @Override
  public CompletableFuture<Void> removeMember(int controllerId, WorkingMembers working) {
    return submitMembers(
        view.get().members().stream().filter(member -> member.id() != controllerId).toList(),
        AdminRequest.newBuilder().setWorkingMembers(working));
  }

  @Override
  public CompletableFuture<Void> changeDrain(DrainChange.Kind kind, WorkingMembers working) {
    return forwardCall(() -> target.changeDrain(kind, working, fence));
  }

  private CompletableFuture<Void> submitMembers(List<Member> members, AdminRequest.Builder call) {
    MembershipRecord.Builder request =
        MembershipRecord.newBuilder().addAllMembers(MemberCodec.encodeMembers(members));
    // The caller derived its request from these members; the consensus thread may know newer ones.
    request.addAllPreviousIds(view.get().members().stream().map(Member::id).toList());
    return forwardCall(() -> target.changeMembers(call.setChangeMembers(request), fence));
  }

  @Override
  public CompletableFuture<Void> finalizeUpgrade(int version) {
    return forwardCall(() -> target.finalizeUpgrade(version, fence));
  }

  @Override
  public CompletableFuture<Void> acceptDisks() {
    return forwardCall(() -> target.acceptDisks(fence));
  }

  private CompletableFuture<Void> forwardCall(Supplier<CompletableFuture<Void>> call) {
    if (pendingCount.get() >= MAX_PENDING_CALLS) {
      return CompletableFuture.failedFuture(
          new AdministrationException(
              Reason.OVERLOADED, "more than " + MAX_PENDING_CALLS + " changes are pending"));
    }
    pendingCount.incrementAndGet();
    CompletableFuture<Void> result = new CompletableFuture<>();
    consensusThread.execute(() ->
        call.get()
            .whenCompleteAsync(
                (_, failure) -> {
                  pendingCount.decrementAndGet();
                  if (failure == null) {
                    result.complete(null);
                  } else {
                    result.completeExceptionally(failure);
                  }
                },
                resultExecutor));
    return result;
  }
}
