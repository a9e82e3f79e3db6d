package org.netquorum.model;

import java.util.Map;
import java.util.Set;

/**
 * The ports of one switch that a tenant lists without the whole switch, each with those tenants.
 * The hosts there must not send into another tenant's reservation that names no port.
 *
 * @param includesLinks whether a tenant lists an endpoint anywhere. Another writer's rule can then
 *     forward a tenant's IPv4 packets over a link, so no reservation may take packets from one
 */
public record RestrictedPorts(Map<Integer, Set<String>> tenantsByPort, boolean includesLinks) {
  public static final RestrictedPorts NONE =
      new RestrictedPorts(Map.of(), /* includesLinks= */ false);
  public static final RestrictedPorts LINKS_ONLY = new RestrictedPorts(Map.of());

  public RestrictedPorts(Map<Integer, Set<String>> tenantsByPort) {
    this(tenantsByPort, /* includesLinks= */ true);
  }

  /** Excludes the links. */
  public int getCount() {
    return tenantsByPort.size();
  }

  /** Returns whether one of the ports belongs only to other tenants than {@code tenant}. */
  public boolean excludesTenant(String tenant) {
    return tenantsByPort.values().stream().anyMatch(tenants -> !tenants.contains(tenant));
  }
}
