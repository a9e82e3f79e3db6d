package org.netquorum.model;

import java.util.Map;
import java.util.Set;

/**
 * The ports of one switch that a tenant lists without the whole switch, each with those tenants.
 * The hosts there must not send into another tenant's reservation that names no port.
 */
public record RestrictedPorts(Map<Integer, Set<String>> tenantsByPort) {
  public static final RestrictedPorts NONE = new RestrictedPorts(Map.of());

  public int getCount() {
    return tenantsByPort.size();
  }

  /** Returns whether one of the ports belongs only to other tenants than {@code tenant}. */
  public boolean excludesTenant(String tenant) {
    return tenantsByPort.values().stream().anyMatch(tenants -> !tenants.contains(tenant));
  }
}
