package org.netquorum.reservation.state;

import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.Grant;
import org.netquorum.model.ReservationRecord.Phase;

/** The tenant of each record that is not released, and the sums to which quotas apply. */
public final class TenantIndex {
  private static final class Account {
    final String tenant;
    int reservationCount;
    long reservedMbps;

    Account(String tenant) {
      this.tenant = tenant;
    }
  }

  /** Has the tenants with at least one record. */
  private final Map<String, Account> accounts = new HashMap<>();

  /** Null, or beyond the end, for the default tenant. A tenant's slots share one string. */
  private @Nullable String[] tenantsBySlot = new String[0];

  TenantIndex copy() {
    TenantIndex copy = new TenantIndex();
    accounts.forEach(
        (tenant, account) -> copy.addUsage(tenant, account.reservationCount, account.reservedMbps));
    copy.tenantsBySlot = tenantsBySlot.clone();
    return copy;
  }

  /** Requires a record in {@code slot} that is not released. */
  public String getTenant(int slot) {
    String tenant = slot < tenantsBySlot.length ? tenantsBySlot[slot] : null;
    return tenant == null ? Grant.DEFAULT_TENANT : tenant;
  }

  public int getReservationCount(String tenant) {
    Account account = accounts.get(tenant);
    return account == null ? 0 : account.reservationCount;
  }

  public long getReservedMbps(String tenant) {
    Account account = accounts.get(tenant);
    return account == null ? 0 : account.reservedMbps;
  }

  void replaceRecord(int slot, @Nullable EncodedRecord before, @Nullable EncodedRecord after) {
    long beforeMbps = getCountedMbps(before);
    long afterMbps = getCountedMbps(after);
    if (beforeMbps == afterMbps) {
      return;
    }
    if (beforeMbps == 0) {
      String tenant = addUsage(Objects.requireNonNull(after).decodeTenant(), 1, afterMbps);
      if (!tenant.isEmpty()) {
        tenantsBySlot = ObjectArrays.grow(tenantsBySlot, slot + 1);
        tenantsBySlot[slot] = tenant;
      }
      return;
    }
    addUsage(getTenant(slot), afterMbps == 0 ? -1 : 0, afterMbps - beforeMbps);
    if (afterMbps == 0 && slot < tenantsBySlot.length) {
      tenantsBySlot[slot] = null;
    }
  }

  /** Returns the shared instance of {@code tenant}. */
  private String addUsage(String tenant, int reservationCount, long reservedMbps) {
    Account account = accounts.computeIfAbsent(tenant, Account::new);
    account.reservationCount += reservationCount;
    account.reservedMbps += reservedMbps;
    if (account.reservationCount == 0 && !tenant.isEmpty()) {
      accounts.remove(tenant);
    }
    return account.tenant;
  }

  /** Positive exactly for a record that is not released. */
  private static long getCountedMbps(@Nullable EncodedRecord record) {
    return record == null || record.getPhase() == Phase.RELEASED ? 0 : record.getBandwidthMbps();
  }
}
