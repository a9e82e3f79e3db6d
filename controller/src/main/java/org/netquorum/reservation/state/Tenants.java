package org.netquorum.reservation.state;

import com.google.common.collect.ImmutableSetMultimap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Demand;
import org.netquorum.model.Grant;
import org.netquorum.model.RestrictedPorts;
import org.netquorum.model.TrafficMatch;
import org.netquorum.reservation.wire.StoredTenant;

/**
 * An immutable version of the tenants' limits. An inventory change carries each modification, so
 * the inventory's revision also identifies this version.
 */
public final class Tenants {
  public static final int WHOLE_SWITCH = 0;

  public static final Tenants INITIAL =
      new Tenants(Map.of(), EndpointIndex.EMPTY)
          .withChanges(List.of(), List.of(), /* sequence= */ 0);

  private record Entry(
      StoredTenant limits,
      long createdSequence,
      ImmutableSetMultimap<String, Integer> portsBySwitch) {
    static Entry of(StoredTenant tenant, long createdSequence) {
      ImmutableSetMultimap.Builder<String, Integer> ports = ImmutableSetMultimap.builder();
      for (int index = 0; index < tenant.getEndpointSwitchesCount(); index++) {
        ports.put(tenant.getEndpointSwitches(index), tenant.getEndpointPorts(index));
      }
      return new Entry(
          tenant.toBuilder().clearCreatedSequence().build(), createdSequence, ports.build());
    }

    boolean containsEndpoint(String switchId, int port) {
      Set<Integer> ports = portsBySwitch.get(switchId);
      return ports.contains(port) || ports.contains(WHOLE_SWITCH);
    }
  }

  private final Map<String, Entry> entriesByName;
  private final EndpointIndex endpoints;

  private Tenants(Map<String, Entry> entriesByName, EndpointIndex endpoints) {
    this.entriesByName = entriesByName;
    this.endpoints = endpoints;
  }

  /** {@code sequence} is that of the decision, or 0 if {@code changed} is from a snapshot. */
  Tenants withChanges(List<StoredTenant> changed, List<String> removedNames, long sequence) {
    Map<String, Entry> entries = new HashMap<>(entriesByName);
    removedNames.forEach(entries::remove);
    for (StoredTenant tenant : changed) {
      Entry previous = entries.get(tenant.getName());
      long createdSequence =
          previous == null
              ? Math.max(sequence, tenant.getCreatedSequence())
              : previous.createdSequence();
      entries.put(tenant.getName(), Entry.of(tenant, createdSequence));
    }
    entries.putIfAbsent(
        Grant.DEFAULT_TENANT,
        Entry.of(StoredTenant.getDefaultInstance(), /* createdSequence= */ 0));
    EndpointIndex.Builder index = endpoints.new Builder();
    Stream.concat(removedNames.stream(), changed.stream().map(StoredTenant::getName))
        .distinct()
        .forEach(name -> {
          index.setListed(name, getEntry(name).portsBySwitch(), /* isListed= */ false);
          Entry entry = entries.get(name);
          if (entry != null) {
            index.setListed(name, entry.portsBySwitch(), /* isListed= */ true);
          }
        });
    return new Tenants(entries, index.build());
  }

  RestrictedPorts getRestrictedPorts(Inventory inventory, int switchIndex) {
    return endpoints.isEmpty()
        ? RestrictedPorts.NONE
        : endpoints.getRestrictedPorts(inventory.getSwitch(switchIndex).id());
  }

  public @Nullable StoredTenant findTenant(String name) {
    Entry entry = entriesByName.get(name);
    return entry == null ? null : entry.limits();
  }

  /** Returns all tenants in the order of their stored names, and so the default one first. */
  public List<StoredTenant> listTenants() {
    return entriesByName.keySet().stream().sorted().map(this::getEntry).map(Entry::limits).toList();
  }

  /** Returns what a snapshot must hold: all but a default tenant without limits. */
  List<StoredTenant> listStoredTenants() {
    return listTenants().stream()
        .filter(tenant -> !tenant.equals(StoredTenant.getDefaultInstance()))
        .map(tenant ->
            tenant.toBuilder()
                .setCreatedSequence(getEntry(tenant.getName()).createdSequence())
                .build())
        .toList();
  }

  /**
   * Returns the lowest revision that {@code grant} may read. Lower ones with the name of its tenant
   * belong to a deleted tenant of that name.
   */
  public long getMinRevision(Grant grant) {
    if (grant.canReadNetwork()) {
      return 0;
    }
    Entry entry = entriesByName.get(Objects.requireNonNull(grant.tenant()));
    return entry == null ? Long.MAX_VALUE : entry.createdSequence();
  }

  /**
   * Returns the key under which the state remembers an outcome or a cancellation of a token of
   * {@code tenant}. It differs from that of a deleted tenant of the same name. Only the state of
   * the decision may compute it, since a lagging one can still hold that tenant.
   */
  public long scopeKey(String tenant, long key) {
    return tenant.equals(Grant.DEFAULT_TENANT)
        ? key
        : ReservationKeys.hashValues(key, getEntry(tenant).createdSequence());
  }

  /**
   * Describes an end of {@code demand} that its tenant may not use, or returns null. Only an
   * operator may give the default tenant an endpoint of another one.
   */
  public @Nullable String findDeniedEndpoint(
      Inventory inventory, Demand demand, boolean isOperator) {
    Entry entry = getEntry(demand.options().tenant());
    if (endpoints.isEmpty()
        || (isOperator && entry.portsBySwitch().isEmpty() && entry.limits().getName().isEmpty())) {
      return null;
    }
    TrafficMatch match = demand.match();
    String denied =
        findDeniedEndpoint(
            entry,
            inventory.getSwitch(demand.source()).id(),
            match == null ? WHOLE_SWITCH : match.inPort());
    return denied != null
        ? denied
        : findDeniedEndpoint(
            entry,
            inventory.getSwitch(demand.destination()).id(),
            match == null ? WHOLE_SWITCH : match.egressPort());
  }

  private @Nullable String findDeniedEndpoint(Entry entry, String switchId, int port) {
    boolean isPermitted =
        entry.portsBySwitch().isEmpty()
            ? !endpoints.overlapsEndpoint(switchId, port)
            : entry.containsEndpoint(switchId, port);
    if (isPermitted) {
      return null;
    }
    return port == WHOLE_SWITCH
        ? "the whole switch \"%s\", which an end without a port in the match needs,"
            .formatted(switchId)
        : "port %s of switch \"%s\"".formatted(Integer.toUnsignedString(port), switchId);
  }

  private Entry getEntry(String name) {
    Entry entry = entriesByName.get(name);
    return entry == null
        ? Entry.of(StoredTenant.newBuilder().setName(name).build(), /* createdSequence= */ 0)
        : entry;
  }
}
