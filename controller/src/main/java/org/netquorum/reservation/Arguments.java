package org.netquorum.reservation;

import java.nio.charset.StandardCharsets;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Grant;

/** Checks of request fields. Each throws {@code INVALID_ARGUMENT} with the field and its value. */
public final class Arguments {
  /** {@code OFPP_MAX}; larger port numbers are reserved by OpenFlow. */
  public static final long MAX_PORT = 0xffffff00L;

  private static final int MAX_NAME_BYTES = 128;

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
    return grant.seesNetwork() ? id : checkName("id with its tenant's prefix", grant.qualifyId(id));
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
