package org.netquorum.reservation.state;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.netquorum.model.DemandOptions;
import org.netquorum.model.Grant;
import org.netquorum.reservation.wire.StoredTenant;

class TenantsTest {
  @Test
  void minRevisionIsThatOfTheCreationAfterAChangeAndASnapshot() {
    Grant grant = new Grant("red", DemandOptions.DEFAULT_PRIORITY);
    StoredTenant created = StoredTenant.newBuilder().setName("red").build();
    StoredTenant changed = created.toBuilder().setMaxMbps(5).build();
    Tenants tenants =
        Tenants.INITIAL
            .withChanges(List.of(created), List.of(), /* sequence= */ 10)
            .withChanges(List.of(changed), List.of(), /* sequence= */ 20);
    Tenants loaded =
        Tenants.INITIAL.withChanges(tenants.listStoredTenants(), List.of(), /* sequence= */ 0);
    assertEquals(10, loaded.getMinRevision(grant));
    assertEquals(changed, loaded.findTenant("red"));

    Tenants removed = loaded.withChanges(List.of(), List.of("red"), /* sequence= */ 30);
    assertEquals(Long.MAX_VALUE, removed.getMinRevision(grant));
    assertEquals(0, removed.getMinRevision(Grant.UNRESTRICTED));
  }
}
