package org.netquorum.topologyfile;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.TextFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.api.AccessPort;
import org.netquorum.api.Node;
import org.netquorum.api.Topology;
import org.netquorum.config.InvalidFileException;

class InventoryAttributesTest {
  /** The link takes the lowest port of "a" that is no access port. */
  private static final String EXPECTED =
      """
      nodes { id: 'a' dpid: 1 region: 'default' max_rules: 100 max_meters: 0 flow_cache_lag_ms: 0
              supports_overlapping_prefixes: true
              access_ports { port: 1 capacity_mbps: 10 } access_ports { port: 2 capacity_mbps: 20 } }
      nodes { id: 'b' dpid: 2 region: 'default' clear: 'max_rules' }
      links { source: 'a' target: 'b' source_port: 3 target_port: 1 capacity_mbps: 10000
              delay_us: 1000 risk_groups: ['duct 7', '12'] }
      """;

  @TempDir Path directory;

  @Test
  void jsonHasTheAttributesAndIsWrittenWithThem() throws IOException {
    TopologyFile file =
        readFile(
            "t.json",
            """
            {'nodes': [{'id': 'a', 'maxRules': 100, 'max_meters': 0, 'flow_cache_lag_ms': 0,
                        'supports_overlapping_prefixes': true,
                        'access_ports': [{'port': 1, 'capacity_mbps': 10}, {'capacity_mbps': 20, 'port': 2}]},
                       {'id': 'b', 'clear': ['max_rules']}],
             'links': [{'source': 'a', 'target': 'b', 'risk_groups': ['duct 7', 12]}]}
            """);
    assertExpected(file);
    TopologyFiles.write(file, directory.resolve("copy.json"));
    assertExpected(TopologyFiles.read(directory.resolve("copy.json")));
  }

  @Test
  void everyValueThatTheApiAcceptsIsReadAsItWasWritten() throws IOException {
    Topology expected =
        TextFormat.parse(
            """
            nodes { id: 'a' dpid: 0 region: 'NaN' }
            nodes { id: ' a ' dpid: 18446744073709551615 region: ' east' }
            nodes { id: ' ' dpid: 3 region: 'NaN' }
            links { source: 'a' target: ' a ' source_port: 2147483648 target_port: 4294967040
                    capacity_mbps: 10 delay_us: 5 risk_groups: ['nan', ' duct', ' ', 'a,b'] }
            """,
            Topology.class);
    Path file = directory.resolve("export.json");
    TopologyFiles.write(new TopologyFile(expected, Map.of(), Map.of(), List.of()), file);
    assertEquals(expected, TopologyFiles.read(file).topology());
  }

  @Test
  void gmlHasListsAsRepeatedKeys() throws IOException {
    assertExpected(
        readFile(
            "t.gml",
            """
            graph [
              node [ id 'a' max_rules 100 max_meters 0 flow_cache_lag_ms 0 supports_overlapping_prefixes 1
                     access_ports [ port 1 capacity_mbps 10 ] access_ports [ port 2 capacity_mbps 20 ] ]
              node [ id 'b' clear '_networkx_list_start' clear 'max_rules' ]
              edge [ source 'a' target 'b' risk_groups 'duct 7' risk_groups 12 ] ]
            """));
  }

  @Test
  void graphmlHasListsAsText() throws IOException {
    assertExpected(
        readFile(
            "t.graphml",
            """
            <graphml><graph>
              <node id='a'><data key='max_rules'>100</data><data key='max_meters'>0</data>
                <data key='flow_cache_lag_ms'>0</data><data key='supports_overlapping_prefixes'>True</data>
                <data key='access_ports'>1:10, 2:20</data></node>
              <node id='b'><data key='clear'>max_rules</data></node>
              <edge source='a' target='b'><data key='risk_groups'>duct 7, 12</data></edge>
            </graph></graphml>
            """));
  }

  @Test
  void bothDirectionsOfALinkAddTheirRiskGroups() throws IOException {
    TopologyFile file =
        readFile(
            "t.json",
            """
            {'directed': true, 'nodes': [{'id': 'a'}, {'id': 'b'}],
             'links': [{'source': 'a', 'target': 'b', 'risk_groups': ['x, y']},
                       {'source': 'b', 'target': 'a', 'risk_groups': ['z', 'x, y']}]}
            """);
    assertEquals(List.of("x, y", "z"), file.topology().getLinks(0).getRiskGroupsList());
  }

