package org.netquorum.view.publisher;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.NestedPrefixSupport;
import org.netquorum.model.PortState;
import org.netquorum.model.ProbeResult;
import org.netquorum.model.SwitchCondition;
import org.netquorum.model.SwitchPort;
import org.netquorum.view.feed.PortFlags;
import org.netquorum.view.feed.SwitchDetails;
import org.netquorum.view.feed.TopologyTable;
import org.netquorum.view.peer.ViewClock;
import org.netquorum.view.wire.SwitchReport;

/** What the owner knows about the ports of one switch. */
final class OwnedSwitch {
  private static final long MAX_ROUND_TRIP_INCREASE_NANOS = 50 * ViewClock.MILLISECOND_NANOS;

  final int index;
  private long epoch;
  boolean reachable;
  boolean excluded;
  boolean demoted;
  boolean overlapping;
  NestedPrefixSupport nestedPrefixSupport = NestedPrefixSupport.UNKNOWN;
  long lastVerifiedNanos = ViewClock.NEVER;

  /** Of the probes. It rises in steps, so one late reply does not make the switch distant. */
  long roundTripNanos;

  private final Int2ObjectMap<SwitchPort> portsByNumber = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<FlapPenalty> penaltiesByPort = new Int2ObjectArrayMap<>();

  /** The flags of the last report of the epoch. */
  private byte[] reportedFlags = ByteArrays.EMPTY_ARRAY;

  private ByteString reportedProbeCodes = ByteString.EMPTY;
  private ByteString reportedMtuCodes = ByteString.EMPTY;

  /** Null until the first report of the epoch. */
  private SwitchReport.@Nullable Details reportedDetails;

  OwnedSwitch(int index) {
    this.index = index;
  }

  void setEpoch(long newEpoch) {
    if (newEpoch != epoch) {
      demoted = false;
      overlapping = false;
      reportedDetails = null;
      reportedFlags = ByteArrays.EMPTY_ARRAY;
    }
    epoch = newEpoch;
  }

  void recordRoundTrip(long sampleNanos) {
    roundTripNanos = Math.min(sampleNanos, roundTripNanos + MAX_ROUND_TRIP_INCREASE_NANOS);
  }

  void replacePorts(List<SwitchPort> ports) {
    portsByNumber.clear();
    ports.forEach(port -> portsByNumber.put(port.number(), port));
  }

  /** Returns whether the port was added or deleted, or its speed changed. */
  boolean updatePort(SwitchPort port, long nowNanos) {
    int number = port.number();
    if (isUp(number) && port.state() != PortState.UP) {
      penaltiesByPort
          .computeIfAbsent(number, _ -> new FlapPenalty(nowNanos))
          .recordFailure(nowNanos);
    }
    if (port.state() == PortState.ABSENT) {
      return portsByNumber.remove(number) != null;
    }
    // A port without a carrier may state no speed. It keeps the last, so a flap changes no details.
    SwitchPort previous = portsByNumber.get(number);
    int speedMbps =
        previous == null || port.state() == PortState.UP ? port.speedMbps() : previous.speedMbps();
    portsByNumber.put(number, new SwitchPort(number, port.state(), speedMbps));
    return previous == null || previous.speedMbps() != speedMbps;
  }

  /** Returns whether the damping of any port ended. */
  boolean decayPenalties(long nowNanos) {
    if (penaltiesByPort.isEmpty()) {
      return false;
    }
    boolean changed = false;
    for (FlapPenalty penalty : penaltiesByPort.values()) {
      boolean wasDamped = penalty.isDamped();
      penalty.applyDecay(nowNanos);
      changed |= wasDamped != penalty.isDamped();
    }
    penaltiesByPort.values().removeIf(FlapPenalty::isNegligible);
    return changed;
  }

