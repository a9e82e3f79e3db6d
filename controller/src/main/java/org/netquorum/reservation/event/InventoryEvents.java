package org.netquorum.reservation.event;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.inventory.SwitchAttributes;
import org.netquorum.reservation.wire.EventDetails;
import org.netquorum.reservation.wire.InventoryChange;
import org.netquorum.reservation.wire.StoredLinkAttributes;
import org.netquorum.reservation.wire.StoredSwitchAttributes;
import org.netquorum.reservation.wire.StoredTenant;

/** Derives the events of one inventory change. */
public final class InventoryEvents {
  /** Keeps one change from displacing the earlier ones. */
  static final int MAX_ELEMENT_EVENT_COUNT = 256;

  private final Inventory base;
  private final Inventory target;
  private final int clusterVersion;

  private InventoryEvents(Inventory base, Inventory target, int clusterVersion) {
    this.clusterVersion = clusterVersion;
    this.base = base;
    this.target = target;
  }

  /** {@code target} is the result of applying {@code change} to {@code base}. */
  public static List<OperatorEvent> listEvents(
      Inventory base, Inventory target, InventoryChange change, int clusterVersion) {
    InventoryEvents comparison = new InventoryEvents(base, target, clusterVersion);
    if (base.getSwitchCount() == 0 && target.getSwitchCount() > 0) {
      return List.of(comparison.compareTotals());
    }
    List<OperatorEvent> events = new ArrayList<>();
    addEvents(
        events,
        comparison::compareSwitch,
        change.getRemovedSwitchesList(),
        change.getSwitchIndexesList(),
        change.getSwitchAttributesList().stream().map(StoredSwitchAttributes::getSwitchIndex));
    addEvents(
        events,
        comparison::compareLink,
        change.getRemovedLinksList(),
        change.getLinkIndexesList(),
        change.getLinkAttributesList().stream().map(StoredLinkAttributes::getLinkIndex));
    if (events.size() > MAX_ELEMENT_EVENT_COUNT) {
      events.set(MAX_ELEMENT_EVENT_COUNT, comparison.compareTotals());
    }
    return events;
  }

  /** {@code before} and {@code after} find a tenant by its stored name. */
  public static List<OperatorEvent> listTenantEvents(
      Function<String, @Nullable StoredTenant> before,
      Function<String, @Nullable StoredTenant> after,
      InventoryChange change,
      int clusterVersion) {
    return Stream.concat(
            change.getRemovedTenantsList().stream(),
            change.getTenantsList().stream().map(StoredTenant::getName))
        .filter(name -> !Objects.equals(before.apply(name), after.apply(name)))
        .map(name -> compareTenant(name, before.apply(name), after.apply(name), clusterVersion))
        .toList();
  }

  private static OperatorEvent compareTenant(
      String name,
      @Nullable StoredTenant before,
      @Nullable StoredTenant after,
      int clusterVersion) {
    return new OperatorEvent(
        before == null
            ? EventKind.TENANT_ADDED
            : after == null ? EventKind.TENANT_REMOVED : EventKind.TENANT_CHANGED,
        name,
        EventHistory.NO_LINK,
        new FieldChanges<>(before, after, clusterVersion)
            .compareField("max_mbps", tenant -> tenant.hasMaxMbps() ? tenant.getMaxMbps() : null)
            .compareField(
                "max_reservations",
                tenant -> tenant.hasMaxReservations() ? tenant.getMaxReservations() : null)
            .compareField("endpoints", InventoryEvents::formatEndpoints)
            .getDetails()
            .build());
  }

  private static List<String> formatEndpoints(StoredTenant tenant) {
    return IntStream.range(0, tenant.getEndpointSwitchesCount())
        .mapToObj(index ->
            tenant.getEndpointSwitches(index)
                + (tenant.getEndpointPorts(index) == 0
                    ? ""
                    : ":" + Integer.toUnsignedString(tenant.getEndpointPorts(index))))
        .toList();
  }

  /** Stops one event beyond the limit. */
  private static void addEvents(
      List<OperatorEvent> events,
      IntFunction<Stream<OperatorEvent>> compareElement,
      List<Integer> removedIndexes,
      List<Integer> listedIndexes,
      Stream<Integer> attributeIndexes) {
    Stream.concat(Stream.concat(removedIndexes.stream(), listedIndexes.stream()), attributeIndexes)
        .distinct()
        .flatMap(compareElement::apply)
        .limit(MAX_ELEMENT_EVENT_COUNT + 1L - events.size())
        .forEachOrdered(events::add);
  }

