package org.netquorum.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The paths of one reservation that have the same role, and what their ingress has confirmed.
 *
 * @param isActive whether the last path is the current one; otherwise all paths are retiring
 * @param confirmedRevision the last revision of the record that the ingress is known to reflect in
 *     this leg, or 0
 * @param paths the paths that are not retired, oldest first; at most {@link #MAX_PATHS}
 * @param sharesEgress whether the newest path has segments, also after that path is retired
 */
public record Leg(
    LegRole role,
    boolean isActive,
    long confirmedRevision,
    List<PathVersion> paths,
    boolean sharesEgress) {
  /** Bounds the paths of a leg whose ingress confirms nothing. */
  public static final int MAX_PATHS = 16;

  public Leg(LegRole role, boolean isActive, long confirmedRevision, List<PathVersion> paths) {
    this(
        role,
        isActive,
        confirmedRevision,
        paths,
        !paths.isEmpty() && paths.getLast().segments() != null);
  }

  public @Nullable PathVersion getCurrentPath() {
    return isActive ? paths.getLast() : null;
  }

  /** Returns whether the leg has a current path, and its rules are known to be installed. */
  public boolean isPathConfirmed() {
    return isActive && paths.getLast().revision() <= confirmedRevision;
  }
}
