package org.netquorum.reservation;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.netquorum.api.Reason;
import org.netquorum.client.NetquorumException;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.Scheduler;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.ReservationKeys;
import org.netquorum.reservation.state.ReservationStateMachine;

/**
 * Linearizable reads of the reservation class. Each reply is held until the state that it shows is
 * visible.
 */
public final class ReservationReader {
  /**
   * A write's caller may already know that its record is installed, so a read waits for the logged
   * confirmation. The timeout covers an election and a change of the ingress owner.
   */
  private static final long INSTALL_TIMEOUT_NANOS = 2_000_000_000L;

  /** Shorter, because one record with an unreachable ingress delays its whole page. */
  private static final long PAGE_INSTALL_TIMEOUT_NANOS = 250_000_000L;

  /** A page of reservations; {@code nextSlot} is 0 on the last page. */
  public record Page(List<ReservationView> reservations, int nextSlot) {}

  private final ReservationLog log;
  private final ReservationStateMachine state;
  private final Scheduler scheduler;
  private final InstallTracker installs;

  ReservationReader(
      ReservationLog log,
      ReservationStateMachine state,
      Scheduler scheduler,
      InstallTracker installs) {
    this.log = log;
    this.state = state;
    this.scheduler = scheduler;
    this.installs = installs;
  }

  public void getReservation(String id, CompletableFuture<ReservationView> reply) {
    log.read(
        ReservationKeys.hashId(id),
        reply,
        () -> replyWithRecord(id, scheduler.getNanos() + INSTALL_TIMEOUT_NANOS, reply));
  }

  private void replyWithRecord(
      String id, long deadlineNanos, CompletableFuture<ReservationView> reply) {
    ReservationRecord record = state.findRecord(id);
    if (record == null) {
      log.runWhenVisible(
          state.getTombstoneIndex(id),
          () ->
              reply.completeExceptionally(
                  new NetquorumException(
                      Reason.NOT_FOUND, "no reservation has id \"" + id + "\"")));
      return;
    }
    installs.awaitInstall(
        record,
        Math.max(record.revision(), state.getInventory().getRevision()),
        deadlineNanos,
        view -> {
          if (view.installed() || scheduler.getNanos() >= deadlineNanos) {
            reply.complete(view);
          } else {
            // A release or failure ended the wait, so the log will never confirm this revision,
            // which its writer may have seen as INSTALLED. The newer state is as valid a reply.
            scheduler.execute(() -> replyWithRecord(id, deadlineNanos, reply));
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
          List<CompletableFuture<?>> updates = new ArrayList<>();
          int slot = firstSlot;
          for (; slot < state.getSlotLimit() && views.size() < pageSize; slot++) {
            ReservationRecord record = state.getRecord(slot);
            if (record != null && record.phase() != Phase.RELEASED) {
              views.add(new ReservationView(record, state.getInventory(), record.isSettled()));
              if (!record.isSettled()) {
                updates.add(awaitInstall(views, views.size() - 1));
              }
            }
          }
          Page page = new Page(views, slot < state.getSlotLimit() ? slot : 0);
          log.runWhenVisible(
              log.getAppliedIndex(),
              () ->
                  CompletableFuture.allOf(updates.toArray(CompletableFuture[]::new))
                      .thenRun(() -> reply.complete(page)));
        });
  }

  /**
   * Updates the installation progress of one view; its record stays that of the page's log index.
   */
  private CompletableFuture<?> awaitInstall(List<ReservationView> views, int position) {
    ReservationView listed = views.get(position);
    CompletableFuture<ReservationView> update = new CompletableFuture<>();
    installs.awaitInstall(
        listed.record(), 0, scheduler.getNanos() + PAGE_INSTALL_TIMEOUT_NANOS, update::complete);
    return update.thenAccept(view ->
        views.set(
            position, new ReservationView(listed.record(), listed.inventory(), view.installed())));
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
            reply.completeExceptionally(error);
          }
        });
  }
}
