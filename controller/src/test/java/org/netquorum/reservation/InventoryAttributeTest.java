package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.TextFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.api.Reason;
import org.netquorum.api.Topology;
import org.netquorum.inventory.Inventory;
import org.netquorum.inventory.SwitchAttributes;
import org.netquorum.model.ReservationTable;
import org.netquorum.reservation.inventory.InventoryUpdate;

class InventoryAttributeTest {
  private static final String LINK = "source: 'b' target: 'a' source_port: 1 target_port: 1";
  private static final String ALL_ATTRIBUTES =
      """
      nodes { id: 'a' max_rules: 100 max_meters: 10 flow_cache_lag_ms: 0
              supports_overlapping_prefixes: true
              access_ports { port: 10 capacity_mbps: 1 } access_ports { port: 11 capacity_mbps: 2 } }
      links { %s risk_groups: ['duct', 'bridge'] }
      """
          .formatted(LINK);

  private final ScriptedCluster cluster = new ScriptedCluster("a b 1000 10");

  @Test
  void omittedValuesAreKeptAlsoInASnapshot() throws IOException {
    assertEquals(7, load(ALL_ATTRIBUTES).encodeResponse().getChangedValueCount());
    load(
        "nodes { id: 'a' region: 'west' access_ports { port: 11 capacity_mbps: 3 } } links { "
            + LINK
            + " delay_us: 5 }");
    cluster.reloadSnapshots();
    assertEquals(
        new SwitchAttributes(100, 10, 0, true, Map.of(10, 1L, 11, 3L), Set.of()),
        getInventory().getSwitchAttributes(0));
    assertEquals(List.of("bridge", "duct"), getInventory().getLinkAttributes(0).riskGroups());
  }

  @Test
  void clearUnsetsValuesBeforeTheListedOnesApply() throws IOException {
    load(ALL_ATTRIBUTES);
    load("nodes { id: 'a' clear: ['max_rules', 'flow_cache_lag_ms', 'access_ports.10'] }");
    assertEquals(
        new SwitchAttributes(null, 10, null, true, Map.of(11, 2L), Set.of()),
        getInventory().getSwitchAttributes(0));
    load(
        "nodes { id: 'a' clear: ['max_meters', 'supports_overlapping_prefixes', 'access_ports'] access_ports { port: 12 capacity_mbps: 4 } }");
    assertEquals(
        new SwitchAttributes(null, null, null, false, Map.of(12, 4L), Set.of()),
        getInventory().getSwitchAttributes(0));
    load("links { " + LINK + " clear: 'risk_groups' }");
    assertEquals(List.of(), getInventory().getLinkAttributes(0).riskGroups());
  }

  /** WRONG-683. */
  @Test
  void secondSpellingOfARiskGroupIsRefused() throws IOException {
    load(ALL_ATTRIBUTES);
    String link =
        "links { source: 'a' target: 'b' source_port: 2 target_port: 2 capacity_mbps: 1 delay_us: 1 risk_groups: '%s' }";
    cluster.assertRefused(
        Reason.INVALID_ARGUMENT,
        cluster.loadTopology(TextFormat.parse(link.formatted("Duct"), Topology.class)));
    load(link.formatted("duct"));
    assertEquals(List.of("duct"), getInventory().getLinkAttributes(2).riskGroups());
  }

  @Test
  void changeOfAttributesKeepsTheGraphAndCallsNoListener() throws IOException {
    List<Inventory> notified = new ArrayList<>();
    cluster
        .getState()
        .addListener(
            new ReservationTable.Listener() {
              @Override
              public void onInventoryChanged(Inventory inventory) {
                notified.add(inventory);
              }
            });
    Inventory base = getInventory();
    load(ALL_ATTRIBUTES);
    assertTrue(getInventory().sharesGraph(base));
    assertTrue(getInventory().getRevision() > base.getRevision());
    cluster.reloadSnapshots();
    assertEquals(base.getGraphRevision(), getInventory().getGraphRevision());
    assertEquals(List.of(), notified);
  }

  @Test
  void switchReturnsWithoutItsAttributes() throws IOException {
    load(ALL_ATTRIBUTES);
    cluster.await(cluster.removeSwitch("a"));
    cluster.await(cluster.loadTopology(ScriptedCluster.createTopology("a b 1000 10")));
    assertEquals(SwitchAttributes.NONE, getInventory().getSwitchAttributes(0));
    assertEquals(List.of(), getInventory().getLinkAttributes(0).riskGroups());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          nodes { id: 'a' max_rules: -1 } | nodes[0].max_rules -1
          nodes { id: 'a' flow_cache_lag_ms: 3001 } | nodes[0].flow_cache_lag_ms 3001
          nodes { id: 'a' clear: 'region' } | nodes[0].clear "region"
          nodes { id: 'a' access_ports { port: 12 } } | access_ports[0].capacity_mbps is required
          nodes { id: 'a' access_ports { capacity_mbps: 1 } } | access_ports[0].port 0
          nodes { id: 'a' access_ports { port: 1 capacity_mbps: 1 } } | starts at one of the access_ports
          links { source: 'b' target: 'a' source_port: 2 target_port: 10 capacity_mbps: 1 delay_us: 1 } | clear "access_ports.10"
          links { source: 'a' target: 'b' source_port: 1 target_port: 1 risk_groups: '' } | risk_groups is required
          """)
  void invalidValueIsRefused(String text, String expectedMessage) throws IOException {
    load(ALL_ATTRIBUTES);
    String message =
        cluster
            .assertRefused(
                Reason.INVALID_ARGUMENT,
                cluster.loadTopology(TextFormat.parse(text, Topology.class)))
            .getMessage();
    assertTrue(message.contains(expectedMessage), message);
  }

  private InventoryUpdate load(String text) throws IOException {
    return cluster.await(cluster.loadTopology(TextFormat.parse(text, Topology.class)));
  }

  private Inventory getInventory() {
    return cluster.getState().getInventory();
  }
}
