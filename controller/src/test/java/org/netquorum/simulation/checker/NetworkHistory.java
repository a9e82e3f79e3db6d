package org.netquorum.simulation.checker;

import java.util.ArrayList;
import java.util.List;
import org.netquorum.api.Reason;
import org.netquorum.api.RemoveLinkRequest;
import org.netquorum.api.Topology;
import org.netquorum.simulation.ClientCall;
import org.netquorum.simulation.DeploymentObserver;
import org.netquorum.simulation.SimulatedDeployment;

/** Records the true state of each link over time, and the inventory changes that name it. */
public final class NetworkHistory implements DeploymentObserver {
  /** {@code capacityMbps} is 0 for a removal. */
  private record InventoryChange(ClientCall<?, ?> call, long capacityMbps) {
    boolean mayHaveTakenEffect() {
      return call.isSuccessful() || call.getReason() == Reason.OUTCOME_UNKNOWN;
    }
  }

  private final SimulatedDeployment deployment;
  private final List<List<Long>> changeNanosByLink = new ArrayList<>();
  private final List<List<InventoryChange>> inventoryChangesByLink = new ArrayList<>();

  public NetworkHistory(SimulatedDeployment deployment) {
    this.deployment = deployment;
    for (int link = 0; link < deployment.getDataPlane().getLinkCount(); link++) {
      changeNanosByLink.add(new ArrayList<>());
      inventoryChangesByLink.add(new ArrayList<>());
    }
  }

  @Override
  public void onLinkChanged(int linkIndex, boolean isUp) {
    changeNanosByLink.get(linkIndex).add(deployment.getNanos());
  }

  @Override
  public void onCallStarted(ClientCall<?, ?> call) {
    if (call.getRequest() instanceof Topology topology) {
      topology
          .getLinksList()
          .forEach(link ->
              addChange(
                  link.getSource(),
                  link.getSourcePort(),
                  new InventoryChange(call, link.getCapacityMbps())));
    } else if (call.getRequest() instanceof RemoveLinkRequest removal) {
      addChange(removal.getSwitch(), removal.getPort(), new InventoryChange(call, 0));
    }
  }

  private void addChange(String switchId, int port, InventoryChange change) {
    inventoryChangesByLink
        .get(deployment.getDataPlane().getDirection(switchId, port) / 2)
        .add(change);
  }

  /** Returns how often the link changed before {@code nanos}; it is up in the even versions. */
  int getVersion(int linkIndex, long nanos) {
    return (int)
        changeNanosByLink.get(linkIndex).stream()
            .filter(changeNanos -> changeNanos < nanos)
            .count();
  }

  /** Returns whether the link has been up since {@code nanos}, and was never removed. */
  boolean isUsableSince(int linkIndex, long nanos) {
    return deployment.getDataPlane().isLinkUp(linkIndex)
        && getVersion(linkIndex, nanos) == changeNanosByLink.get(linkIndex).size()
        && !mayHaveBeenRemoved(linkIndex);
  }

  boolean mayHaveBeenRemoved(int linkIndex) {
    return inventoryChangesByLink.get(linkIndex).stream()
        .anyMatch(change -> change.capacityMbps() == 0 && change.mayHaveTakenEffect());
  }

  /** Returns the highest capacity that the link may have now, or had when it was removed. */
  long getMaxCapacityMbps(int linkIndex) {
    List<InventoryChange> changes = inventoryChangesByLink.get(linkIndex);
    long lastStartTimestamp =
        changes.stream()
            .filter(change -> change.call().isSuccessful() && change.capacityMbps() > 0)
            .mapToLong(change -> change.call().getStartTimestamp())
            .max()
            .orElse(0);
    return changes.stream()
        .filter(change ->
            change.call().isSuccessful()
                ? change.call().getEndTimestamp() > lastStartTimestamp
                : change.mayHaveTakenEffect())
        .mapToLong(InventoryChange::capacityMbps)
        .max()
        .orElse(0);
  }
}
