package org.netquorum.reservation.request;

import com.google.common.hash.Hashing;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Demand;
import org.netquorum.model.DemandEdit;
import org.netquorum.model.DemandOptions;
import org.netquorum.model.Grant;
import org.netquorum.model.PortState;
import org.netquorum.model.SwitchStateTable;
import org.netquorum.model.TrafficMatch;
import org.netquorum.reservation.Arguments;
import org.netquorum.reservation.state.ExcludedLinks;
import org.netquorum.reservation.state.ReplicaState;
import org.netquorum.reservation.state.ReservationKeys;
import org.netquorum.reservation.state.WireValues;
import org.netquorum.reservation.wire.Request;
import org.netquorum.runtime.WorkClass;

/**
 * A validated reserve, resize or release.
 *
 * @param requestId equal in all attempts of one call, and never 0
 * @param retryAgeMillis the time since the first attempt, or 0 unless an attempt may have had
 *     effect
 * @param endpoints null unless {@code kind} is {@code RESERVE}
 * @param expectedRevision the revision that the reservation must have, or 0 for any
 * @param cancelRequestId the {@code requestId} of the reserve that a release cancels, or 0
 * @param edit what a resize also changes; its {@code bandwidthMbps} may then be 0 to keep it
 * @param isDryRun whether a reserve only asks for its outcome
 * @param grant that of the caller's token; {@code id} is a stored id
 * @param isCancelled whether the caller has stopped waiting
 */
