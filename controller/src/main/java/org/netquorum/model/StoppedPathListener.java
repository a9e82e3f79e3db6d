package org.netquorum.model;

import java.util.List;

/** Receives the paths that forward nothing beyond their first link, on the state thread. */
public interface StoppedPathListener {
  /** A path of the {@code DOWN} or released record that has {@code revision}. */
  record StoppedPath(int slot, long revision, long pathRevision) {}

  /** The owner of the first hops repeats the call until the paths are truncated. */
  void onPathsStopped(List<StoppedPath> paths);
}
