package org.netquorum.model;

/** Receives the limits that an owner learns from its switches. Called on the state thread. */
public interface TableLimitListener {
  /**
   * The report may be lost, so the owner repeats it until the state shows it.
   *
   * @param limit the entries of netquorum, static rules included, that the switch held when it
   *     refused another as full; {@link TableKind#NO_LIMIT} withdraws the learned limit
   */
  void onTableLimitLearned(int switchIndex, TableKind kind, int limit);
}