  private OperatorEvent compareTotals() {
    return createEvent(
        EventKind.INVENTORY_LOADED,
        EventHistory.NO_LINK,
        new FieldChanges<>(base, target)
            .compareField("switch_count", Inventory::getPresentSwitchCount)
            .compareField("link_count", Inventory::getPresentLinkCount)
            .getDetails());
  }

  private Stream<OperatorEvent> compareSwitch(int index) {
    Inventory before = hasSwitch(base, index) ? base : null;
    Inventory after = hasSwitch(target, index) ? target : null;
    Function<Inventory, SwitchAttributes> attributes =
        inventory -> inventory.getSwitchAttributes(index);
    EventDetails.Builder details =
        new FieldChanges<>(before, after, clusterVersion)
            .compareField(
                "dpid", inventory -> Long.toUnsignedString(inventory.getSwitch(index).dpid()))
            .compareField("region", inventory -> inventory.getSwitch(index).region())
            .compareField("max_rules", inventory -> attributes.apply(inventory).maxRules())
            .compareField("max_meters", inventory -> attributes.apply(inventory).maxMeters())
            .compareField(
                "flow_cache_lag_ms", inventory -> attributes.apply(inventory).flowCacheLagMillis())
            .compareField(
                "supports_overlapping_prefixes",
                inventory -> attributes.apply(inventory).supportsOverlappingPrefixes())
            .compareField(
                "access_ports", inventory -> attributes.apply(inventory).accessCapacitiesMbps())
            .getDetails()
            .setSwitchIndex(index);
    EventKind kind =
        before == null
            ? EventKind.SWITCH_ADDED
            : after == null ? EventKind.SWITCH_REMOVED : EventKind.SWITCH_CHANGED;
    Set<Integer> oldPorts = getDrainedPorts(before, index);
    Set<Integer> newPorts = getDrainedPorts(after, index);
    return Stream.of(
            createEventIfChanged(kind, EventHistory.NO_LINK, details),
            createDrainEvents(EventKind.DRAIN_STARTED, index, Sets.difference(newPorts, oldPorts)),
            createDrainEvents(EventKind.DRAIN_ENDED, index, Sets.difference(oldPorts, newPorts)))
        .flatMap(Function.identity());
  }

  private Stream<OperatorEvent> createDrainEvents(EventKind kind, int index, Set<Integer> ports) {
    return ports.stream()
        .map(port ->
            createEvent(
                kind,
                target.findLink(index, port),
                EventDetails.newBuilder().setSwitchIndex(index).setPort(port)));
  }

  private Stream<OperatorEvent> compareLink(int index) {
    int link = 2 * index;
    Inventory before = hasLink(base, link) ? base : null;
    Inventory after = hasLink(target, link) ? target : null;
    return createEventIfChanged(
        before == null
            ? EventKind.LINK_ADDED
            : after == null ? EventKind.LINK_REMOVED : EventKind.LINK_CHANGED,
        link,
        new FieldChanges<>(before, after, clusterVersion)
            .compareField("capacity_mbps", inventory -> inventory.getCapacityMbps(link))
            .compareField("delay_us", inventory -> inventory.getDelayMicros(link))
            .compareField(
                "risk_groups", inventory -> inventory.getLinkAttributes(link).riskGroups())
            .getDetails());
  }

  private static Set<Integer> getDrainedPorts(@Nullable Inventory inventory, int index) {
    return inventory == null ? Set.of() : inventory.getSwitchAttributes(index).drainedPorts();
  }

  private static boolean hasSwitch(Inventory inventory, int index) {
    return index < inventory.getSwitchCount() && !inventory.isSwitchRemoved(index);
  }

  private static boolean hasLink(Inventory inventory, int link) {
    return link < inventory.getDirectedLinkCount() && !inventory.isLinkRemoved(link);
  }

  private static Stream<OperatorEvent> createEventIfChanged(
      EventKind kind, int link, EventDetails.Builder details) {
    return details.getChangesCount() == 0
        ? Stream.empty()
        : Stream.of(createEvent(kind, link, details));
  }

  private static OperatorEvent createEvent(EventKind kind, int link, EventDetails.Builder details) {
    return new OperatorEvent(kind, /* name= */ "", link, details.build());
  }
}
