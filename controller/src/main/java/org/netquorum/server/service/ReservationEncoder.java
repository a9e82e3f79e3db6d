package org.netquorum.server.service;

import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.List;
import java.util.Locale;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Hop;
import org.netquorum.api.Match;
import org.netquorum.api.Payload;
import org.netquorum.api.Protection;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationFault;
import org.netquorum.api.ReservationState;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Demand;
import org.netquorum.model.DemandOptions;
import org.netquorum.model.DownReason;
import org.netquorum.model.Grant;
import org.netquorum.model.LinkStateTable;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.SwitchStateTable;
import org.netquorum.model.TrafficMatch;
import org.netquorum.reservation.ReservationView;
import org.netquorum.reservation.state.LinkBookings;

/** Converts a reservation to its API form, with its current faults. Callable from any thread. */
public final class ReservationEncoder {
  /** Always three fractional digits, so that the texts sort like the times. */
  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  private final Supplier<LinkBookings> bookings;
  private final LinkStateTable linkStates;
  private final SwitchStateTable switchStates;
  private final BooleanSupplier isReady;

  public ReservationEncoder(
      Supplier<LinkBookings> bookings,
      LinkStateTable linkStates,
      SwitchStateTable switchStates,
      BooleanSupplier isReady) {
    this.bookings = bookings;
    this.linkStates = linkStates;
    this.switchStates = switchStates;
    this.isReady = isReady;
  }

  public Reservation encodeReservation(ReservationView view, Grant grant) {
    ReservationRecord record = view.record();
    Inventory inventory = view.inventory();
    Demand demand = record.demand();
    TrafficMatch match = demand.match();
    Reservation.Builder reservation =
        Reservation.newBuilder()
            .setId(grant.localizeId(record.id()))
            .setTenant(Grant.formatTenant(demand.options().tenant()))
            .setSource(inventory.getSwitch(demand.source()).id())
            .setDestination(inventory.getSwitch(demand.destination()).id())
            .setBandwidthMbps(record.bandwidthMbps())
            .setMaxDelayUs(demand.maxDelayMicros())
            .setRevision(record.revision())
            .setAllowOverlap(demand.options().allowOverlap())
            .setDescription(demand.options().description())
            .setBidirectional(demand.options().bidirectional())
            .setPayload(demand.isEthernet() ? Payload.ETHERNET : Payload.IPV4)
            .setPriority(demand.options().priority())
            .setProtection(demand.isProtected() ? Protection.STANDBY : Protection.NONE)
            .setDownReason(encodeDownReason(record.downReason()))
            .setChangedAt(formatTime(record.changedAtMillis()))
            .addAllFaults(findFaults(view));
    if (match == null) {
      reservation.setBindingLabel(record.bindingLabel());
      reservation.setReverseBindingLabel(record.reverseBindingLabel());
    } else if (demand.isEthernet()) {
      reservation.setMatch(encodeMatch(match).toBuilder().setEgressVlan(match.egressVlan()));
    } else {
      reservation.setMatch(encodeMatch(match));
    }
    DemandOptions.Exclusions exclusions = demand.options().exclusions();
    if (!exclusions.isEmpty()) {
      reservation
          .getExcludeBuilder()
          .addAllSwitches(exclusions.switches())
          .addAllRegions(exclusions.regions())
          .addAllRiskGroups(exclusions.riskGroups());
    }
    PathVersion path = record.getCurrentPath();
    if (path == null) {
      return reservation.setState(ReservationState.DOWN).build();
    }
    addHops(inventory, demand.source(), path.links(), match, reservation::addPath);
    PathVersion standby = record.getStandbyPath();
    if (standby != null) {
      addHops(inventory, demand.source(), standby.links(), match, reservation::addStandbyPath);
      reservation.setStandbyDelayUs(inventory.getPathDelayMicros(standby.links()));
    }
    return reservation
        .setDelayUs(view.delayMicros())
        .setState(view.installed() ? ReservationState.INSTALLED : ReservationState.COMMITTED)
        .build();
  }

  public List<ReservationFault> findFaults(ReservationView view) {
    return new FaultFinder(view, bookings.get(), linkStates, switchStates, isReady.getAsBoolean())
        .findFaults();
  }

  /** Returns an empty text for 0. */
  static String formatTime(long unixMillis) {
    return unixMillis == 0 ? "" : TIME_FORMAT.format(Instant.ofEpochMilli(unixMillis));
  }

  static void addHops(
      Inventory inventory,
      int source,
      int[] links,
      @Nullable TrafficMatch match,
      Consumer<Hop.Builder> addHop) {
    int destination = links.length == 0 ? source : inventory.getTarget(links[links.length - 1]);
    int inPort = match == null ? 0 : match.inPort();
    for (int link : links) {
      addHop.accept(
          Hop.newBuilder()
              .setSwitch(inventory.getSwitch(inventory.getSource(link)).id())
              .setInPort(inPort)
              .setOutPort(inventory.getSourcePort(link)));
      inPort = inventory.getTargetPort(link);
    }
    addHop.accept(
        Hop.newBuilder()
            .setSwitch(inventory.getSwitch(destination).id())
            .setInPort(inPort)
            .setOutPort(match == null ? 0 : match.egressPort()));
  }

  static Reservation.DownReason encodeDownReason(DownReason reason) {
    return switch (reason) {
      case NONE -> Reservation.DownReason.DOWN_REASON_UNSPECIFIED;
      case NO_PATH -> Reservation.DownReason.NO_PATH;
      case PREEMPTED -> Reservation.DownReason.PREEMPTED;
      case NO_CAPACITY -> Reservation.DownReason.NO_CAPACITY;
    };
  }

  /** A request must name a selector, so a match of all traffic has an explicit prefix. */
  static Match encodeMatch(TrafficMatch match) {
    boolean matchesAll =
        match.inPort() == 0
            && match.vlan() == 0
            && match.sourcePrefixLength() == 0
            && match.destinationPrefixLength() == 0;
    return Match.newBuilder()
        .setInPort(match.inPort())
        .setVlan(match.vlan())
        .setEgressPort(match.egressPort())
        .setIpv4Source(formatPrefix(match.sourceAddress(), match.sourcePrefixLength()))
        .setIpv4Destination(
            matchesAll
                ? "0.0.0.0/0"
                : formatPrefix(match.destinationAddress(), match.destinationPrefixLength()))
        .build();
  }

  private static String formatPrefix(int address, int length) {
    return length == 0
        ? ""
        : (address >>> 24)
            + "."
            + (address >>> 16 & 255)
            + "."
            + (address >>> 8 & 255)
            + "."
            + (address & 255)
            + "/"
            + length;
  }
}
