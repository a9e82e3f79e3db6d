package org.netquorum.consensus.core;

import java.util.function.Supplier;
import org.netquorum.consensus.Timing;
import org.netquorum.consensus.log.ProposalQueue;
import org.netquorum.consensus.replica.Replica;
import org.netquorum.consensus.wire.Command;

/**
 * Decides which controller takes proposals: the leader, or during a leadership transfer its
 * successor. Commands that are proposed meanwhile wait here until the successor leads.
 */
public final class ProposalRouter {
  /** A controller, and the term in which it leads or is expected to. */
  private record Target(int controllerId, long term) {
    static final Target NONE = new Target(0, 0);
  }

  private final Replica replica;
  private final Supplier<Role> role;
  private final Runnable targetListener;
  private final ProposalQueue heldCommands;
  private Target successor = Target.NONE;
  private Target announced = Target.NONE;
  private long successorDeadlineNanos;

  /** {@code targetListener} runs once for each new target. */
  public ProposalRouter(Replica replica, Supplier<Role> role, Runnable targetListener) {
    this.replica = replica;
    this.role = role;
    this.targetListener = targetListener;
    heldCommands = new ProposalQueue(replica.options().limits().getQueueBytes());
  }

  /** Returns 0 if there is neither a leader nor a successor. */
  public int getTargetId() {
    return findTarget().controllerId();
  }

  /** Expects {@code successorId} to win {@code term} within an election timeout; 0 cancels that. */
  public void expectSuccessor(int successorId, long term) {
    Target expected = successorId == 0 ? Target.NONE : new Target(successorId, term);
    successorDeadlineNanos = replica.getNanos() + Timing.ELECTION_TIMEOUT_NANOS;
    if (!expected.equals(successor)) {
      successor = expected;
      replica.scheduler().execute(this::updateTarget);
    }
  }

  /** Drops {@code command} if there is no target or its queue is full. */
  public void routeCommand(Command command) {
    if (isTransferring() || heldCommands.getQueuedBytes() > 0) {
      heldCommands.offer(command);
    } else {
      role.get().propose(command);
    }
  }

  /** Must run on each tick and after each change of role. */
  public void updateTarget() {
    while (!isTransferring() && heldCommands.getQueuedBytes() > 0) {
      heldCommands
          .removeBatch(replica.options().limits().batchBytes())
          .forEach(role.get()::propose);
    }
    Target target = findTarget();
    if (target.controllerId() != 0 && !target.equals(announced)) {
      announced = target;
      targetListener.run();
    }
  }

  private Target findTarget() {
    return isTransferring()
        ? successor
        : new Target(role.get().getLeaderId(), replica.log().getCurrentTerm());
  }

  private boolean isTransferring() {
    long term = replica.log().getCurrentTerm();
    return successor.controllerId() != 0
        && (term < successor.term() || (term == successor.term() && role.get().getLeaderId() == 0))
        && replica.getNanos() < successorDeadlineNanos;
  }
}
