package org.netquorum.reservation.request;

import com.google.common.base.Utf8;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.DemandOptions;
import org.netquorum.model.Grant;
import org.netquorum.model.Leg;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.ReservationLog;
import org.netquorum.reservation.ReservationView;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.ReplicaState;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.runtime.Caller;
import org.netquorum.runtime.FairExecutor;

/**
 * Linearizable reads of the reservation class. A reply is held until the state that it shows is
 * visible. The reads whose cost grows with the state share the state thread through a {@link
 * FairExecutor}.
 */
public final class ReservationReader {
  /** A page of reservations; {@code nextSlot} is 0 on the last page. */
  public record Page(List<ReservationView> reservations, int nextSlot) {}

  /** The approximate JSON size of a reservation without its ids and its path. */
  private static final int RESERVATION_BYTES = 480;

  /** The size of an escaped control character. */
  private static final long MAX_JSON_CHARACTER_BYTES = 6;

  /** The approximate JSON size of a hop without its switch id. */
  private static final int HOP_BYTES = 48;

  /** The approximate size of an excluded name as an object, without its characters. */
  private static final int EXCLUSION_BYTES = 48;

  private final ReservationLog log;
  private final ReservationStateMachine state;
  private final FairExecutor queries;

  public ReservationReader(
      ReservationLog log, ReservationStateMachine state, FairExecutor queries) {
    this.queries = queries;
    this.log = log;
    this.state = state;
  }

  /** Returns the inventory of this replica, which may lag. Callable from any thread. */
  public Inventory getLocalInventory() {
    return state.getInventory();
  }

  /** {@code id} is a stored id. A reservation outside {@code grant} counts as absent. */
  public void getReservation(String id, Grant grant, CompletableFuture<ReservationView> reply) {
    log.readRecord(id, reply, requireClosedNotices(reply, () -> sendRecord(id, grant, reply)));
  }

  private Runnable requireClosedNotices(CompletableFuture<?> reply, Runnable action) {
    return () -> {
      if (state.mayHaveOpenNotices()) {
        reply.completeExceptionally(ReservationLog.createNoQuorumError());
      } else {
        action.run();
      }
    };
  }

  private void sendRecord(String id, Grant grant, CompletableFuture<ReservationView> reply) {
    ReservationRecord record = state.findRecord(id);
    if (record == null || !grant.includesTenant(record.demand().options().tenant())) {
      log.runWhenVisibleInBothClasses(
          state.getLastWriteIndex(id),
          reply,
          () ->
              reply.completeExceptionally(
                  new ApiException(
                      Reason.NOT_FOUND, "no reservation has id \"" + grant.localizeId(id) + "\"")));
    } else {
      ReservationView view =
          new ReservationView(record, state.getInventory(), record.isConfirmed());
      log.runWhenVisibleInBothClasses(
          Math.max(record.modifiedIndex(), view.inventory().getLogIndex()),
          reply,
          () -> reply.complete(view));
    }
  }

  /**
   * Lists in slot order, so a reservation that passes {@code filter} throughout a listing is on
   * exactly one page.
   */
  public void listReservations(
      Caller caller,
      ReservationFilter filter,
      int firstSlot,
      int pageSize,
      CompletableFuture<Page> reply) {
    runQuery(
        caller,
        reply,
        requireClosedNotices(
            reply, () -> sendResult(() -> capturePage(filter, firstSlot, pageSize), reply)));
  }

  /** Returns the JSON size at which a page ends, even with fewer than {@code pageSize} elements. */
  public static long getMaxPageBytes(int pageSize) {
    return 1024L * pageSize + (32 << 10);
  }

  private Page capturePage(ReservationFilter filter, int firstSlot, int pageSize) {
    IntPredicate isSelected = filter.createSlotTest(state.getState());
    List<ReservationView> views = new ArrayList<>();
    long freeBytes = getMaxPageBytes(pageSize);
    int slotLimit = state.getSlotLimit();
    for (int slot = firstSlot; slot < slotLimit; slot++) {
      if (isSelected.test(slot)) {
        if (views.size() == pageSize || freeBytes <= 0) {
          return new Page(views, slot);
        }
        ReservationRecord record = Objects.requireNonNull(state.getRecord(slot));
        views.add(new ReservationView(record, state.getInventory(), record.isConfirmed()));
        freeBytes -= estimateJsonBytes(record);
      }
    }
    return new Page(views, /* nextSlot= */ 0);
  }

  private long estimateJsonBytes(ReservationRecord record) {
    long sizeBytes =
        RESERVATION_BYTES
            + Utf8.encodedLength(record.id())
            + MAX_JSON_CHARACTER_BYTES * record.demand().options().description().length()
            + getIdBytes(record.demand().source())
            + 2 * getIdBytes(record.demand().destination())
            + estimateExclusionBytes(record.demand().options().exclusions());
    for (Leg leg : record.legs()) {
      PathVersion path = leg.role().isReverse() ? null : leg.getCurrentPath();
      if (path != null) {
        sizeBytes +=
            leg.role().isStandby() ? HOP_BYTES + getIdBytes(record.demand().destination()) : 0;
        for (int link : path.links()) {
          sizeBytes += HOP_BYTES + getIdBytes(state.getInventory().getSource(link));
        }
      }
    }
    return sizeBytes;
  }

  private static long estimateExclusionBytes(DemandOptions.Exclusions exclusions) {
    return exclusions.isEmpty()
        ? 0
        : Stream.of(exclusions.switches(), exclusions.regions(), exclusions.riskGroups())
            .flatMap(List::stream)
            .mapToLong(name -> EXCLUSION_BYTES + Utf8.encodedLength(name))
            .sum();
  }

  private long getIdBytes(int switchIndex) {
    return Utf8.encodedLength(state.getInventory().getSwitch(switchIndex).id());
  }

  /**
   * Replies with the result of {@code query}, which runs on the state thread and may throw a {@link
   * ApiException}.
   */
  public <T> void readBookings(
      Caller caller, Function<LinkBookings, T> query, CompletableFuture<T> reply) {
    readState(caller, replica -> query.apply(replica.getBookings()), reply);
  }

  /** Like {@link #readBookings}. */
  public <T> void readState(
      Caller caller, Function<ReplicaState, T> query, CompletableFuture<T> reply) {
    runQuery(caller, reply, () -> sendResult(() -> query.apply(state.getState()), reply));
  }

  /** The state only advances, so it is still linearizable when {@code query} has its turn. */
  private void runQuery(Caller caller, CompletableFuture<?> reply, Runnable query) {
    log.readState(reply, () -> queries.execute(caller, query, reply::completeExceptionally));
  }

  private <T> void sendResult(Supplier<T> query, CompletableFuture<T> reply) {
    try {
      T result = query.get();
      log.runWhenVisibleInBothClasses(log.getAppliedIndex(), reply, () -> reply.complete(result));
    } catch (ApiException error) {
      log.runWhenVisibleInBothClasses(
          log.getAppliedIndex(), reply, () -> reply.completeExceptionally(error));
    }
  }
}
