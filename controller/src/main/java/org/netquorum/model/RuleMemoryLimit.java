package org.netquorum.model;

/** The memory that this controller has for the rules of its switches. */
public interface RuleMemoryLimit {
  /** Returns the limit on all rule tables. State thread only. */
  long getCapacityBytes();

  /** Returns the size of the table of all expected rules of a switch. State thread only. */
  long estimateTableBytes(int switchIndex);

  /** Returns how many listed rules that no table expects may be held. Callable from any thread. */
  long getMaxOrphanRuleCount();
}
