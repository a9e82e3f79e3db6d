package org.netquorum.model;

/** The local topology view, as path computation reads it. Callable from any thread. */
public interface LinkStateTable {
  /** Returns the state shared by both directions; an array lookup. Unknown links are stale. */
  LinkState getState(int directedLink);

  /** Returns a counter that increases after any link changes state. */
  long getChangeCount();

  /** Returns false if the table is overdue for its staleness check, as after a process pause. */
  boolean isCurrent();
}
