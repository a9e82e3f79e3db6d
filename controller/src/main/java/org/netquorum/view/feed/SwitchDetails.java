package org.netquorum.view.feed;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.NestedPrefixSupport;
import org.netquorum.model.PortState;
import org.netquorum.model.SwitchCondition;
import org.netquorum.model.SwitchPort;
import org.netquorum.view.wire.SwitchReport;
import org.netquorum.view.wire.SwitchReport.PortRange;

/**
 * The ports and conditions of one switch. They are reported separately from its link states, so a
 * storm of link events does not repeat them. Immutable.
 */
public final class SwitchDetails {
  static final SwitchDetails EMPTY =
      new SwitchDetails(new PortRange[0], Map.of(), ByteString.EMPTY, NestedPrefixSupport.UNKNOWN);

  private static final List<PortState> PORT_STATES = List.of(PortState.values());
  private static final List<SwitchCondition> CONDITIONS = List.of(SwitchCondition.values());
  private static final List<NestedPrefixSupport> PREFIX_SUPPORTS =
      List.of(NestedPrefixSupport.values());
  private static final PortRange ABSENT_RANGE =
      PortRange.newBuilder().setState(PORT_STATES.indexOf(PortState.ABSENT)).build();

  private final PortRange[] portRanges;
  private final Map<SwitchCondition, String> conditions;
  private final ByteString overridingRules;
  private final NestedPrefixSupport nestedPrefixSupport;

  private SwitchDetails(
      PortRange[] portRanges,
      Map<SwitchCondition, String> conditions,
      ByteString overridingRules,
      NestedPrefixSupport nestedPrefixSupport) {
    this.nestedPrefixSupport = nestedPrefixSupport;
    this.overridingRules = overridingRules;
    this.portRanges = portRanges;
    this.conditions = Maps.immutableEnumMap(conditions);
  }

  public static SwitchReport.Details encode(
      Collection<SwitchPort> ports, Map<SwitchCondition, String> conditions) {
    List<SwitchPort> sortedPorts = new ArrayList<>(ports);
    sortedPorts.sort(Comparator.comparingLong(port -> Integer.toUnsignedLong(port.number())));
    SwitchReport.Details.Builder message = SwitchReport.Details.newBuilder();
    PortRange.Builder range = null;
    for (SwitchPort port : sortedPorts) {
      int state = PORT_STATES.indexOf(port.state());
      if (range == null
          || range.getLastPort() + 1 != port.number()
          || range.getState() != state
          || range.getSpeedMbps() != port.speedMbps()) {
        range = message.addPortRangesBuilder();
        range.setFirstPort(port.number()).setState(state).setSpeedMbps(port.speedMbps());
      }
      range.setLastPort(port.number());
    }
    conditions.forEach((key, text) -> message.putConditions(CONDITIONS.indexOf(key), text));
    return message.build();
  }

  public static SwitchDetails decode(SwitchReport.Details message) throws IOException {
    for (PortRange range : message.getPortRangesList()) {
      checkIndex("state", range.getState(), PORT_STATES.size());
    }
    Map<SwitchCondition, String> conditions = new EnumMap<>(SwitchCondition.class);
    for (Map.Entry<Integer, String> condition : message.getConditionsMap().entrySet()) {
      checkIndex("conditions", condition.getKey(), CONDITIONS.size());
      conditions.put(CONDITIONS.get(condition.getKey()), condition.getValue());
    }
    checkIndex("nested_prefix_support", message.getNestedPrefixSupport(), PREFIX_SUPPORTS.size());
    return new SwitchDetails(
        message.getPortRangesList().toArray(PortRange[]::new),
        conditions,
        message.getOverridingRules(),
        PREFIX_SUPPORTS.get(message.getNestedPrefixSupport()));
  }

  /** Returns {@code UNKNOWN} for a port whose state is in the owner's link report. */
  PortState getPortState(int port) {
    return PORT_STATES.get(findRange(port).getState());
  }

  int getPortSpeedMbps(int port) {
    return findRange(port).getSpeedMbps();
  }

  NestedPrefixSupport getNestedPrefixSupport() {
    return nestedPrefixSupport;
  }

  Map<SwitchCondition, String> getConditions() {
    return conditions;
  }

  ByteString getOverridingRules() {
    return overridingRules;
  }

  boolean hasSamePorts(SwitchDetails other) {
    return Arrays.equals(portRanges, other.portRanges);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SwitchDetails details
        && hasSamePorts(details)
        && conditions.equals(details.conditions)
        && overridingRules.equals(details.overridingRules)
        && nestedPrefixSupport == details.nestedPrefixSupport;
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(portRanges) + conditions.hashCode();
  }

  private PortRange findRange(int port) {
    int low = 0;
    int high = portRanges.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (Integer.compareUnsigned(port, portRanges[middle].getFirstPort()) < 0) {
        high = middle;
      } else if (Integer.compareUnsigned(port, portRanges[middle].getLastPort()) > 0) {
        low = middle + 1;
      } else {
        return portRanges[middle];
      }
    }
    return ABSENT_RANGE;
  }

  private static void checkIndex(String field, int index, int count) throws IOException {
    if (index < 0 || index >= count) {
      throw new IOException(field + " has " + index + ", which is not in 0.." + (count - 1));
    }
  }
}
