package org.netquorum.view;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.netquorum.model.PortState;
import org.netquorum.model.SwitchCondition;
import org.netquorum.model.SwitchPort;
import org.netquorum.view.wire.SwitchReport;

/**
 * The ports and conditions of one switch. They are reported separately from its link states, so a
 * storm of link events does not repeat them. Immutable.
 */
final class SwitchDetails {
  static final SwitchDetails EMPTY = new SwitchDetails(SwitchReport.Details.getDefaultInstance());

  private static final List<PortState> PORT_STATES = List.of(PortState.values());
  private static final List<SwitchCondition> CONDITIONS = List.of(SwitchCondition.values());

  private final int[] portNumbers;
  private final int[] speedsMbps;
  private final byte[] portStates;
  private final Map<SwitchCondition, String> conditions;

  private SwitchDetails(SwitchReport.Details message) {
    portNumbers = new int[message.getPortNumbersCount()];
    Arrays.setAll(portNumbers, message::getPortNumbers);
    speedsMbps = new int[portNumbers.length];
    Arrays.setAll(speedsMbps, message::getSpeedsMbps);
    portStates = message.getPortStates().toByteArray();
    Map<SwitchCondition, String> decoded = new EnumMap<>(SwitchCondition.class);
    message.getConditionsMap().forEach((key, text) -> decoded.put(CONDITIONS.get(key), text));
    conditions = decoded.isEmpty() ? Collections.emptyMap() : Collections.unmodifiableMap(decoded);
  }

  static SwitchReport.Details encode(
      Stream<SwitchPort> ports, Map<SwitchCondition, String> conditions) {
    SwitchReport.Details.Builder message = SwitchReport.Details.newBuilder();
    ByteString.Output states = ByteString.newOutput();
    ports
        .sorted(Comparator.comparingInt(SwitchPort::number))
        .forEachOrdered(port -> {
          message.addPortNumbers(port.number()).addSpeedsMbps(port.speedMbps());
          states.write(PORT_STATES.indexOf(port.state()));
        });
    conditions.forEach((key, text) -> message.putConditions(CONDITIONS.indexOf(key), text));
    return message.setPortStates(states.toByteString()).build();
  }

  static SwitchDetails decode(SwitchReport.Details message) throws IOException {
    int portCount = message.getPortNumbersCount();
    if (message.getSpeedsMbpsCount() != portCount || message.getPortStates().size() != portCount) {
      throw new IOException("speeds_mbps and port_states must have " + portCount + " elements");
    }
    for (int index = 0; index < portCount; index++) {
      checkIndex("port_states", message.getPortStates().byteAt(index), PORT_STATES.size());
    }
    for (int condition : message.getConditionsMap().keySet()) {
      checkIndex("conditions", condition, CONDITIONS.size());
    }
    return new SwitchDetails(message);
  }

  /** Returns {@code UNKNOWN} for a port whose state is in the owner's link report. */
  PortState getPortState(int port) {
    int index = Arrays.binarySearch(portNumbers, port);
    return index < 0 ? PortState.ABSENT : PORT_STATES.get(portStates[index]);
  }

  int getPortSpeedMbps(int port) {
    int index = Arrays.binarySearch(portNumbers, port);
    return index < 0 ? 0 : speedsMbps[index];
  }

  Map<SwitchCondition, String> getConditions() {
    return conditions;
  }

  private static void checkIndex(String field, int index, int count) throws IOException {
    if (index < 0 || index >= count) {
      throw new IOException(field + " has " + index + ", which is not in 0.." + (count - 1));
    }
  }
}
