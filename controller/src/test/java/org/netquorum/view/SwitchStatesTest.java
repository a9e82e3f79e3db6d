package org.netquorum.view;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.model.SwitchCondition.DUPLICATE_DPID;
import static org.netquorum.model.SwitchCondition.REFUSED_RULE;
import static org.netquorum.view.SimulatedViews.createPort;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.netquorum.model.NestedPrefixSupport;
import org.netquorum.model.PortState;
import org.netquorum.model.SwitchObserver;
import org.netquorum.model.SwitchPort;
import org.netquorum.model.SwitchState;
import org.netquorum.model.SwitchStateTable;
import org.netquorum.server.status.NetworkFault;
import org.netquorum.server.status.NetworkMonitor;
import org.netquorum.view.feed.Delta;
import org.netquorum.view.wire.ViewMessage;

/** Controller 1 owns switch 0, and controller 3, in another region, reads it. */
class SwitchStatesTest {
  private final SimulatedViews cluster = new SimulatedViews(1, 2, 2, 2);
  private final SimulatedNetwork network = cluster.network;
  private final SwitchObserver owner = cluster.getView(1).getObserver();
  private final SwitchStateTable states = cluster.getView(3).getSwitchStates();

  @BeforeEach
  void startCluster() {
    network.runMillis(1000);
  }

  @Test
  void accessPortStatesAndSpeedsReachOtherControllers() {
    assertEquals(PortState.ABSENT, states.getPortState(0, 10));
    for (PortState state : Arrays.asList(PortState.UP, PortState.DOWN, PortState.ABSENT)) {
      long changeCount = states.getChangeCount();
      owner.onPortChanged(0, new SwitchPort(10, state, 2500));
      network.runMillis(100);
      assertEquals(state, states.getPortState(0, 10));
      assertEquals(state == PortState.ABSENT ? 0 : 2500, states.getPortSpeedMbps(0, 10));
      assertTrue(states.getChangeCount() > changeCount);
    }
  }

  @Test
  void consecutivePortsKeepTheirOwnStatesAndSpeeds() {
    Map<Integer, SwitchPort> ports = new HashMap<>();
    for (int offset = -100; offset < 100; offset++) {
      int number = Integer.MAX_VALUE + offset;
      if (network.random.nextInt(8) > 0) {
        PortState state = network.random.nextInt(4) == 0 ? PortState.DOWN : PortState.UP;
        ports.put(number, new SwitchPort(number, state, network.random.nextInt(4) == 0 ? 10 : 100));
        owner.onPortChanged(0, ports.get(number));
      }
    }
    network.runMillis(100);
    for (int offset = -110; offset < 110; offset++) {
      int number = Integer.MAX_VALUE + offset;
      assertEquals(
          ports.getOrDefault(number, new SwitchPort(number, PortState.ABSENT, 0)),
          new SwitchPort(
              number, states.getPortState(0, number), states.getPortSpeedMbps(0, number)));
    }
  }

  @Test
  void portsOfUnreachableAndStaleSwitchesAreUnknown() {
    assertEquals(SwitchState.REACHABLE, states.getSwitchState(0));
    cluster.disconnectSwitch(0);
    cluster.silenceSwitch(1);
    network.getNode(2).kill();
    network.runMillis(1000);
    assertEquals(SwitchState.UNREACHABLE, states.getSwitchState(0));
    assertEquals(PortState.UNKNOWN, states.getPortState(0, 1));
    for (int switchIndex : new int[] {1, 2, 1000}) {
      assertEquals(SwitchState.STALE, states.getSwitchState(switchIndex));
      assertEquals(PortState.UNKNOWN, states.getPortState(switchIndex, 10));
    }
  }

  @Test
  void ownerWithoutAConnectionReportsNoDescription() {
    owner.onDescriptionRead(0, /* supportsNestedPrefixes= */ false);
    cluster.connectOwner(0, 1);
    network.runMillis(100);
    assertEquals(NestedPrefixSupport.UNSUPPORTED, states.getNestedPrefixSupport(0));
    cluster.getView(2).getObserver().onUnreachable(0, /* epoch= */ 100);
    network.runMillis(100);
    assertEquals(NestedPrefixSupport.UNKNOWN, states.getNestedPrefixSupport(0));
  }

