package org.netquorum.routing;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.LinkState;

/** Decides which directed links one search may use, and records why it excluded the others. */
final class LinkFilter {
  private final IntArrayList fullLinks = new IntArrayList();
  private @Nullable IntFunction<LinkState> linkStates;
  private @Nullable IntPredicate hasCapacity;
  private boolean allowUncertain;
  private IntPredicate allowsDamped = _ -> true;
  private boolean excludedUncertain;
  private boolean excludedDamped;

  /** Starts a search that may use damped links; a null {@code hasCapacity} ignores capacity. */
  void reset(
      IntFunction<LinkState> linkStates,
      @Nullable IntPredicate hasCapacity,
      boolean allowUncertain) {
    this.linkStates = linkStates;
    this.hasCapacity = hasCapacity;
    this.allowUncertain = allowUncertain;
    restrictDampedLinks(_ -> true);
  }

  /** Starts a search that uses only the damped links that {@code allowsDamped} accepts. */
  void restrictDampedLinks(IntPredicate allowsDamped) {
    this.allowsDamped = allowsDamped;
    clearExclusions();
  }

  private void clearExclusions() {
    excludedUncertain = false;
    excludedDamped = false;
    fullLinks.clear();
  }

  boolean isUsable(int directedLink) {
    LinkState state = Objects.requireNonNull(linkStates).apply(directedLink);
    boolean stale = state.isUncertain();
    if (state == LinkState.DAMPED) {
      if (!allowsDamped.test(directedLink)) {
        excludedDamped = true;
        return false;
      }
    } else if (state != LinkState.UP && !(allowUncertain && stale)) {
      excludedUncertain |= stale;
      return false;
    }
    if (hasCapacity != null && !hasCapacity.test(directedLink)) {
      fullLinks.add(directedLink);
      return false;
    }
    return true;
  }

  /**
   * Returns true if one of {@code links}, each XORed with {@code reversal}, is usable. Otherwise
   * they are the only exclusions recorded. Call it before {@link #isUsable}.
   */
  boolean isAnyUsable(int[] links, int reversal) {
    for (int link : links) {
      if (isUsable(link ^ reversal)) {
        clearExclusions();
        return true;
      }
    }
    return false;
  }

  boolean hasExcludedUncertain() {
    return excludedUncertain;
  }

  boolean hasExcludedDamped() {
    return excludedDamped;
  }

  int[] getFullLinks() {
    return fullLinks.toIntArray();
  }
}