  @Test
  void statedListReplacesTheWholeDefault() throws IOException {
    Topology topology =
        readFile(
                "t.json",
                """
                {'graph': {'node_default': {'access_ports': [{'port': 5, 'capacity_mbps': 1}, {'port': 6, 'capacity_mbps': 2}]},
                           'edge_default': {'risk_groups': ['x', 'y']}},
                 'nodes': [{'id': 'a', 'accessPorts': '7:3'}, {'id': 'b'}],
                 'links': [{'source': 'a', 'target': 'b', 'risk_groups': ['z']}]}
                """)
            .topology();
    assertEquals(List.of(7), getAccessPorts(topology.getNodes(0)));
    assertEquals(List.of(5, 6), getAccessPorts(topology.getNodes(1)));
    assertEquals(List.of("z"), topology.getLinks(0).getRiskGroupsList());
  }

  @Test
  void gmlDefaultKeepsAllElementsOfAList() throws IOException {
    Topology topology =
        readFile(
                "t.gml",
                """
                graph [
                  node_default [ access_ports [ port 5 capacity_mbps 1 ] access_ports [ port 6 capacity_mbps 2 ] ]
                  edge_default [ risk_groups 'x' risk_groups 'y' ]
                  node [ id 0 ] node [ id 1 ] edge [ source 0 target 1 ] ]
                """)
            .topology();
    assertEquals(List.of(5, 6), getAccessPorts(topology.getNodes(0)));
    assertEquals(List.of("x", "y"), topology.getLinks(0).getRiskGroupsList());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          access_ports [ port 5 ] access_ports [ port 6 capacity_mbps 2 ] | `` | needs port and capacity_mbps
          access_ports [ capacity_mbps 1 ] access_ports [ capacity_mbps 2 port 6 ] | `` | needs port and capacity_mbps
          `` | risk_groups '[x, y]' | is a list in brackets
          `` | risk_groups 'x;y' | has a semicolon
          `` | risk_group 'x' | state it as risk_groups
          """)
  void invalidGmlValueIsRefused(
      String nodeAttributes, String edgeAttributes, String expectedMessage) {
    String content =
        "graph [ node [ id 0 %s ] node [ id 1 ] edge [ source 0 target 1 %s ] ]"
            .formatted(nodeAttributes, edgeAttributes);
    String message =
        assertThrows(InvalidFileException.class, () -> readFile("t.gml", content)).getMessage();
    assertTrue(message.contains(expectedMessage), message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'max_rules': -1 | max_rules "-1"
          'max_meters': 1.5 | must be an integer
          'access_ports': [{'port': 1}, {'capacity_mbps': 2}] | needs port and capacity_mbps
          'access_ports': [{'port': 1, 'speed': 2}] | is not read
          'access_ports': [10] | is not read
          'access_ports': '10' | PORT:CAPACITY_MBPS
          'clear': [{'name': 'max_rules'}] | must be a list of strings
          'clear': '[max_rules, max_meters]' | is a list in brackets
          'access_port': [{'port': 1, 'capacity_mbps': 2}] | state it as access_ports
          'maxRule': 100 | state it as max_rules
          'flow_cache_lag_s': 2 | state it as flow_cache_lag_ms
          """)
  void invalidValueIsRefused(String attribute, String expectedMessage) {
    String content = "{'nodes': [{'id': 'a', %s}], 'links': []}".formatted(attribute);
    String message =
        assertThrows(InvalidFileException.class, () -> readFile("t.json", content)).getMessage();
    assertTrue(message.contains(expectedMessage), message);
  }

  private static List<Integer> getAccessPorts(Node node) {
    return node.getAccessPortsList().stream().map(AccessPort::getPort).toList();
  }

  private static void assertExpected(TopologyFile file) throws IOException {
    assertEquals(TextFormat.parse(EXPECTED, Topology.class), file.topology());
  }

  /** Single quotes in {@code content} stand for double quotes. */
  private TopologyFile readFile(String name, String content) throws IOException {
    return TopologyFiles.read(
        Files.writeString(directory.resolve(name), content.replace('\'', '"')));
  }
}
