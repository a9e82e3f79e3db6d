package org.netquorum.emulator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.netquorum.emulator.wire.DumpPage;
import org.netquorum.emulator.wire.EmulatorStatus;
import org.netquorum.emulator.wire.Failure;
import org.netquorum.inventory.Inventory;
import org.netquorum.switchmodel.OpenFlow;

/**
 * The switches of one process, and the failures that affect their ports. One event loop owns all
 * state that is reachable from here.
 */
final class EmulatedNetwork {
  private static final int DUMP_PAGE_RULE_COUNT = 8192;

  final Inventory inventory;
  final List<String> controllerIds;
  final List<EmulatedSwitch> hostedSwitches = new ArrayList<>();
  final EventRecorder recorder = new EventRecorder();
  final TrafficModel traffic;
  final EmulatedCables cables;
  final NetworkRuntime runtime;

  private final @Nullable EmulatedSwitch[] switchesByIndex;
  private final BitSet failedSwitches = new BitSet();
  private final BitSet failedLinks = new BitSet();
  private final BitSet flappedLinks = new BitSet();

  /** By directed link: the hosted ports that the switch reports as down. */
  private final BitSet downPorts = new BitSet();

  private final List<ControllerConnection> unflushedConnections = new ArrayList<>();
  private long changeIntervalNanos;

  EmulatedNetwork(
      Inventory inventory,
      IntPredicate isHosted,
      List<String> controllerIds,
      NetworkRuntime runtime) {
    this.runtime = runtime;
    cables = new EmulatedCables(this, inventory);
    this.inventory = inventory;
    this.controllerIds = controllerIds;
    traffic = new TrafficModel(this, inventory);
    switchesByIndex = new EmulatedSwitch[inventory.getSwitchCount()];
    for (int index = 0; index < switchesByIndex.length; index++) {
      if (isHosted.test(index)) {
        EmulatedSwitch device = new EmulatedSwitch(this, inventory, index);
        switchesByIndex[index] = device;
        hostedSwitches.add(device);
      }
    }
  }

  @Nullable EmulatedSwitch findHostedSwitch(int switchIndex) {
    return switchesByIndex[switchIndex];
  }

  EmulatedSwitch getHostedSwitch(int switchIndex) {
    EmulatedSwitch device = switchesByIndex[switchIndex];
    if (device == null) {
      throw new IllegalArgumentException(
          "switch \""
              + inventory.getSwitch(switchIndex).id()
              + "\" is in another emulator process");
    }
    return device;
  }

  boolean isSwitchUp(int switchIndex) {
    return !failedSwitches.get(switchIndex);
  }

  /** Returns the state of the hosted port that {@code directedLink} leaves from. */
  boolean isPortUp(int directedLink) {
    return !downPorts.get(directedLink);
  }

  long getChangeIntervalNanos() {
    return changeIntervalNanos;
  }

  void setRuleLimit(int changesPerSecond) {
    if (changesPerSecond < 0) {
      throw new IllegalArgumentException(
          "the rule change limit must not be negative, but is " + changesPerSecond);
    }
    changeIntervalNanos = changesPerSecond == 0 ? 0 : 1_000_000_000 / changesPerSecond;
  }

  /** Applies all failures, or none if one is invalid, and returns their time in microseconds. */
  long applyFailures(List<Failure> failures) {
    failures.forEach(failure -> NetworkLayout.resolveLinks(inventory, failure));
    long timeMicros = EventRecorder.getTimeMicros();
    for (Failure failure : failures) {
      int[] links = NetworkLayout.resolveLinks(inventory, failure);
      if (failure.getPort() == 0) {
        setSwitchUp(inventory.findSwitch(failure.getSwitch()), failure.getUp(), timeMicros);
      } else {
        failedLinks.set(links[0] >> 1, !failure.getUp());
      }
      for (int link : links) {
        updateLink(link >> 1, timeMicros);
      }
    }
    flushPortEvents();
    return timeMicros;
  }

