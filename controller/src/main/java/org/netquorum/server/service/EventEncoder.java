package org.netquorum.server.service;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Event;
import org.netquorum.api.Hop;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.DecisionCause;
import org.netquorum.model.Grant;
import org.netquorum.model.Member;
import org.netquorum.reservation.event.EventCapture;
import org.netquorum.reservation.event.EventFilter;
import org.netquorum.reservation.event.EventHistory;
import org.netquorum.reservation.event.EventKind;
import org.netquorum.reservation.event.EventReader;
import org.netquorum.reservation.event.EventReader.PathRole;
import org.netquorum.reservation.wire.EventDetails;
import org.netquorum.token.TokenTable;
import org.netquorum.token.wire.TokenRecord;

/** Converts the events of one capture to their API form. */
final class EventEncoder {
  private final EventCapture capture;
  private final Inventory inventory;
  private final TokenTable tokens;
  private final Grant grant;
  private @Nullable Long2ObjectMap<String> revokedNamesById;

  /** The first three arguments belong to one log index. {@code grant} is that of the reader. */
  EventEncoder(EventCapture capture, Inventory inventory, TokenTable tokens, Grant grant) {
    this.grant = grant;
    this.capture = capture;
    this.inventory = inventory;
    this.tokens = tokens;
  }

  Event encodeEvent(EventReader stored) {
    Event.Builder event =
        Event.newBuilder()
            .setNumber(stored.getNumber())
            .setTime(ReservationEncoder.formatTime(stored.getTimeMillis()))
            .setKind(Event.Kind.valueOf(stored.getKind().name()))
            .setCause(
                stored.getCause() == DecisionCause.UNKNOWN
                    ? Event.Cause.CAUSE_UNSPECIFIED
                    : Event.Cause.valueOf(stored.getCause().name()))
            .setController(
                stored.getControllerId() == 0 ? "" : Member.formatId(stored.getControllerId()));
    event.setActor(getActor(stored, event.getController()));
    int link = stored.getLink();
    if (link != EventHistory.NO_LINK) {
      event
          .getLinkBuilder()
          .setSource(inventory.getSwitch(inventory.getSource(link)).id())
          .setSourcePort(inventory.getSourcePort(link))
          .setTarget(inventory.getSwitch(inventory.getTarget(link)).id())
          .setTargetPort(inventory.getTargetPort(link));
    }
    if (stored.getKind().isOfReservation()) {
      encodeReservation(stored, event);
    } else if (stored.getKind() == EventKind.LINK_FAILED) {
      event.setMovedCount(stored.getMovedCount()).setDownCount(stored.getDownCount());
    } else if (stored.getKind().isOfTenant()) {
      event.setTenant(Grant.formatTenant(stored.decodeName()));
    } else {
      event.setToken(stored.decodeName());
    }
    EventDetails details = stored.decodeDetails();
    if (details.hasSwitchIndex()) {
      event
          .setSwitch(inventory.getSwitch(details.getSwitchIndex()).id())
          .setPort(details.getPort());
    }
    for (EventDetails.Change change : details.getChangesList()) {
      addChange(event, change.getField(), change.getOldValue(), change.getNewValue());
    }
    return event.build();
  }

  private void encodeReservation(EventReader stored, Event.Builder event) {
    event
        .setReservationId(grant.localizeId(stored.decodeName()))
        .setTenant(Grant.formatTenant(stored.decodeTenant()))
        .setRevision(stored.getRevision())
        .setBandwidthMbps(stored.getBandwidthMbps())
        .setDownReason(ReservationEncoder.encodeDownReason(stored.getDownReason()));
    long oldMbps = stored.getOldBandwidthMbps();
    if (oldMbps != 0 && oldMbps != stored.getBandwidthMbps()) {
      addChange(
          event,
          "bandwidth_mbps",
          Long.toString(oldMbps),
          Long.toString(stored.getBandwidthMbps()));
    }
    encodePath(stored, PathRole.OLD, event::addOldPath);
    encodePath(stored, PathRole.NEW, event::addNewPath);
    encodePath(stored, PathRole.OLD_STANDBY, event::addOldStandbyPath);
    encodePath(stored, PathRole.NEW_STANDBY, event::addNewStandbyPath);
  }

  private void encodePath(EventReader stored, PathRole role, Consumer<Hop.Builder> addHop) {
    if (stored.hasPath(role)) {
      ReservationEncoder.addHops(
          inventory, stored.getSource(), stored.decodePath(role), /* match= */ null, addHop);
    }
  }

  private static void addChange(
      Event.Builder event, String field, String oldValue, String newValue) {
    event.addChangesBuilder().setField(field).setOldValue(oldValue).setNewValue(newValue);
  }

  private String getActor(EventReader stored, String controller) {
    // The caller of a preemption may belong to another tenant.
    if (stored.getCause() == DecisionCause.PREEMPTION && grant.tenant() != null) {
      return controller;
    }
    if (stored.getTokenId() != 0) {
      TokenRecord token = tokens.findTokenById(stored.getTokenId());
      return token != null ? token.getName() : findRevokedName(stored.getTokenId());
    }
    return stored.getCause() == DecisionCause.REQUEST
            || stored.getCause() == DecisionCause.INVENTORY_CHANGE
        ? "anonymous"
        : controller;
  }

  private String findRevokedName(long tokenId) {
    if (revokedNamesById == null) {
      Long2ObjectMap<String> namesById = new Long2ObjectOpenHashMap<>();
      capture.visitEvents(
          new EventFilter().requireKind(EventKind::isOfToken),
          /* isNewestFirst= */ false,
          /* firstNumber= */ 0,
          event -> {
            namesById.put(event.decodeDetails().getTokenId(), event.decodeName());
            return true;
          });
      revokedNamesById = namesById;
    }
    return revokedNamesById.getOrDefault(tokenId, "(revoked token)");
  }
}
