package org.netquorum.model;

import org.jspecify.annotations.Nullable;

/**
 * What the token of a call permits, within its role.
 *
 * <p>Each tenant has its own ids. The <em>stored id</em> of a reservation of a named tenant is
 * {@code TENANT:ID}, and that tenant's tokens know it only as {@code ID}. All other tokens use
 * stored ids.
 *
 * @param tenant the one tenant whose reservations the token reaches, or null for all
 * @param highestPriority the highest priority with which the token may take bandwidth
 * @param canReadTokens whether the token may read the events of tokens
 */
public record Grant(@Nullable String tenant, int highestPriority, boolean canReadTokens) {
  /** The stored name of the tenant of all tokens and reservations that name none. */
  public static final String DEFAULT_TENANT = "";

  /** The name of that tenant in the API. */
  public static final String DEFAULT_TENANT_NAME = "default";

  /** Stands for all tenants in a token. */
  public static final String ALL_TENANTS = "*";

  public static final Grant UNRESTRICTED =
      new Grant(null, DemandOptions.HIGHEST_PRIORITY, /* canReadTokens= */ true);

  private static final char ID_SEPARATOR = ':';

  public Grant(@Nullable String tenant, int highestPriority) {
    this(tenant, highestPriority, /* canReadTokens= */ false);
  }

  /** Returns the name that the API has for the stored name of a tenant. */
  public static String formatTenant(String storedName) {
    return storedName.equals(DEFAULT_TENANT) ? DEFAULT_TENANT_NAME : storedName;
  }

  public boolean includesTenant(String other) {
    return tenant == null || tenant.equals(other);
  }

  /** Returns whether the token may read the topology, the load and the state of the cluster. */
  public boolean canReadNetwork() {
    return tenant == null || tenant.equals(DEFAULT_TENANT);
  }

  /** Returns the stored id of the {@code id} in a request. */
  public String qualifyId(String id) {
    return canReadNetwork() ? id : tenant + ID_SEPARATOR + id;
  }

  /** Returns the id that a reply has for a reservation of an included tenant. */
  public String localizeId(String storedId) {
    return canReadNetwork() ? storedId : storedId.substring(storedId.indexOf(ID_SEPARATOR) + 1);
  }

  /** Returns the part of {@code storedId} that names its tenant if one has that name. */
  public static String getIdPrefix(String storedId) {
    int length = storedId.indexOf(ID_SEPARATOR);
    return length < 0 ? DEFAULT_TENANT : storedId.substring(0, length);
  }
}