  @Test
  void conditionsAreThoseOfTheCurrentOwner() {
    owner.onConditionRaised(0, REFUSED_RULE, "x".repeat(1000));
    SwitchObserver nextOwner = cluster.getView(2).getObserver();
    nextOwner.onConditionRaised(0, DUPLICATE_DPID, "has two connections");
    network.runMillis(100);
    assertEquals(Map.of(REFUSED_RULE, "x".repeat(197) + "..."), states.getConditions(0));
    cluster.assignOwner(0, 2);
    network.runMillis(100);
    assertEquals(Map.of(DUPLICATE_DPID, "has two connections"), states.getConditions(0));
    nextOwner.onConditionCleared(0, DUPLICATE_DPID);
    network.runMillis(100);
    assertFalse(states.hasCondition(0, DUPLICATE_DPID));
    assertEquals(3, states.getConditionChangeCount());
  }

  @Test
  void conditionsOutlastTheReleaseOfTheSwitch() {
    owner.onConditionRaised(0, DUPLICATE_DPID, "has two connections");
    network.runMillis(100);
    owner.onConditionCleared(0, DUPLICATE_DPID);
    owner.onReleased(0);
    network.runMillis(2000);
    assertEquals(Map.of(DUPLICATE_DPID, "has two connections"), states.getConditions(0));
  }

  @Test
  void monitorFollowsDetailsAndKeepsThemAcrossLinkEvents() {
    NetworkView view = cluster.getView(3);
    var monitor =
        new NetworkMonitor(
            view::getInventory, view.getLinkStates(), states, () -> true, network::getTrueNanos);
    assertEquals(0, monitor.getScan().getCount(NetworkFault.PORT_TOO_SLOW));
    owner.onPortChanged(0, new SwitchPort(1, PortState.UP, 10));
    owner.onConditionRaised(0, REFUSED_RULE, "has a full table");
    network.runMillis(100);
    assertEquals(1, monitor.getScan().getCount(NetworkFault.PORT_TOO_SLOW));

    long detailChangeCount = states.getDetailChangeCount();
    cluster.toggleLink(4);
    owner.onConditionRaised(0, DUPLICATE_DPID, "has two connections");
    network.runMillis(100);
    assertEquals(detailChangeCount, states.getDetailChangeCount());
    assertEquals(1, monitor.getScan().getCount(NetworkFault.LINK_DOWN));
    assertEquals(1, monitor.getScan().getCount(NetworkFault.PORT_TOO_SLOW));
    assertEquals(1, monitor.getScan().getCount(NetworkFault.SWITCH_CONDITION));

    owner.onPortChanged(0, createPort(1, true));
    network.runMillis(100);
    assertEquals(0, monitor.getScan().getCount(NetworkFault.PORT_TOO_SLOW));
  }

  @Test
  void linkEventsNeitherRepeatNorDisplaceTheDetails() {
    owner.onPortChanged(0, createPort(10, true));
    owner.onConditionRaised(0, REFUSED_RULE, "has a full table");
    network.runMillis(100);
    network.interceptor =
        (_, _, message) -> {
          for (ByteString delta : ViewMessage.parseFrom(message).getDeltasList()) {
            new Delta(delta).readReports(report -> assertNull(report.details));
          }
          return message;
        };
    for (int eventCount = 0; eventCount < 201; eventCount++) {
      cluster.toggleLink(0);
      network.runMillis(1);
    }
    network.runMillis(100);
    network.interceptor = (_, _, message) -> message;
    cluster.restartController(3);
    network.runMillis(1000);
    SwitchStateTable restarted = cluster.getView(3).getSwitchStates();
    assertEquals(PortState.DOWN, restarted.getPortState(0, 1));
    assertEquals(PortState.UP, restarted.getPortState(0, 2));
    assertEquals(PortState.UP, restarted.getPortState(0, 10));
    assertTrue(restarted.hasCondition(0, REFUSED_RULE));
  }
}
