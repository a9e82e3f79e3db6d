package org.netquorum.server.status;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.LinkState;
import org.netquorum.model.LinkStateTable;
import org.netquorum.model.SwitchState;
import org.netquorum.model.SwitchStateTable;

/**
 * Finds the faulty links and switches of the whole network in the local view. Every text names a
 * bounded number of them. Thread-safe.
 */
public final class NetworkMonitor {
  /**
   * The result of one scan.
   *
   * @param elements switch indexes, or for links the indexes of their first direction
   * @param staleSinceNanos when a scan first found the longest-stale switch stale
   */
  public record Scan(
      Inventory inventory, Map<NetworkFault, BitSet> elements, long staleSinceNanos) {

    public int getCount(NetworkFault fault) {
      return getElements(fault).cardinality();
    }

    public List<String> getNames(NetworkFault fault, int limit) {
      return getElements(fault).stream()
          .limit(limit)
          .mapToObj(index -> formatName(inventory, fault, index))
          .toList();
    }

    private BitSet getElements(NetworkFault fault) {
      return requireNonNull(elements.get(fault));
    }
  }

  private final Supplier<Inventory> inventories;
  private final LinkStateTable links;
  private final SwitchStateTable switches;
  private final BooleanSupplier isReady;
  private final LongSupplier clock;

  /** By switch index; valid for the switches that are stale in {@link #scan}. */
  private long[] staleSinceNanos = new long[0];

  /** The elements whose fault was described, but not yet their recovery. */
  private final Map<NetworkFault, BitSet> unrecoveredElements = new EnumMap<>(NetworkFault.class);

  private long scannedChangeCount;
  private long scannedDetailChangeCount;
  private long scannedConditionChangeCount;
  private boolean wasReady;
  private Scan scan;
  private Scan describedScan;

  public NetworkMonitor(
      Supplier<Inventory> inventories,
      LinkStateTable links,
      SwitchStateTable switches,
      BooleanSupplier isReady,
      LongSupplier clock) {
    this.inventories = inventories;
    this.links = links;
    this.switches = switches;
    this.isReady = isReady;
    this.clock = clock;
    scan = scanNetwork(Inventory.EMPTY, Map.of(), _ -> false);
    describedScan = scan;
  }

  public synchronized Scan getScan() {
    long changeCount = switches.getChangeCount() + links.getChangeCount();
    Inventory inventory = inventories.get();
    boolean ready = isReady.getAsBoolean();
    if (ready != wasReady
        || changeCount != scannedChangeCount
        || !inventory.equals(scan.inventory())) {
      wasReady = ready;
      scannedChangeCount = changeCount;
      Map<NetworkFault, BitSet> unchanged = listUnchangedFaults(inventory);
      scan = scanNetwork(inventory, unchanged, scan.getElements(NetworkFault.SWITCH_STALE)::get);
    }
    return scan;
  }

  /** These faults take most of the time of a full scan, and link events do not affect them. */
  private Map<NetworkFault, BitSet> listUnchangedFaults(Inventory inventory) {
    long detailChangeCount = switches.getDetailChangeCount();
    long conditionChangeCount = switches.getConditionChangeCount();
    List<NetworkFault> faults = new ArrayList<>();
    if (detailChangeCount == scannedDetailChangeCount) {
      faults.add(NetworkFault.PORT_TOO_SLOW);
    }
    if (conditionChangeCount == scannedConditionChangeCount) {
      faults.add(NetworkFault.SWITCH_CONDITION);
    }
    scannedDetailChangeCount = detailChangeCount;
    scannedConditionChangeCount = conditionChangeCount;
    return inventory.equals(scan.inventory()) ? Maps.toMap(faults, scan::getElements) : Map.of();
  }

  private Scan scanNetwork(
      Inventory inventory, Map<NetworkFault, BitSet> unchanged, IntPredicate wasStale) {
    Map<NetworkFault, BitSet> elements = new EnumMap<>(NetworkFault.class);
    elements.putAll(unchanged);
    for (NetworkFault fault : Sets.complementOf(unchanged.keySet(), NetworkFault.class)) {
      BitSet indexes = new BitSet();
      int count =
          fault.concernsLink ? inventory.getDirectedLinkCount() : inventory.getSwitchCount();
      for (int index = findCandidate(fault, 0);
          index < count;
          index = findCandidate(fault, index + (fault.concernsLink ? 2 : 1))) {
        if (hasFault(inventory, fault, index) && !isRemoved(inventory, fault, index)) {
          indexes.set(index);
        }
      }
      elements.put(fault, indexes);
    }
    long nowNanos = clock.getAsLong();
    BitSet stale = requireNonNull(elements.get(NetworkFault.SWITCH_STALE));
    if (stale.length() > staleSinceNanos.length) {
      staleSinceNanos = Arrays.copyOf(staleSinceNanos, inventory.getSwitchCount());
    }
    stale.stream().filter(wasStale.negate()).forEach(index -> staleSinceNanos[index] = nowNanos);
    return new Scan(
        inventory,
        elements,
        stale.stream().mapToLong(index -> staleSinceNanos[index]).min().orElse(nowNanos));
  }

