package org.netquorum.reservation.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.LegRole;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.RestrictedPorts;
import org.netquorum.model.TableKind;
import org.netquorum.reservation.wire.LearnedLimit;

/**
 * The rules and meters booked on each switch of one inventory version (journal/booked-entries.md).
 *
 * <p>A shared rule is booked once. A leg books a rule per hop of each path without segments. A
 * direction books an ingress rule, a meter, and a second meter while it has several paths. Until
 * its release its primary leg keeps the egress rules of its newest path, its own or shared ones. So
 * once its old paths are retired, a {@code DOWN} record needs no further entry at either end, and
 * no restoration waits for another.
 *
 * <p>Threads use it as they use {@link LinkBookings}.
 */
public final class TableBookings {
  /** One entry in this many is headroom, which only moves may use. */
  private static final int HEADROOM_DIVISOR = 16;

  private static final List<TableKind> KINDS = List.of(TableKind.values());

  // The first value is the number of learned limits. These fields follow for each switch and kind.
  private static final int LEARNED_COUNT_OFFSET = 0;
  private static final int BOOKED = 0;
  private static final int RETIRING = 1;

  /** {@link TableKind#NO_LIMIT} minus the learned limit, so that 0 means none. */
  private static final int LEARNED_REDUCTION = 2;

  /** The ingress rules of binding labels. While there is one, each restricted port has a rule. */
  private static final int BINDING_LABELS = 3;

  /**
   * The IPv4 ingress rules that name no port. While there is one, each restricted link has a rule,
   * and each restricted port a further one, which only Open vSwitch does not need.
   */
  private static final int PORTLESS_IPV4 = 4;

  private static final int FIELD_COUNT = 5;

  private final Inventory inventory;
  private final int[] values;
  private volatile Tenants tenants;

  /** Shares the values of {@code previous} unless the inventory has further switches. */
  TableBookings(Inventory inventory, @Nullable TableBookings previous) {
    this.inventory = inventory;
    tenants = previous == null ? Tenants.INITIAL : previous.tenants;
    int length = getOffset(inventory.getSwitchCount(), TableKind.RULES);
    int[] previousValues = previous == null ? new int[length] : previous.values;
    values =
        previousValues.length == length ? previousValues : Arrays.copyOf(previousValues, length);
  }

  private TableBookings(TableBookings original) {
    inventory = original.inventory;
    values = original.values.clone();
    tenants = original.tenants;
  }

  TableBookings copy() {
    return new TableBookings(this);
  }

  /** Returns all booked entries, static and retiring ones included. */
  public int getBookedCount(int switchIndex, TableKind kind) {
    int offset = getOffset(switchIndex, kind);
    return getPathEntryCount(switchIndex, kind)
        + kind.countStaticEntries(inventory, switchIndex)
        + (values[offset + BINDING_LABELS] > 0
            ? countPortRules(switchIndex, /* isIpv4Match= */ false)
            : 0)
        + (values[offset + PORTLESS_IPV4] > 0
            ? countPortRules(switchIndex, /* isIpv4Match= */ true)
            : 0);
  }

  private int countPortRules(int switchIndex, boolean isIpv4Match) {
    RestrictedPorts ports = getRestrictedPorts(switchIndex);
    return ports.getCount()
        + (isIpv4Match && ports.includesLinks()
            ? inventory.getOutgoingLinks(switchIndex).length
            : 0);
  }

  /** Like {@link #getBookedCount}, without the static entries. */
  int getPathEntryCount(int switchIndex, TableKind kind) {
    return values[getOffset(switchIndex, kind) + BOOKED];
  }

  void setTenants(Tenants tenants) {
    this.tenants = tenants;
  }

  RestrictedPorts getRestrictedPorts(int switchIndex) {
    return tenants.getRestrictedPorts(inventory, switchIndex);
  }

  /** Returns the rules of restricted ports that a further ingress without a port would book. */
  int countUnbookedPortRules(int switchIndex, boolean isIpv4Match) {
    int offset = getOffset(switchIndex, TableKind.RULES);
    return values[offset + (isIpv4Match ? PORTLESS_IPV4 : BINDING_LABELS)] > 0
        ? 0
        : countPortRules(switchIndex, isIpv4Match);
  }

  /** Only static rules can cause that. */
  public boolean exceedsDeclaredRuleLimit(int switchIndex) {
    int limit = getDeclaredLimit(switchIndex, TableKind.RULES);
    return limit != TableKind.NO_LIMIT && getBookedCount(switchIndex, TableKind.RULES) > limit;
  }

