package org.netquorum.reservation.event;

import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.DecisionCause;
import org.netquorum.reservation.wire.EventDetails;

/** Selects events. A new filter accepts all, and its methods only narrow it. */
public final class EventFilter {
  private final Set<EventKind> kinds = EnumSet.allOf(EventKind.class);
  private final Set<DecisionCause> causes = EnumSet.allOf(DecisionCause.class);
  private byte @Nullable [] reservationId;
  private @Nullable ByteString requiredTenant;
  private Predicate<EventReader> bodyTest = _ -> true;
  private long sinceMillis = Long.MIN_VALUE;
  private long untilMillis = Long.MAX_VALUE;

  public EventFilter requireKind(Predicate<EventKind> test) {
    kinds.removeIf(test.negate());
    return this;
  }

  public EventFilter requireCause(DecisionCause cause) {
    causes.retainAll(Set.of(cause));
    return this;
  }

  public EventFilter requireReservation(String id) {
    reservationId = id.getBytes(StandardCharsets.UTF_8);
    return requireKind(EventKind::isOfReservation);
  }

  /** Keeps the events that belong to no reservation. */
  public EventFilter omitOtherTenants(String tenant) {
    byte[] name = tenant.getBytes(StandardCharsets.UTF_8);
    requiredTenant = ByteString.copyFrom(name);
    bodyTest = bodyTest.and(event -> !event.getKind().isOfReservation() || event.hasTenant(name));
    return this;
  }

  /** Keeps the events that belong to no reservation. */
  public EventFilter omitRevisionsBelow(long minRevision) {
    bodyTest =
        bodyTest.and(
            event -> !event.getKind().isOfReservation() || event.getRevision() >= minRevision);
    return this;
  }

  /**
   * {@code untilMillis} is exclusive. Times can decrease, so {@code sinceMillis} also accepts all
   * events after one that has exactly that time and passes the other conditions. A poll with the
   * time of the last event therefore misses none.
   */
  public EventFilter requireTime(long sinceMillis, long untilMillis) {
    this.sinceMillis = Math.max(this.sinceMillis, sinceMillis);
    this.untilMillis = Math.min(this.untilMillis, untilMillis);
    return this;
  }

  /**
   * Requires that the event or one of its paths concerns one of the {@code switches}, or with a
   * {@code port} other than 0, that port of it. Removed switches and links count too.
   */
  public EventFilter requireElement(Inventory inventory, BitSet switches, int port) {
    BitSet links = new BitSet();
    for (int switchIndex : switches.stream().toArray()) {
      for (int link : inventory.getAllOutgoingLinks(switchIndex)) {
        if (port == 0 || inventory.getSourcePort(link) == port) {
          links.set(link / 2);
        }
      }
    }
    IntPredicate isSelected = link -> link != EventHistory.NO_LINK && links.get(link / 2);
    bodyTest =
        bodyTest.and(event -> {
          if (isSelected.test(event.getLink())) {
            return true;
          }
          if (event.getKind().isOfReservation()) {
            return event.hasPathLink(isSelected) || (port == 0 && switches.get(event.getSource()));
          }
          EventDetails details = event.decodeDetails();
          return details.hasSwitchIndex()
              && switches.get(details.getSwitchIndex())
              && (port == 0 || details.getPort() == port);
        });
    return this;
  }

  public boolean mayAcceptTokens() {
    return kinds.stream().anyMatch(EventKind::isOfToken);
  }

  /** Returns the classes whose tenant rings, or else whose shared ring, may hold a match. */
  List<EventClass> listClasses(boolean isTenantRing) {
    return EventClass.ALL.stream()
        .filter(eventClass -> mayAcceptClass(eventClass, isTenantRing))
        .toList();
  }

  private boolean mayAcceptClass(EventClass eventClass, boolean isTenantRing) {
    return kinds.stream()
        .anyMatch(kind ->
            causes.stream().anyMatch(cause -> eventClass.mayHoldEvent(kind, cause, isTenantRing)));
  }

  /** {@code tenant} is null for a ring that may hold the events of any tenant. */
  boolean mayAcceptTenant(@Nullable ByteString tenant) {
    return tenant == null || requiredTenant == null || requiredTenant.equals(tenant);
  }

  boolean acceptsHead(EventReader event) {
    return (reservationId == null || event.hasName(reservationId))
        && kinds.contains(event.getKind())
        && causes.contains(event.getCause());
  }

  boolean hasSinceTime(EventReader event) {
    return event.getTimeMillis() == sinceMillis;
  }

  /** {@code sinceNumber} supplies the number of the first event with {@link #hasSinceTime}. */
  boolean acceptsTime(EventReader event, Supplier<Long> sinceNumber) {
    return event.getTimeMillis() < untilMillis
        && (event.getTimeMillis() >= sinceMillis || event.getNumber() > sinceNumber.get());
  }

  boolean acceptsBody(EventReader event) {
    return bodyTest.test(event);
  }
}
