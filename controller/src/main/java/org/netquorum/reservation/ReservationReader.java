package org.netquorum.reservation;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.netquorum.api.Reason;
import org.netquorum.client.NetquorumException;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.model.Inventory;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.ReservationKeys;
import org.netquorum.reservation.state.ReservationStateMachine;

/**
 * Linearizable reads of the reservation class. Each reply is held until the state that it shows is
 * visible.
 */
public final class ReservationReader {
  /** A page of reservations; {@code nextSlot} is 0 on the last page. */
  public record Page(List<ReservationView> reservations, int nextSlot) {}

  private final ReservationLog log;
  private final ReservationStateMachine state;

  ReservationReader(ReservationLog log, ReservationStateMachine state) {
    this.log = log;
    this.state = state;
  }

  /** Returns the inventory of this replica, which may lag. Callable from any thread. */
  public Inventory getLocalInventory() {
    return state.getInventory();
  }

  public void getReservation(String id, CompletableFuture<ReservationView> reply) {
    log.read(
        ReservationKeys.hashId(id),
        reply,
        () -> {
          ReservationRecord record = state.findRecord(id);
          if (record == null) {
            log.runWhenVisible(
                state.getLastWriteIndex(id),
                () ->
                    reply.completeExceptionally(
                        new NetquorumException(
                            Reason.NOT_FOUND, "no reservation has id \"" + id + "\"")));
          } else {
            ReservationView view = createView(record);
            log.runWhenVisible(
                Math.max(record.modifiedIndex(), view.inventory().getRevision()),
                () -> reply.complete(view));
          }
        });
  }

  /**
   * Lists in slot order, so a reservation that exists throughout a listing is on exactly one page.
   */
  public void listReservations(int firstSlot, int pageSize, CompletableFuture<Page> reply) {
    log.read(
        ReplicatedLog.ALL_KEYS,
        reply,
        () -> {
          List<ReservationView> views = new ArrayList<>();

          int slot = firstSlot;
          for (; slot < state.getSlotLimit() && views.size() < pageSize; slot++) {
            ReservationRecord record = state.getRecord(slot);
            if (record != null && record.phase() != Phase.RELEASED) {
              views.add(createView(record));
            }
          }
          Page page = new Page(views, slot < state.getSlotLimit() ? slot : 0);
          log.runWhenVisible(log.getAppliedIndex(), () -> reply.complete(page));
        });
  }

  private ReservationView createView(ReservationRecord record) {
    return new ReservationView(record, state.getInventory(), record.isSettled());
  }

  /**
   * Replies with the result of {@code query}, which runs on the log thread and may throw a {@link
   * NetquorumException}.
   */
  public <T> void readClass(Function<LinkBookings, T> query, CompletableFuture<T> reply) {
    log.read(
        ReplicatedLog.ALL_KEYS,
        reply,
        () -> {
          try {
            T result = query.apply(state.getBookings());
            log.runWhenVisible(log.getAppliedIndex(), () -> reply.complete(result));
          } catch (NetquorumException error) {
            log.runWhenVisible(log.getAppliedIndex(), () -> reply.completeExceptionally(error));
          }
        });
  }
}