  /** Returns the booked entries that confirmations will free. */
  public int getRetiringCount(int switchIndex, TableKind kind) {
    return values[getOffset(switchIndex, kind) + RETIRING];
  }

  public int getDeclaredLimit(int switchIndex, TableKind kind) {
    return kind.getDeclaredLimit(inventory.getSwitchAttributes(switchIndex));
  }

  public int getLearnedLimit(int switchIndex, TableKind kind) {
    return switchIndex < inventory.getSwitchCount()
        ? TableKind.NO_LIMIT - values[getOffset(switchIndex, kind) + LEARNED_REDUCTION]
        : TableKind.NO_LIMIT;
  }

  /** Returns the lower of the declared and the learned limit. */
  public int getLimit(int switchIndex, TableKind kind) {
    return Math.min(getDeclaredLimit(switchIndex, kind), getLearnedLimit(switchIndex, kind));
  }

  /** Returns the entries below the limit that a new reservation must leave free. */
  public int getHeadroom(int switchIndex, TableKind kind) {
    int limit = getLimit(switchIndex, kind);
    return limit == TableKind.NO_LIMIT ? 0 : Math.ceilDiv(limit, HEADROOM_DIVISOR);
  }

  /** Returns the entries that can still be booked; negative if there are too many. */
  public int getFreeCount(int switchIndex, TableKind kind, boolean mayUseHeadroom) {
    return getLimit(switchIndex, kind)
        - getBookedCount(switchIndex, kind)
        - (mayUseHeadroom ? 0 : getHeadroom(switchIndex, kind));
  }

  /** Returns whether the switch books more than a learned or a declared limit. */
  public boolean isOverbooked(int switchIndex) {
    return isOverbooked(switchIndex, TableKind.RULES)
        || isOverbooked(switchIndex, TableKind.METERS);
  }

  boolean isOverbooked(int switchIndex, TableKind kind) {
    return mayHaveLimits() && getFreeCount(switchIndex, kind, /* mayUseHeadroom= */ true) < 0;
  }

  /** A false result spares a search the memory accesses per switch. */
  public boolean mayHaveLimits() {
    return values[LEARNED_COUNT_OFFSET] > 0
        || inventory.getSwitchAttributeTable().getSizeBytes() > 0;
  }

  void setLearnedLimit(int switchIndex, TableKind kind, int limit) {
    int offset = getOffset(switchIndex, kind) + LEARNED_REDUCTION;
    int reduction = TableKind.NO_LIMIT - limit;
    values[LEARNED_COUNT_OFFSET] += Integer.signum(reduction) - Integer.signum(values[offset]);
    values[offset] = reduction;
  }

  void setLearnedLimit(LearnedLimit learned) {
    setLearnedLimit(learned.getSwitchIndex(), KINDS.get(learned.getKind()), learned.getLimit());
  }

  /** Returns whether {@code learned} is well-formed and differs from the current limit. */
  public boolean isChangedBy(LearnedLimit learned) {
    int switchIndex = learned.getSwitchIndex();
    return Integer.compareUnsigned(switchIndex, inventory.getSwitchCount()) < 0
        && Integer.compareUnsigned(learned.getKind(), KINDS.size()) < 0
        && learned.getLimit() >= 0
        && !inventory.isSwitchRemoved(switchIndex)
        && learned.getLimit() != getLearnedLimit(switchIndex, KINDS.get(learned.getKind()));
  }

  /** Other hardware may return under the id of a removed switch. */
  void clearLearnedLimits(int switchIndex) {
    KINDS.forEach(kind -> setLearnedLimit(switchIndex, kind, TableKind.NO_LIMIT));
  }

  List<LearnedLimit> listLearnedLimits() {
    List<LearnedLimit> limits = new ArrayList<>();
    for (int switchIndex = 0; limits.size() < values[LEARNED_COUNT_OFFSET]; switchIndex++) {
      for (TableKind kind : KINDS) {
        int limit = getLearnedLimit(switchIndex, kind);
        if (limit != TableKind.NO_LIMIT) {
          limits.add(encodeLimit(switchIndex, kind, limit));
        }
      }
    }
    return limits;
  }