  /** No element from {@code firstIndex} up to the result has {@code fault}. */
  private int findCandidate(NetworkFault fault, int firstIndex) {
    return fault == NetworkFault.LINK_DOWN || fault == NetworkFault.LINK_SUSPECT
        ? links.skipWorkingLinks(firstIndex)
        : firstIndex;
  }

  private static boolean isRemoved(Inventory inventory, NetworkFault fault, int index) {
    return fault.concernsLink ? inventory.isLinkRemoved(index) : inventory.isSwitchRemoved(index);
  }

  private boolean hasFault(Inventory inventory, NetworkFault fault, int index) {
    return switch (fault) {
      case LINK_DOWN -> links.getState(index) == LinkState.DOWN;
      case LINK_SUSPECT -> links.getReportedState(index) == LinkState.SUSPECT;
      case PORT_TOO_SLOW -> isPortTooSlow(inventory, index) || isPortTooSlow(inventory, index ^ 1);
      case SWITCH_UNREACHABLE -> getSwitchState(index) == SwitchState.UNREACHABLE;
      case SWITCH_STALE -> getSwitchState(index) == SwitchState.STALE;
      case SWITCH_CONDITION -> !switches.getConditions(index).isEmpty();
    };
  }

  /** Without a quorum, the owner that reports a switch as unreachable may have been replaced. */
  private SwitchState getSwitchState(int index) {
    SwitchState state = switches.getSwitchState(index);
    return state == SwitchState.UNREACHABLE && !wasReady ? SwitchState.STALE : state;
  }

  /** Returns whether the view can neither confirm nor exclude the fault. */
  private boolean isUnknown(Inventory inventory, NetworkFault fault, int index) {
    return !isRemoved(inventory, fault, index)
        && switch (fault) {
          case LINK_DOWN, LINK_SUSPECT ->
              links.getState(index) == LinkState.STALE
                  || links.getState(index) == LinkState.UNREACHABLE;
          case SWITCH_UNREACHABLE -> getSwitchState(index) == SwitchState.STALE;
          case PORT_TOO_SLOW, SWITCH_STALE, SWITCH_CONDITION -> false;
        };
  }

  private boolean isPortTooSlow(Inventory inventory, int link) {
    return switches.isPortSlowerThan(
        inventory.getSource(link), inventory.getSourcePort(link), inventory.getCapacityMbps(link));
  }

  /** Returns one line for each kind of fault in {@code current}. */
  List<String> describeProblems(Scan current) {
    return Arrays.stream(NetworkFault.values())
        .flatMap(fault ->
            ProblemText.describeElements(
                fault.description,
                current.getCount(fault),
                streamNames(current.inventory(), fault, current.getElements(fault))))
        .toList();
  }

  /** Returns one line for each kind of fault whose elements changed since the previous call. */
  public synchronized List<String> describeChanges() {
    Scan current = getScan();
    List<String> lines = new ArrayList<>();
    for (NetworkFault fault : NetworkFault.values()) {
      BitSet faulty = current.getElements(fault);
      BitSet previous = describedScan.getElements(fault);
      BitSet unrecovered = unrecoveredElements.computeIfAbsent(fault, _ -> new BitSet());
      BitSet added = selectElements(faulty, index -> !previous.get(index));
      BitSet recovered =
          selectElements(
              unrecovered,
              index -> !faulty.get(index) && !isUnknown(current.inventory(), fault, index));
      BitSet unknown =
          selectElements(previous, index -> !faulty.get(index) && !recovered.get(index));
      unrecovered.andNot(recovered);
      unrecovered.or(faulty);
      String changes =
          describeElements("; new: ", current, fault, added)
              + describeElements("; no longer: ", current, fault, recovered)
              + describeElements("; now unknown: ", current, fault, unknown);
      if (!changes.isEmpty()) {
        lines.add(fault.description + ": " + current.getCount(fault) + changes);
      }
    }
    describedScan = current;
    return lines;
  }

  private static BitSet selectElements(BitSet indexes, IntPredicate condition) {
    return indexes.stream().filter(condition).collect(BitSet::new, BitSet::set, BitSet::or);
  }

  private String describeElements(String prefix, Scan current, NetworkFault fault, BitSet indexes) {
    return indexes.isEmpty()
        ? ""
        : prefix
            + ProblemText.joinNames(
                indexes.cardinality(), streamNames(current.inventory(), fault, indexes));
  }

  private Stream<String> streamNames(Inventory inventory, NetworkFault fault, BitSet indexes) {
    return indexes.stream()
        .mapToObj(index -> formatName(inventory, fault, index) + formatDetails(fault, index));
  }

  private String formatDetails(NetworkFault fault, int index) {
    return fault == NetworkFault.SWITCH_CONDITION
        ? switches.getConditions(index).values().stream()
            .map(detail -> " " + detail)
            .collect(joining(" and"))
        : "";
  }

  private static String formatName(Inventory inventory, NetworkFault fault, int index) {
    return fault.concernsLink
        ? formatSource(inventory, index) + " to " + formatSource(inventory, index ^ 1)
        : inventory.getSwitch(index).id();
  }

  private static String formatSource(Inventory inventory, int link) {
    return inventory.getSwitch(inventory.getSource(link)).id()
        + ":"
        + Integer.toUnsignedString(inventory.getSourcePort(link));
  }
}
