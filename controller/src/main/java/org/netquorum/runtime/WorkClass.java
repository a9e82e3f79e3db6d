package org.netquorum.runtime;

/** The kinds of work that compete for a {@link WorkScheduler}, by descending priority. */
public enum WorkClass {
  /** A change of owners. It goes directly to consensus, so no other class delays it. */
  OWNERSHIP(false),
  /** Reports that switches have installed a revision, which completes writes and frees capacity. */
  CONFIRMATION(false),
  RELEASE(true),
  /** Moves a reservation whose path is broken. */
  RESTORATION(false),
  /** A further search or attempt of a write that has already started. */
  RETRY(true),
  /** A new reserve, resize or inventory change. */
  REQUEST(true),
  /** Work that repeats for as long as a fault lasts, and may therefore never end. */
  BACKGROUND(false);

  private final boolean sheddable;

  WorkClass(boolean sheddable) {
    this.sheddable = sheddable;
  }

  /** Returns whether a caller waits for the work, so that a refusal is better than a long delay. */
  public boolean isSheddable() {
    return sheddable;
  }
}
