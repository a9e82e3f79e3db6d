package org.netquorum.view.feed;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.NestedPrefixSupport;
import org.netquorum.model.PortState;
import org.netquorum.model.SwitchCondition;
import org.netquorum.model.SwitchState;
import org.netquorum.model.SwitchStateTable;

/** The details of the highest epoch for each switch. Their age is that of its link report. */
public final class SwitchTable implements SwitchStateTable {
  private record Entry(long epoch, SwitchDetails details) {}

  private static final Entry NO_ENTRY = new Entry(0, SwitchDetails.EMPTY);

  private final TopologyTable topology;
  private final AtomicLong conditionChangeCount = new AtomicLong();
  private final AtomicLong detailChangeCount = new AtomicLong();

  /** Most switches have equal details. Shared, they stay in the CPU cache for every reply. */
  private final Interner<Entry> sharedEntries = Interners.newWeakInterner();

  /** An increment of the topology's change counter publishes each change of an element. */
  private volatile @Nullable Entry[] entries = new Entry[0];

  private volatile IntConsumer detailListener = _ -> {};

  public SwitchTable(TopologyTable topology) {
    this.topology = topology;
  }

  @Override
  public SwitchState getSwitchState(int switchIndex) {
    return topology.getSwitchState(switchIndex);
  }

  @Override
  public PortState getPortState(int switchIndex, int port) {
    if (getSwitchState(switchIndex) != SwitchState.REACHABLE) {
      return PortState.UNKNOWN;
    }
    PortState state = getEntry(switchIndex).details().getPortState(port);
    Inventory inventory = topology.getInventory();
    if (state != PortState.UNKNOWN || switchIndex >= inventory.getSwitchCount()) {
      return state;
    }
    int link = inventory.findLink(switchIndex, port);
    return link < 0 ? PortState.UNKNOWN : topology.getSourcePortState(link);
  }

  @Override
  public int getPortSpeedMbps(int switchIndex, int port) {
    return getEntry(switchIndex).details().getPortSpeedMbps(port);
  }

  @Override
  public Map<SwitchCondition, String> getConditions(int switchIndex) {
    return getEntry(switchIndex).details().getConditions();
  }

  @Override
  public ByteString getOverridingRules(int switchIndex) {
    return getEntry(switchIndex).details().getOverridingRules();
  }

  @Override
  public NestedPrefixSupport getNestedPrefixSupport(int switchIndex) {
    return getEntry(switchIndex).details().getNestedPrefixSupport();
  }

  @Override
  public long getChangeCount() {
    return topology.getChangeCount();
  }

  @Override
  public long getConditionChangeCount() {
    return conditionChangeCount.get();
  }

  @Override
  public long getDetailChangeCount() {
    return detailChangeCount.get();
  }

  public void setDetailListener(IntConsumer listener) {
    detailListener = listener;
  }

  public void applyDetails(int switchIndex, long epoch, SwitchDetails details) {
    Entry previous = getEntry(switchIndex);
    if (epoch < previous.epoch()) {
      return;
    }
    @Nullable Entry[] current = entries;
    if (switchIndex >= current.length) {
      current = Arrays.copyOf(current, Math.max(switchIndex + 1, 2 * current.length));
    }
    current[switchIndex] = sharedEntries.intern(new Entry(epoch, details));
    entries = current;
    if (!details.getConditions().equals(previous.details().getConditions())) {
      conditionChangeCount.incrementAndGet();
    }
    if (!details.hasSamePorts(previous.details())) {
      detailChangeCount.incrementAndGet();
    }
    topology.recordChange();
    detailListener.accept(switchIndex);
  }

  private Entry getEntry(int switchIndex) {
    @Nullable Entry[] current = entries;
    Entry entry = switchIndex < current.length ? current[switchIndex] : null;
    return entry == null ? NO_ENTRY : entry;
  }
}
