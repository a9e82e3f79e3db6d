package org.netquorum.model;

import java.util.List;
import java.util.function.IntBinaryOperator;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;

/** What an application asked for, apart from the bandwidth. Switches are inventory indexes. */
public record Demand(
    int source,
    int destination,
    long maxDelayMicros,
    @Nullable TrafficMatch match,
    DemandOptions options) {
  public Demand(int source, int destination, long maxDelayMicros, @Nullable TrafficMatch match) {
    this(source, destination, maxDelayMicros, match, DemandOptions.DEFAULT);
  }

  public boolean isEthernet() {
    return options.payload() == DemandOptions.Payload.ETHERNET;
  }

  /** Returns whether it asks for a standby path. */
  public boolean isProtected() {
    return options.protection() == DemandOptions.Protection.STANDBY;
  }

  public int getDirectionCount() {
    return options.bidirectional() ? 2 : 1;
  }

  /** Returns this demand as seen from its destination. */
  public Demand reverse() {
    return new Demand(
        destination,
        source,
        maxDelayMicros,
        match == null ? null : match.reverse(options.payload()),
        options);
  }

  /** Returns this demand, followed by its {@link #reverse} if it is bidirectional. */
  public List<Demand> listDirections() {
    return options.bidirectional() ? List.of(this, reverse()) : List.of(this);
  }

  /**
   * Returns a directed link that starts at a port of the match that must be an access port, or -1.
   * An egress there would put unbooked traffic on the link, and an Ethernet selector would take the
   * packets of all its paths.
   */
  public int findAccessPortOnLink(Inventory inventory) {
    return findLinkAtAccessPort(inventory::findLink);
  }

  /**
   * Like {@link #findAccessPortOnLink}; {@code findLink} maps a switch and a port to a link or -1.
   */
  public int findLinkAtAccessPort(IntBinaryOperator findLink) {
    if (match == null) {
      return -1;
    }
    int link = findLink.applyAsInt(destination, match.egressPort());
    return link < 0 && (isEthernet() || options.bidirectional())
        ? findLink.applyAsInt(source, match.inPort())
        : link;
  }

  public Demand withTenant(String tenant) {
    return tenant.equals(options.tenant())
        ? this
        : new Demand(source, destination, maxDelayMicros, match, options.withTenant(tenant));
  }

  /**
   * Ignores {@code allowOverlap}, which matters only when a reservation is created, and the tenant,
   * which follows from the id.
   */
  public boolean isEquivalent(Demand other) {
    return withoutOverlap().equals(other.withTenant(options.tenant()).withoutOverlap());
  }

  private Demand withoutOverlap() {
    return new Demand(source, destination, maxDelayMicros, match, options.withAllowOverlap(false));
  }
}