  boolean hasUnreportedLinks(TopologyTable table) {
    int[] links = table.getLinks(index);
    // A link that is added again must not inherit the probe result of an unreachable switch.
    return links.length != reportedFlags.length
        || (!reachable
            && Arrays.stream(links)
                .anyMatch(link ->
                    table.getInventory().isLinkRemoved(link)
                        && !table.getProbeResult(link).equals(ProbeResult.UNPREPARED)));
  }

  SwitchReport.Builder createReport(TopologyTable table, IntFunction<ProbeResult> probeResults) {
    Inventory inventory = table.getInventory();
    int[] links = table.getLinks(index);
    reportedFlags = ByteArrays.setLength(reportedFlags, links.length);
    byte[] probeCodes = new byte[links.length];
    byte[] mtuCodes = new byte[links.length];
    for (int position = 0; position < links.length; position++) {
      ProbeResult result = probeResults.apply(links[position]);
      probeCodes[position] = result.getCode();
      mtuCodes[position] = result.getMtuCode();
      updateReportedFlags(position, inventory.getSourcePort(links[position]));
    }
    reportedProbeCodes = trimTrailingZeros(probeCodes);
    reportedMtuCodes = trimTrailingZeros(mtuCodes);
    return encodeReport();
  }

  /**
   * As {@link #createReport}, if only the carrier of the outgoing {@code link} has changed since
   * the last report, which had all links. It touches no other port, of which a switch can have
   * many.
   */
  SwitchReport.Builder createCarrierReport(TopologyTable table, int link) {
    updateReportedFlags(
        Arrays.binarySearch(table.getLinks(index), link), table.getInventory().getSourcePort(link));
    return encodeReport();
  }

  private void updateReportedFlags(int position, int port) {
    reportedFlags[position] = PortFlags.addFailureNumber(getFlags(port), reportedFlags[position]);
  }

  private SwitchReport.Builder encodeReport() {
    return SwitchReport.newBuilder()
        .setSwitchIndex(index)
        .setEpoch(epoch)
        .setPorts(ByteString.copyFrom(reportedFlags))
        .setProbeResults(reportedProbeCodes)
        .setMtuCodes(reportedMtuCodes)
        .setExcluded(excluded)
        .setUnreachable(!reachable)
        .setOverlapping(overlapping);
  }

  private static ByteString trimTrailingZeros(byte[] codes) {
    int length = codes.length;
    while (length > 0 && codes[length - 1] == 0) {
      length--;
    }
    return ByteString.copyFrom(codes, 0, length);
  }

  /** Returns null if the details equal those of the previous call in this epoch. */
  SwitchReport.@Nullable Builder createDetailsReport(
      Inventory inventory, Map<SwitchCondition, String> conditions, ByteString overridingRules) {
    Int2ObjectMap<SwitchPort> ports = new Int2ObjectOpenHashMap<>(portsByNumber);
    if (index < inventory.getSwitchCount()) {
      for (int link : inventory.getOutgoingLinks(index)) {
        ports.computeIfPresent(
            inventory.getSourcePort(link),
            (number, port) -> new SwitchPort(number, PortState.UNKNOWN, port.speedMbps()));
      }
    }
    SwitchReport.Details details =
        SwitchDetails.encode(ports.values(), conditions).toBuilder()
            .setOverridingRules(overridingRules)
            .setNestedPrefixSupport(nestedPrefixSupport.ordinal())
            .build();
    if (Objects.equals(details, reportedDetails)) {
      return null;
    }
    reportedDetails = details;
    return SwitchReport.newBuilder().setSwitchIndex(index).setEpoch(epoch).setDetails(details);
  }

  boolean isUp(int portNumber) {
    SwitchPort port = portsByNumber.get(portNumber);
    return port != null && port.state() == PortState.UP;
  }

  private byte getFlags(int port) {
    if (!reachable) {
      return PortFlags.UNREACHABLE;
    }
    FlapPenalty penalty = penaltiesByPort.get(port);
    return (byte)
        ((isUp(port) ? 0 : PortFlags.DOWN)
            | (penalty != null && penalty.isDamped() ? PortFlags.DAMPED : 0));
  }
}