  /** Sets a storm's state of a link, which is independent of an explicit failure of that link. */
  void flapLink(int linkIndex, boolean up, long timeMicros) {
    flappedLinks.set(linkIndex, !up);
    updateLink(linkIndex, timeMicros);
  }

  /** Queues a PORT_STATUS on each connection of the switch until {@link #flushPortEvents}. */
  void writePortStatus(EmulatedSwitch device, int reason, int port) {
    for (ControllerConnection connection : device.connections) {
      connection.writePortStatus(reason, port);
      unflushedConnections.add(connection);
    }
  }

  void flushPortEvents() {
    unflushedConnections.forEach(ControllerConnection::flush);
    unflushedConnections.clear();
  }

  EmulatorStatus getStatus() {
    EmulatorStatus.Builder status = recorder.createStatus().setSwitchCount(hostedSwitches.size());
    for (EmulatedSwitch device : hostedSwitches) {
      status
          .setConnectedSwitchCount(
              status.getConnectedSwitchCount() + (device.connections.isEmpty() ? 0 : 1))
          .setMasteredSwitchCount(
              status.getMasteredSwitchCount() + (device.findMaster() == null ? 0 : 1))
          .setConnectionCount(status.getConnectionCount() + device.connections.size())
          .setRuleCount(status.getRuleCount() + device.getRuleCount(RuleKind.PATH))
          .setStaticRuleCount(status.getStaticRuleCount() + device.getRuleCount(RuleKind.STATIC))
          .setSentinelCount(status.getSentinelCount() + device.getRuleCount(RuleKind.SENTINEL))
          .setGateCount(status.getGateCount() + device.getRuleCount(RuleKind.GATE))
          .setMeterCount(status.getMeterCount() + device.model.getMeterCount());
    }
    return status.build();
  }

  /** Returns whole switches from {@code offset} on, few enough not to delay echo replies. */
  DumpPage dumpTables(int offset) {
    DumpPage.Builder page = DumpPage.newBuilder();
    int index = Math.max(0, offset);
    for (int ruleCount = 0;
        index < hostedSwitches.size() && ruleCount < DUMP_PAGE_RULE_COUNT;
        index++) {
      page.addSwitches(hostedSwitches.get(index).dumpTables());
      ruleCount += hostedSwitches.get(index).model.getRuleCount();
    }
    return page.setNextOffset(index < hostedSwitches.size() ? index : 0).build();
  }

  private void setSwitchUp(int switchIndex, boolean up, long timeMicros) {
    if (isSwitchUp(switchIndex) == up) {
      return;
    }
    failedSwitches.set(switchIndex, !up);
    EmulatedSwitch device = switchesByIndex[switchIndex];
    if (device != null) {
      device.resetState();
      Arrays.stream(inventory.getOutgoingLinks(switchIndex)).forEach(traffic.counters::resetPort);
      recorder.recordSwitch(device, up, timeMicros);
    }
  }

  private void updateLink(int linkIndex, long timeMicros) {
    int link = 2 * linkIndex;
    boolean up =
        !failedLinks.get(linkIndex)
            && !flappedLinks.get(linkIndex)
            && isSwitchUp(inventory.getSource(link))
            && isSwitchUp(inventory.getTarget(link));
    updatePort(link, up, timeMicros);
    updatePort(link + 1, up, timeMicros);
  }

  private void updatePort(int link, boolean up, long timeMicros) {
    EmulatedSwitch device = switchesByIndex[inventory.getSource(link)];
    if (device == null || isPortUp(link) == up) {
      return;
    }
    downPorts.set(link, !up);
    traffic.markPortChange(device, link);
    recorder.recordPort(device, inventory.getSourcePort(link), up, timeMicros);
    writePortStatus(device, OpenFlow.PORT_REASON_MODIFY, inventory.getSourcePort(link));
  }
}