  public static LearnedLimit encodeLimit(int switchIndex, TableKind kind, int limit) {
    return LearnedLimit.newBuilder()
        .setSwitchIndex(switchIndex)
        .setKind(KINDS.indexOf(kind))
        .setLimit(limit)
        .build();
  }

  /** Adds the record's entries if {@code sign} is 1, and removes them if it is -1. */
  void addRecord(EncodedRecord record, int sign) {
    for (int index = 0; index < LegRole.ALL.size(); index++) {
      if (record.hasLeg(LegRole.ALL.get(index))) {
        addLeg(record, LegRole.ALL.get(index), sign);
      }
    }
  }

  private void addLeg(EncodedRecord record, LegRole role, int sign) {
    int ingress = record.getIngress(role);
    int egress = role.isReverse() ? record.getSource() : record.getDestination();
    boolean isReleased = record.getPhase() == Phase.RELEASED;
    int egressRuleCount = 0;
    for (int path = record.findNextPath(role, record.getFirstPath());
        path != EncodedRecord.NO_PATH;
        path = record.findNextPath(role, record.getNextPath(path))) {

      boolean isRetiring = !record.isCurrentPath(path);
      for (int hop = 0; hop < record.getLinkLabelCount(path); hop++) {
        int target = inventory.getTarget(record.getLink(path, hop));
        if (target == egress) {
          egressRuleCount++;
        } else {
          addEntries(target, TableKind.RULES, sign, isRetiring);
        }
      }
    }
    if ((role.isStandby() ? record.isLegActive(role) : !isReleased) && !record.sharesEgress(role)) {
      addEntries(egress, TableKind.RULES, sign, /* areRetiring= */ false);
      egressRuleCount = Math.max(0, egressRuleCount - 1);
    }
    addEntries(egress, TableKind.RULES, sign * egressRuleCount, /* areRetiring= */ true);
    if (!role.isStandby()) {
      addEntries(ingress, TableKind.RULES, sign, isReleased);
      addEntries(ingress, TableKind.METERS, sign, isReleased);
      if (!record.hasMatch() || record.getInPort() == 0) {
        int field = record.hasMatch() ? PORTLESS_IPV4 : BINDING_LABELS;
        values[getOffset(ingress, TableKind.RULES) + field] += sign;
      }
      LegRole standby = role.getPartner();
      if (record.getPathCount() > 1
          && record.getPathCount(role) + record.getPathCount(standby) > 1) {
        addEntries(
            ingress, TableKind.METERS, sign, /* areRetiring= */ !record.isLegActive(standby));
      }
    }
  }

  /** See {@link BlockPrefetcher}. */
  long prefetchSwitch(int switchIndex) {
    return values[getOffset(switchIndex, TableKind.RULES)];
  }

  /** Books a shared rule without references if {@code sign} is 1, and frees one if it is -1. */
  void addSharedRule(int switchIndex, int sign) {
    addEntries(switchIndex, TableKind.RULES, sign, /* areRetiring= */ true);
  }

  /** Counts a booked shared rule as retiring if {@code sign} is 1, and as current if it is -1. */
  void addRetiringRule(int switchIndex, int sign) {
    values[getOffset(switchIndex, TableKind.RULES) + RETIRING] += sign;
  }

  private void addEntries(int switchIndex, TableKind kind, int count, boolean areRetiring) {
    int offset = getOffset(switchIndex, kind);
    values[offset + BOOKED] += count;
    values[offset + RETIRING] += areRetiring ? count : 0;
    if (count > 0 && mayHaveLimits()) {
      requireWithinDeclaredLimit(switchIndex, kind);
    }
  }

  void requireWithinDeclaredLimits(int switchIndex) {
    KINDS.forEach(kind -> requireWithinDeclaredLimit(switchIndex, kind));
  }

  /** Omits the static rules: their number depends on the release, and every log must replay. */
  private void requireWithinDeclaredLimit(int switchIndex, TableKind kind) {
    int bookedCount = values[getOffset(switchIndex, kind) + BOOKED];
    if (bookedCount > getDeclaredLimit(switchIndex, kind)) {
      throw new IllegalStateException(
          "switch %d has %d entries booked and %s %d"
              .formatted(
                  switchIndex,
                  bookedCount,
                  kind.getAttributeName(),
                  getDeclaredLimit(switchIndex, kind)));
    }
  }

  private static int getOffset(int switchIndex, TableKind kind) {
    return 1 + FIELD_COUNT * (KINDS.size() * switchIndex + kind.ordinal());
  }
}
