package org.netquorum.topologyfile;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.api.Link;
import org.netquorum.api.Topology;
import org.netquorum.config.InvalidFileException;

/** Files that omit, default, nest or renumber something change only what they state. */
class PartialFileTest {
  private static final String NODES = "'nodes': [{'id': 'a'}, {'id': 'b'}, {'id': 'c'}]";

  @TempDir Path directory;
  private Topology stored = Topology.getDefaultInstance();

  private Topology readFile(String name, String content) throws IOException {
    Path file = Files.writeString(directory.resolve(name), content.replace('\'', '"'));
    return TopologyFiles.read(file, ImportDefaults.STANDARD, stored).topology();
  }

  private void assertRefused(String expected, String name, String content) {
    String message =
        assertThrows(InvalidFileException.class, () -> readFile(name, content)).getMessage();
    assertTrue(message.contains(expected), message);
  }

  private static String formatLinks(String... fields) {
    String start = "{'source': 'a', 'target': 'b', ";
    return "{" + NODES + ", 'links': [" + start + String.join("}, " + start, fields) + "}]}";
  }

  /** WRONG-752. */
  @Test
  void defaultDoesNotReplaceAValueUnderAnotherKey() throws IOException {
    String graphml =
        """
        <graphml>
        <key id='c' for='edge' attr.name='capacity_mbps'><default>10000</default></key>
        <key id='d' for='edge' attr.name='delay_us'><default>100</default></key>
        <graph><node id='a'/><node id='b'/>
        <edge source='a' target='b'><data key='bandwidth'>100 Mbps</data><data key='length_km'>40</data></edge>
        <edge source='a' target='b'/></graph></graphml>
        """;
    String json =
        "{'graph': {'edge_default': {'capacity_mbps': 10000, 'delay_us': 100}}, "
            + formatLinks("'bandwidth': '100 Mbps', 'latency': '200us'", "'x': 1").substring(1);
    for (Topology topology : List.of(readFile("t.graphml", graphml), readFile("t.json", json))) {
      assertEquals(
          List.of("100 200", "10000 100"),
          topology.getLinksList().stream()
              .map(link -> link.getCapacityMbps() + " " + link.getDelayUs())
              .toList());
    }
  }

  @Test
  void graphmlDefaultOfOneListElementAppliesBesideAnother() throws IOException {
    String graphml =
        """
        <graphml><key id='g' for='edge' attr.name='risk_groups.0'><default>site</default></key>
        <graph><node id='a'/><node id='b'/>
        <edge source='a' target='b'><data key='risk_groups.1'>duct</data></edge></graph></graphml>
        """;
    assertEquals(
        List.of("duct", "site"), readFile("t.graphml", graphml).getLinks(0).getRiskGroupsList());
  }

  /** WRONG-753. */
  @Test
  void parallelLinksInAnotherOrderNeedPortsForAChange() throws IOException {
    stored = readFile("t.json", formatLinks("'capacity_mbps': 100", "'capacity_mbps': 900"));
    assertRefused(
        "state source_port",
        "t.json",
        formatLinks("'capacity_mbps': 2000", "'capacity_mbps': 100"));
    Link changed =
        readFile("t.json", formatLinks("'capacity_mbps': 100", "'capacity_mbps': 2000"))
            .getLinks(1);
    assertEquals(stored.getLinks(1).getSourcePort(), changed.getSourcePort());
  }

  private static String formatChain(String... names) {
    StringBuilder text = new StringBuilder("graph [\n");
    for (int index = 0; index < names.length; index++) {
      text.append("  node [\n    id %d\n    label '%s'\n  ]\n".formatted(index, names[index]));
    }
    for (int index = 1; index < names.length; index++) {
      text.append("  edge [ source %d target %d ]\n".formatted(index - 1, index));
    }
    return text + "]\n";
  }

  /** WRONG-754. */
  @Test
  void numbersOfAPartialFileSelectNoStoredSwitch() throws IOException {
    stored = readFile("t.gml", formatChain("seattle", "denver", "chicago"));
    assertRefused("numbers the nodes", "t.gml", formatChain("denver", "chicago"));
    assertEquals(
        3,
        readFile("t.gml", formatChain("seattle", "denver", "chicago", "boston")).getLinksCount());
  }

  /** WRONG-683 and WRONG-756. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'properties': {'access_ports': [{'port': 1, 'capacity_mbps': 5}]} | 'x': 1
          'properties': {'max_rules': 5} | 'x': 1
          'properties': {'flow_cache_lag_ms': 5} | 'x': 1
          'risk_groups': ['duct'] | 'x': 1
          'x': 1 | 'properties': {'risk_groups': ['duct']}
          'x': 1 | 'srlgs': ['duct']
          'x': 1 | 'SRLG': 7
          'x': 1 | 'shared_risk_groups': ['duct']
          """)
  void limitOrRiskGroupUnderAnotherKeyIsRefused(String nodeField, String linkField) {
    assertRefused(
        "is not read",
        "t.json",
        formatLinks(linkField).replace("'id': 'a'", "'id': 'a', " + nodeField));
  }

  /** WRONG-683. */
  @Test
  void emptyListClearsTheRiskGroupsOfAStoredLink() throws IOException {
    String emptyList = formatLinks("'risk_groups': []");
    assertEquals(List.of(), readFile("t.json", emptyList).getLinks(0).getClearList());
    stored = readFile("t.json", formatLinks("'risk_groups': ['duct']"));
    assertEquals(List.of("risk_groups"), readFile("t.json", emptyList).getLinks(0).getClearList());
    assertEquals(List.of(), readFile("t.json", formatLinks("'x': 1")).getLinks(0).getClearList());
  }

  /** WRONG-757. */
  @Test
  void appendedEdgeDoesNotHideThatNetworkxMayHaveSwappedPorts() {
    assertRefused(
        "NetworkX reorders",
        "t.json",
        """
        {%s, 'edges': [{'source_port': 1, 'target_port': 1, 'source': 'a', 'target': 'b'},
                       {'source_port': 7, 'target_port': 9, 'source': 'b', 'target': 'c'},
                       {'source_port': 2, 'target_port': 2, 'source': 'a', 'target': 'c'}]}
        """
            .formatted(NODES));
  }
}
