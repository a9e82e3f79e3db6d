package org.netquorum.reservation.inventory;

import java.util.Objects;
import java.util.Set;
import org.netquorum.inventory.Inventory;
import org.netquorum.reservation.Arguments;
import org.netquorum.reservation.state.InventoryFences;
import org.netquorum.reservation.state.Tenants;
import org.netquorum.reservation.wire.InventoryChange;
import org.netquorum.reservation.wire.StoredTenant;

/**
 * A write of a tenant as a change of the inventory. If {@code tenants} is newer than {@code base},
 * the leader rejects the change for its base revision.
 */
final class TenantChanges {
  private static final int MAX_TENANT_COUNT = 5_000;

  /** Of all tenants together. They then take about 20 MiB. */
  private static final int MAX_ENDPOINT_COUNT = 100_000;

  private TenantChanges() {}

  /** No switch id has a control character. */
  static long computeKey(String name) {
    return InventoryFences.computeKey("\0" + name, 0);
  }

  static InventoryChange computeReplacement(Inventory base, Tenants tenants, StoredTenant tenant) {
    StoredTenant previous = tenants.findTenant(tenant.getName());
    // A removal keeps the endpoints at its switch, and a write must be able to repeat them.
    Set<String> previousIds =
        previous == null ? Set.of() : Set.copyOf(previous.getEndpointSwitchesList());
    for (String switchId : tenant.getEndpointSwitchesList()) {
      if (base.findSwitch(switchId) < 0 && !previousIds.contains(switchId)) {
        throw Arguments.createError(
            "endpoints: switch \"" + switchId + "\" is not in the inventory");
      }
    }
    var others =
        tenants.listTenants().stream()
            .filter(other -> !other.getName().equals(tenant.getName()))
            .mapToInt(StoredTenant::getEndpointPortsCount)
            .summaryStatistics();
    Arguments.checkRange("the count of tenants", others.getCount() + 1, 1, MAX_TENANT_COUNT);
    Arguments.checkRange(
        "the count of the endpoints of all tenants",
        others.getSum() + tenant.getEndpointPortsCount(),
        0,
        MAX_ENDPOINT_COUNT);
    InventoryChange.Builder change =
        InventoryChange.newBuilder().setBaseRevision(base.getRevision());
    return Objects.equals(tenant, previous) ? change.build() : change.addTenants(tenant).build();
  }

  static InventoryChange computeRemoval(Inventory base, Tenants tenants, String name) {
    Arguments.resolveTenant(tenants, name);
    return InventoryChange.newBuilder()
        .setBaseRevision(base.getRevision())
        .addRemovedTenants(name)
        .build();
  }
}
