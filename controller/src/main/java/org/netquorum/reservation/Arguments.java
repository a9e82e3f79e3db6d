package org.netquorum.reservation;

import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Grant;
import org.netquorum.reservation.state.Tenants;
import org.netquorum.reservation.wire.StoredTenant;

/** Checks of request fields. Each throws {@code INVALID_ARGUMENT} with the field and its value. */
public final class Arguments {
  /** {@code OFPP_MAX}; larger port numbers are reserved by OpenFlow. */
  public static final long MAX_PORT = 0xffffff00L;

  public static final int MAX_NAME_BYTES = 128;

  private static final Pattern TENANT_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,31}");

  private Arguments() {}

  public static ApiException createError(String message) {
    return new ApiException(Reason.INVALID_ARGUMENT, message);
  }

  public static long checkRange(String field, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw createError(
          field + " " + value + " must be in the range " + minimum + " to " + maximum);
    }
    return value;
  }

  public static String checkName(String field, String value) {
    if (value.isEmpty()) {
      throw createError(field + " is required");
    }
    int byteCount = value.getBytes(StandardCharsets.UTF_8).length;
    if (byteCount > MAX_NAME_BYTES) {
      throw createError(field + " has " + byteCount + " bytes; the limit is " + MAX_NAME_BYTES);
    }
    for (int index = 0; index < value.length(); index++) {
      if (Character.isISOControl(value.charAt(index))) {
        throw createError(
            String.format(
                "%s contains the control character U+%04X at index %d",
                field, (int) value.charAt(index), index));
      }
    }
    return value;
  }

  /** Returns the stored id for the {@code id} in a request of a caller with {@code grant}. */
  public static String resolveId(Grant grant, String id) {
    checkName("id", id);
    return grant.canReadNetwork()
        ? id
        : checkName("id with its tenant's prefix", grant.qualifyId(id));
  }

  /** Returns the stored form of the {@code name} of a tenant. */
  public static String parseTenant(String field, String name) {
    if (!TENANT_NAME.matcher(checkName(field, name)).matches()) {
      throw createError(
          "%s \"%s\" must be 1 to 32 ASCII letters and digits; it may also have \".\", \"_\" and \"-\" after the first"
              .formatted(field, name));
    }
    return name.equals(Grant.DEFAULT_TENANT_NAME) ? Grant.DEFAULT_TENANT : name;
  }

  /** Like {@link #parseTenant}, and throws {@code PERMISSION_DENIED} outside {@code grant}. */
  public static String parseIncludedTenant(String field, String name, Grant grant) {
    String tenant = parseTenant(field, name);
    if (!grant.includesTenant(tenant)) {
      throw new ApiException(
          Reason.PERMISSION_DENIED,
          "%s \"%s\" is not the tenant of this token".formatted(field, name));
    }
    return tenant;
  }

  /** Returns the tenant with the stored {@code name}, or throws {@code NOT_FOUND}. */
  public static StoredTenant resolveTenant(Tenants tenants, String name) {
    StoredTenant tenant = tenants.findTenant(name);
    if (tenant == null) {
      throw new ApiException(Reason.NOT_FOUND, "no tenant has name \"" + name + "\"");
    }
    return tenant;
  }

  /** Returns the index of the switch, or throws {@code NOT_FOUND}. */
  public static int resolveSwitch(Inventory inventory, String id) {
    int switchIndex = inventory.findSwitch(id);
    if (switchIndex < 0) {
      throw new ApiException(Reason.NOT_FOUND, "switch \"" + id + "\" is not in the inventory");
    }
    return switchIndex;
  }

  /**
   * Returns the directed link that leaves the switch on {@code port}, or throws {@code NOT_FOUND}.
   */
  public static int resolveLink(Inventory inventory, String switchId, int port) {
    int link = inventory.findLink(resolveSwitch(inventory, switchId), port);
    if (link < 0) {
      throw new ApiException(
          Reason.NOT_FOUND,
          "port %s of switch \"%s\" has no link in the inventory"
              .formatted(Integer.toUnsignedString(port), switchId));
    }
    return link;
  }
}
