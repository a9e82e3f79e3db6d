package org.netquorum.consensus.configuration;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.netquorum.api.Reason;
import org.netquorum.consensus.AdministrationException;
import org.netquorum.consensus.LogAdministration;
import org.netquorum.consensus.LogView;
import org.netquorum.model.Member;
import org.netquorum.model.QuorumSize;
import org.netquorum.model.StateClass;

/** Passes the state thread's requests to {@link Administration}, and their results back. */
public final class AdministrationFacade implements LogAdministration {
  private static final int MAX_PENDING_CALLS = 256;

  private final Administration target;
  private final Executor consensusThread;
  private final Executor resultExecutor;
  private final Supplier<LogView> view;

  private int pendingCount;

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
    return forwardCall(() -> target.pinQuorum(stateClass, size, reason));
  }

  @Override
  public CompletableFuture<Void> unpinQuorum(StateClass stateClass, String reason) {
    return forwardCall(() -> target.unpinQuorum(stateClass, reason));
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
    List<Member> copy = List.copyOf(members);
    // The caller derived its request from these members; the consensus thread may know newer ones.
    List<Integer> previousIds = view.get().members().stream().map(Member::id).toList();
    return forwardCall(() -> target.changeMembers(copy, previousIds));
  }

  @Override
  public CompletableFuture<Void> acceptDisks() {
    return forwardCall(target::acceptDisks);
  }

  private CompletableFuture<Void> forwardCall(Supplier<CompletableFuture<Void>> call) {
    if (pendingCount >= MAX_PENDING_CALLS) {
      return CompletableFuture.failedFuture(
          new AdministrationException(
              Reason.OVERLOADED, "more than " + MAX_PENDING_CALLS + " changes are pending"));
    }
    pendingCount++;
    CompletableFuture<Void> result = new CompletableFuture<>();
    consensusThread.execute(() ->
        call.get()
            .whenCompleteAsync(
                (_, failure) -> {
                  pendingCount--;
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
