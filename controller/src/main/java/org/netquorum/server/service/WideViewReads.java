package org.netquorum.server.service;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.api.ViewRequest;
import org.netquorum.inventory.Inventory;
import org.netquorum.runtime.ClientId;
import org.netquorum.runtime.ClientQuota;
import org.netquorum.server.api.ApiCall;
import org.netquorum.view.read.ViewRead;

/**
 * Divides the permits of view reads among clients, and runs the reads of a region or of the whole
 * network as large replies. Thread-safe.
 */
final class WideViewReads {
  /** The approximate JSON size of one directed link. */
  private static final long LINK_BYTES = 128;

  /** Several times the mean degree of a carrier's switches. */
  private static final int PAGE_LINKS_PER_SWITCH = 32;

  /** The other permits are for watches, long polls and usage reads. A connection gets 1,024. */
  private static final int SHARED_PERMIT_COUNT = ViewRead.MAX_PENDING_COUNT * 3 / 4;

  /** The directed links that start in each region. */
  private record LinkCounts(Inventory inventory, Multiset<String> regions) {}

  private final Supplier<Inventory> inventories;
  private final ClientQuota permits = new ClientQuota(/* connectionFactor= */ 2);
  private volatile LinkCounts linkCounts = countLinks(Inventory.EMPTY);

  WideViewReads(Supplier<Inventory> inventories) {
    this.inventories = inventories;
  }

  <T> CompletableFuture<T> startRead(ViewRequest request, Supplier<CompletableFuture<T>> read) {
    ClientId client = ApiCall.getCurrent().getClient();
    if (!request.getSwitch().isEmpty()) {
      return readWithPermit(client, read);
    }
    LinkCounts counts = linkCounts;
    if (!counts.inventory().sharesGraph(inventories.get())) {
      counts = countLinks(inventories.get());
      linkCounts = counts;
    }
    int linkCount =
        request.getRegion().isEmpty()
            ? counts.regions().size()
            : counts.regions().count(request.getRegion());
    if (request.getPageSize() > 0) {
      linkCount = Math.min(linkCount, PAGE_LINKS_PER_SWITCH * request.getPageSize());
    }
    return ApiCall.getCurrent()
        .startLargeReply(LINK_BYTES * linkCount, () -> readWithPermit(client, read));
  }

  private <T> CompletableFuture<T> readWithPermit(
      ClientId client, Supplier<CompletableFuture<T>> read) {
    if (!permits.tryAcquire(client, 1, SHARED_PERMIT_COUNT)) {
      throw new ApiException(
          Reason.OVERLOADED,
          "this client's share of the controller's %d concurrent view reads is in use"
              .formatted(SHARED_PERMIT_COUNT));
    }
    return CompletableFuture.completedFuture(read)
        .thenCompose(Supplier::get)
        .whenComplete((_, _) -> permits.addAmount(client, -1));
  }

  private static LinkCounts countLinks(Inventory inventory) {
    ImmutableMultiset.Builder<String> regions = ImmutableMultiset.builder();
    for (int index = 0; index < inventory.getSwitchCount(); index++) {
      regions.addCopies(
          inventory.getSwitch(index).region(), inventory.getOutgoingLinks(index).length);
    }
    return new LinkCounts(inventory, regions.build());
  }
}
