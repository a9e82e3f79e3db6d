package org.netquorum.simulation.checker;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.netquorum.api.DrainRequest;
import org.netquorum.api.DrainResponse;
import org.netquorum.api.RemoveControllerRequest;
import org.netquorum.consensus.simulation.InvariantViolation;
import org.netquorum.model.Member;
import org.netquorum.simulation.ClientCall;
import org.netquorum.simulation.ControllerHost;
import org.netquorum.simulation.DeploymentObserver;
import org.netquorum.simulation.SimulatedOperator;

/** Stopping every member whose drain has completed leaves a majority of the members. */
public final class StoppableMinority implements DeploymentObserver {
  private final SimulatedOperator operator;
  private final Set<Integer> stoppableIds = new TreeSet<>();

  /** By member: the last call that may end its drain, which are cancellations and removals. */
  private final Map<Integer, ClientCall<?, ?>> endingCalls = new HashMap<>();

  public StoppableMinority(SimulatedOperator operator) {
    this.operator = operator;
  }

  @Override
  public void onProcessStarted(ControllerHost host) {
    stoppableIds.remove(host.getId());
  }

  @Override
  public void onCallStarted(ClientCall<?, ?> call) {
    if (call.getRequest() instanceof DrainRequest request && request.getCancel()) {
      recordEndingCall(call.getControllerId(), call);
    } else if (call.getRequest() instanceof RemoveControllerRequest request) {
      recordEndingCall(Member.parseId(request.getId()), call);
    }
  }

  private void recordEndingCall(int id, ClientCall<?, ?> call) {
    stoppableIds.remove(id);
    endingCalls.put(id, call);
  }

  @Override
  public void onCallCompleted(ClientCall<?, ?> call) {
    ClientCall<?, ?> endingCall = endingCalls.get(call.getControllerId());
    if (call.getRequest() instanceof DrainRequest request
        && !request.getCancel()
        && DrainResponse.getDefaultInstance().equals(call.getResponse())
        && (endingCall == null || endingCall.getEndTimestamp() < call.getStartTimestamp())) {
      stoppableIds.add(call.getControllerId());
    }
    InvariantViolation.check(
        operator.getPossibleMemberships().stream().anyMatch(this::keepsMajority),
        this,
        () ->
            "%s can be stopped, with the members %s, after %s"
                .formatted(stoppableIds, operator.getPossibleMemberships(), call));
  }

  private boolean keepsMajority(List<Integer> memberIds) {
    return memberIds.stream().filter(id -> !stoppableIds.contains(id)).count()
        > memberIds.size() / 2;
  }
}
