package org.netquorum.view;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.model.PortState;
import org.netquorum.model.SwitchPort;

/** The feed of controller 1 alone exceeds the transport's bound on one message. */
class LargeFeedTest {
  private static final int SWITCH_COUNT = 200;
  private static final int PORT_COUNT = 9000;

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.02})
  void restartedControllerGetsAFeedOfAnySize(double initialLossProbability) {
    SimulatedViews cluster = new SimulatedViews(1, 1, 3, SWITCH_COUNT);
    SimulatedNetwork network = cluster.network;
    network.runMillis(1000);
    List<SwitchPort> ports = new ArrayList<>(SimulatedViews.UP_PORTS);
    for (int number = 3; number <= PORT_COUNT; number++) {
      ports.add(SimulatedViews.createPort(number, number % 2 == 0));
    }
    for (int index = 0; index < SWITCH_COUNT; index++) {
      cluster.getView(1).getObserver().onPortsRead(index, 1, ports, network.getNode(1).getNanos());
      network.runMillis(5);
    }

    cluster.restartController(2);
    network.lossProbability = initialLossProbability;
    network.runMillis(500);
    network.lossProbability = 0;
    network.runMillis(3000);

    NetworkView view = cluster.getView(2);
    assertEquals(cluster.switchCount, view.getFreshLinkCount());
    for (int index = 0; index < SWITCH_COUNT; index++) {
      assertEquals(PortState.UP, view.getSwitchStates().getPortState(index, PORT_COUNT));
      assertEquals(PortState.DOWN, view.getSwitchStates().getPortState(index, PORT_COUNT - 1));
    }
  }
}