public record WriteRequest(
    Request.Kind kind,
    String id,
    long requestId,
    long retryAgeMillis,
    long bandwidthMbps,
    @Nullable Endpoints endpoints,
    long expectedRevision,
    long cancelRequestId,
    boolean waitsForInstall,
    DemandEdit edit,
    boolean isDryRun,
    Grant grant,
    BooleanSupplier isCancelled) {
  /** Creates an unrestricted write that is not a dry run. */
  public WriteRequest(
      Request.Kind kind,
      String id,
      long requestId,
      long retryAgeMillis,
      long bandwidthMbps,
      @Nullable Endpoints endpoints,
      long expectedRevision,
      long cancelRequestId,
      boolean waitsForInstall,
      BooleanSupplier isCancelled) {
    this(
        kind,
        id,
        requestId,
        retryAgeMillis,
        bandwidthMbps,
        endpoints,
        expectedRevision,
        cancelRequestId,
        waitsForInstall,
        DemandEdit.NONE,
        /* isDryRun= */ false,
        Grant.UNRESTRICTED,
        isCancelled);
  }

  public WriteRequest withEdit(DemandEdit newEdit) {
    return new WriteRequest(
        kind,
        id,
        requestId,
        retryAgeMillis,
        bandwidthMbps,
        endpoints,
        expectedRevision,
        cancelRequestId,
        waitsForInstall,
        newEdit,
        isDryRun,
        grant,
        isCancelled);
  }

  /** Returns this write as that of a caller with {@code newGrant}. */
  public WriteRequest withGrant(Grant newGrant) {
    return new WriteRequest(
        kind,
        Arguments.resolveId(newGrant, id),
        requestId,
        retryAgeMillis,
        bandwidthMbps,
        endpoints,
        expectedRevision,
        cancelRequestId,
        waitsForInstall,
        edit,
        isDryRun,
        newGrant,
        isCancelled);
  }

  /** Returns the dry run of this reserve. Its attempts have no effect, so it has no retry age. */
  public WriteRequest toDryRun() {
    return new WriteRequest(
        kind,
        id,
        requestId,
        /* retryAgeMillis= */ 0,
        bandwidthMbps,
        endpoints,
        expectedRevision,
        cancelRequestId,
        /* waitsForInstall= */ false,
        edit,
        /* isDryRun= */ true,
        grant,
        isCancelled);
  }

  /**
   * Returns the key of this write in the request history. It covers the body, so writes that share
   * a {@code requestId} by accident stay distinct. It is stored in the log and must never change.
   */
  public long computeHistoryKey() {
    // A stored id can pass from the default tenant to a named one, whose requests must differ.
    long key =
        hashBody(
            grant.canReadNetwork()
                ? requestId
                : ReservationKeys.hashValues(
                    requestId, ReservationKeys.hashId(Grant.getIdPrefix(id))));
    return isDryRun ? ~key : key;
  }

  /** Returns the id as the caller wrote it. */
  String getCallerId() {
    return grant.localizeId(id);
  }

  /** Returns the demand that admission would give this reserve in {@code state}, or null. */
  @Nullable Demand findDemand(ReplicaState state) {
    Demand demand = endpoints == null ? null : endpoints.findDemand(state.getInventory());
    return demand == null ? null : demand.withTenant(state.getTenantOfId(id));
  }

  WorkClass getWorkClass() {
    return kind == Request.Kind.RELEASE ? WorkClass.RELEASE : WorkClass.REQUEST;
  }

  long hashBody(long seed) {
    long key =
        ReservationKeys.hashValues(
            seed, ReservationKeys.hashId(id), kind.getNumber(), bandwidthMbps);
    if (!edit.equals(DemandEdit.NONE)) {
      byte[] fields = WireValues.encodeEdit(edit).toByteArray();
      key = ReservationKeys.hashValues(key, Hashing.murmur3_128().hashBytes(fields).asLong());
    }
    if (endpoints == null) {
      return expectedRevision == 0 && cancelRequestId == 0
          ? key
          : ReservationKeys.hashValues(key, expectedRevision, cancelRequestId);
    }
    key =
        ReservationKeys.hashValues(
            key,
            ReservationKeys.hashId(endpoints.source()),
            ReservationKeys.hashId(endpoints.destination()),
            endpoints.maxDelayMicros());
    for (int field : endpoints.options().toFields()) {
      key = ReservationKeys.hashValues(key, field);
    }
    // The fields are listed because the hash code of a record is unspecified and may change.
    TrafficMatch match = endpoints.match();
    return match == null
        ? key
        : ReservationKeys.hashValues(
            match.egressVlan() == 0 ? key : ReservationKeys.hashValues(key, match.egressVlan()),
            match.inPort(),
            match.vlan(),
            match.sourceAddress(),
            match.sourcePrefixLength(),
            match.destinationAddress(),
            match.destinationPrefixLength(),
            match.egressPort());
  }

  /** A {@link Demand} whose switch ids are not resolved yet. */
  public record Endpoints(
      String source,
      String destination,
      long maxDelayMicros,
      @Nullable TrafficMatch match,
      DemandOptions options) {
    public Endpoints(
        String source, String destination, long maxDelayMicros, @Nullable TrafficMatch match) {
      this(source, destination, maxDelayMicros, match, DemandOptions.DEFAULT);
    }

    /**
     * Throws {@code INVALID_ARGUMENT} for an egress port of a link, or a port that its switch lacks
     * and is unlikely to support. A lower port that is absent is only a fault, since it may be
     * added later.
     */
    public void checkPorts(Inventory inventory, SwitchStateTable switchStates) {
      checkEgressPort(inventory);
      ExcludedLinks.checkNames(inventory, resolve(inventory));
      if (match != null) {
        checkPortNumber("in_port", match.inPort(), source, inventory, switchStates);
        checkPortNumber("egress_port", match.egressPort(), destination, inventory, switchStates);
      }
    }

    private void checkPortNumber(
        String field,
        int port,
        String switchId,
        Inventory inventory,
        SwitchStateTable switchStates) {
      if (Integer.compareUnsigned(port, TrafficMatch.MAX_PORTABLE_PORT) <= 0) {
        return;
      }
      String subject = "match.%s %s".formatted(field, Integer.toUnsignedString(port));
      PortState state = switchStates.getPortState(inventory.findSwitch(switchId), port);
      if (state == PortState.ABSENT || !TrafficMatch.isDeliverablePort(options.payload(), port)) {
        throw Arguments.createError(
            "%s must be at most %d, or for IPv4 an existing port of switch \"%s\""
                .formatted(subject, TrafficMatch.MAX_PORTABLE_PORT, switchId));
      }
      if (state == PortState.UNKNOWN) {
        throw new ApiException(
            Reason.STALE_VIEW,
            "%s needs the ports of switch \"%s\", which is stale or unreachable"
                .formatted(subject, switchId));
      }
    }

    /**
     * Throws {@code INVALID_ARGUMENT} if the egress port belongs to a link. That link would carry
     * unbooked traffic, which an ingress rule of the next switch could select.
     */
    private void checkEgressPort(Inventory inventory) {
      int link = resolve(inventory).findAccessPortOnLink(inventory);
      if (match != null && link >= 0) {
        String switchId = inventory.getSwitch(inventory.getSource(link)).id();
        int port = inventory.getSourcePort(link);
        boolean isEgress = switchId.equals(destination) && port == match.egressPort();
        throw Arguments.createError(
            "match.%s %s must be an access port, but belongs to a link of switch \"%s\""
                .formatted(
                    isEgress ? "egress_port" : "in_port",
                    Integer.toUnsignedString(port),
                    switchId));
      }
    }

    /** Throws {@code INVALID_ARGUMENT} if a switch is not in the inventory. */
    public Demand resolve(Inventory inventory) {
      return new Demand(
          resolveSwitch(inventory, "source", source),
          resolveSwitch(inventory, "destination", destination),
          maxDelayMicros,
          match,
          options);
    }

    /**
     * Returns null if {@code inventory} would refuse the endpoints, which a newer one may accept.
     */
    public @Nullable Demand findDemand(Inventory inventory) {
      int sourceIndex = inventory.findSwitch(source);
      int destinationIndex = inventory.findSwitch(destination);
      if (sourceIndex < 0 || destinationIndex < 0) {
        return null;
      }
      Demand demand = new Demand(sourceIndex, destinationIndex, maxDelayMicros, match, options);
      return demand.findAccessPortOnLink(inventory) < 0
              && ExcludedLinks.describeWrongName(inventory, demand) == null
          ? demand
          : null;
    }

    private static int resolveSwitch(Inventory inventory, String field, String id) {
      int index = inventory.findSwitch(id);
      if (index < 0) {
        throw new ApiException(
            Reason.INVALID_ARGUMENT, field + " \"" + id + "\" is not a switch of the inventory");
      }
      return index;
    }
  }
}
