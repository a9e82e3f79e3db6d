package org.netquorum.model;

/** The replicated inputs of the rules that isolate hosts. Callable from any thread. */
public interface IsolationState {
  default int getClusterVersion() {
    return VersionRange.SUPPORTED.max();
  }

  default RestrictedPorts getRestrictedPorts(int switchIndex) {
    return RestrictedPorts.NONE;
  }

  /** An upgrade or a tenant's endpoints can book more static rules than {@code max_rules} has. */
  default boolean exceedsDeclaredRuleLimit(int switchIndex) {
    return false;
  }
}
