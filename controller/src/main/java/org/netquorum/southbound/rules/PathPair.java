package org.netquorum.southbound.rules;

import org.jspecify.annotations.Nullable;
import org.netquorum.model.LinkStateTable;
import org.netquorum.model.PathVersion;

/**
 * The current paths of one protected direction. Both are booked until the ingress confirms that
 * they are not current, so the choice between them is local and needs no log entry.
 *
 * @param isPrimaryReady whether the ingress rule may start to lead to {@code primary}
 * @param isPrimaryOverdue whether {@code primary} is from before a break in the history, and one of
 *     its hops fails to confirm its rule
 * @param isReturnDelayed see {@link ReturnGuard}
 */
record PathPair(
    PathVersion primary,
    boolean isPrimaryReady,
    boolean isPrimaryOverdue,
    PathVersion standby,
    boolean isStandbyReady,
    boolean isReturnDelayed) {

  /** {@code installedPath} is the path to which the ingress rule leads, possibly a retiring one. */
  boolean selectsStandby(LinkStateTable linkStates, @Nullable PathVersion installedPath) {
    PathCondition primaryCondition = PathCondition.of(linkStates, primary);
    PathCondition standbyCondition = PathCondition.of(linkStates, standby);
    if (standby.equals(installedPath)) {
      boolean isPrimaryBetter =
          (primaryCondition == PathCondition.UP && !isReturnDelayed)
              || (primaryCondition != PathCondition.UNCERTAIN
                  && standbyCondition.prefersPath(primaryCondition));
      return !(isPrimaryReady && isPrimaryBetter);
    }
    if (!isStandbyReady) {
      return false;
    }
    // After a break in the history, an unreachable switch may lack the rules of the primary path.
    boolean mayLackRules =
        isPrimaryOverdue
            && primaryCondition == PathCondition.UNCERTAIN
            && (installedPath == null || installedPath.equals(primary));
    return primaryCondition.prefersPath(standbyCondition)
        || (mayLackRules && !standbyCondition.isFailed())
        || (!isPrimaryReady
            && installedPath != null
            && PathCondition.of(linkStates, installedPath).prefersPath(standbyCondition));
  }
}
