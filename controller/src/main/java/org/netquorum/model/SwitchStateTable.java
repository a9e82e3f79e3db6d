package org.netquorum.model;

import com.google.protobuf.ByteString;
import java.util.Map;
import org.netquorum.inventory.Inventory;

/**
 * What the owners report about each switch of the cluster, in the local view. Callable from any
 * thread and with any switch index; no method locks or allocates.
 */
public interface SwitchStateTable {
  SwitchState getSwitchState(int switchIndex);

  /** Returns the state that this switch reports, regardless of the other end of a link. */
  PortState getPortState(int switchIndex, int port);

  /**
   * Returns whether either end reports its port of the link as down or absent. Unlike the link's
   * state, this also holds for a removed link.
   */
  default boolean hasLostCarrier(Inventory inventory, int directedLink) {
    return getPortState(inventory.getSource(directedLink), inventory.getSourcePort(directedLink))
            .isFailed()
        || getPortState(inventory.getTarget(directedLink), inventory.getTargetPort(directedLink))
            .isFailed();
  }

  /** Returns the last reported speed, or 0 if there is none. */
  int getPortSpeedMbps(int switchIndex, int port);

  /** Returns false for a port that reports no speed. */
  default boolean isPortSlowerThan(int switchIndex, int port, long rateMbps) {
    int speedMbps = getPortSpeedMbps(switchIndex, port);
    return speedMbps > 0 && speedMbps < rateMbps;
  }

  /**
   * Returns the last reported conditions with their detail texts, the most severe first. A stale
   * switch keeps its conditions.
   */
  Map<SwitchCondition, String> getConditions(int switchIndex);

  /** Returns the owner's encoding of the foreign rules that can take reserved packets. */
  default ByteString getOverridingRules(int switchIndex) {
    return ByteString.EMPTY;
  }

  default boolean hasCondition(int switchIndex, SwitchCondition condition) {
    return getConditions(switchIndex).containsKey(condition);
  }

  NestedPrefixSupport getNestedPrefixSupport(int switchIndex);

  /** Returns a counter that increases after any value of this table changes. */
  long getChangeCount();

  /** Returns a counter that increases after the conditions of any switch change. */
  long getConditionChangeCount();

  /** Returns a counter that increases after any speed changes, but not after a link event. */
  long getDetailChangeCount();
}
