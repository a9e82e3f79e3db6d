package org.netquorum.consensus.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Decides whether a fault stays within the assumptions of docs/guarantees.md. The limit on
 * rollbacks applies to each membership that is or may become current. An earlier membership may
 * exceed it, unless the members without a record of its end could form a quorum.
 */
final class RollbackBudget {
  private final SimulatedCluster cluster;
  private final List<List<Integer>> requestedMemberships = new ArrayList<>();

  private boolean disksAccepted;

  RollbackBudget(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Returns whether {@code targetId} may lose its disk, and optionally its membership record. */
  boolean allowsRollback(int targetId, boolean losesRecord) {
    IntPredicate rolledBack = id -> id == targetId || isRolledBack(id);
    for (CommittedLogAgreement.Membership membership : cluster.getMemberships()) {
      List<Integer> ids = membership.ids();
      long uninformedCount =
          countIds(
              ids,
              id ->
                  (losesRecord && id == targetId)
                      || cluster.getHosts().stream()
                          .anyMatch(host ->
                              host.getId() == id
                                  && host.getRecords().getMembership().getPosition().getIndex()
                                      < membership.endIndex()));
      int unconfirmedQuorum = Math.ceilDiv(ids.size(), 2) + getToleratedCount(ids);
      if (!tolerates(ids, rolledBack) && uninformedCount >= unconfirmedQuorum) {
        return false;
      }
    }
    return !disksAccepted
        && requestedMemberships.stream().allMatch(ids -> tolerates(ids, rolledBack));
  }

  /** Returns whether a second process of {@code targetId} may start; it counts as a rollback. */
  boolean allowsClone(int targetId) {
    return cluster.findClone(targetId).isEmpty() && allowsRollback(targetId, false);
  }

  /**
   * Returns whether an operator can truthfully accept the disks; if so, none is rolled back later.
   */
  boolean tryAcceptDisks() {
    disksAccepted |=
        cluster.getControllers().stream().noneMatch(controller -> isRolledBack(controller.getId()));
    return disksAccepted;
  }

  /** Adds a membership that may become current, unless it has too many rolled-back disks. */
  boolean tryAddRequest(List<Integer> memberIds) {
    return tolerates(memberIds, this::isRolledBack) && requestedMemberships.add(memberIds);
  }

  /** Removes a request whose change is committed. */
  void removeRequest(List<Integer> memberIds) {
    requestedMemberships.remove(memberIds);
  }

  private boolean isRolledBack(int id) {
    return cluster.findClone(id).isPresent() || cluster.getController(id).isRolledBack();
  }

  private boolean tolerates(List<Integer> memberIds, IntPredicate rolledBack) {
    return countIds(memberIds, rolledBack) <= getToleratedCount(memberIds);
  }

  private int getToleratedCount(List<Integer> memberIds) {
    return Math.min(memberIds.size() / 2, cluster.createOptions(1).toleratedRollbacks());
  }

  private static long countIds(List<Integer> ids, IntPredicate condition) {
    return ids.stream().filter(condition::test).count();
  }
}
