package org.netquorum.topologyfile;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.Node;
import org.netquorum.api.Topology;
import org.netquorum.config.InvalidFileException;

class TopologyFilesTest {
  @TempDir Path directory;

  /** Single quotes in {@code content} stand for double quotes. */
  private Path writeFile(String name, String content) throws IOException {
    return Files.writeString(directory.resolve(name), content.replace('\'', '"'));
  }

  private static List<String> describeLinks(TopologyFile file) {
    return file.topology().getLinksList().stream()
        .map(link ->
            "%s:%d %s:%d %d Mbit/s %d us"
                .formatted(
                    link.getSource(),
                    link.getSourcePort(),
                    link.getTarget(),
                    link.getTargetPort(),
                    link.getCapacityMbps(),
                    link.getDelayUs()))
        .toList();
  }

  @Test
  void defaultsAvoidExplicitValuesAndAreSummarized() throws IOException {
    TopologyFile file =
        TopologyFiles.read(
            writeFile(
                "t.json",
                """
                \uFEFF{'nodes': [{'id': 'a'}, {'id': 7, 'dpid': 1, 'region': 'east'},], // comment
                 'edges': [{'source': 'a', 'target': 7}, {'source': 'a', 'target': 'a'},
                   {'source': 'a', 'target': '7', 'source_port': 1, 'capacity_mbps': 1.005e2, 'delay_us': 0.1}]}
                """));

    assertEquals(
        List.of("a:2 7:1 10000 Mbit/s 1000 us", "a:1 7:2 100 Mbit/s 1 us"), describeLinks(file));
    assertEquals(2, file.topology().getNodes(0).getDpid());
    assertEquals(
        List.of(
            "switches: 2, links: 2, regions: 2",
            "link ends without port, given the switch's lowest unused one: 3",
            "links with capacity rounded down to whole Mbit/s: 1",
            "links with delay rounded up to whole us: 1",
            "links without capacity, set to 10000 Mbit/s: 1",
            "links without delay or coordinates, set to 1000 us: 1",
            "self-loops, omitted because no path can use them: 1",
            "switches without dpid, given the lowest unused one: 1",
            "switches without region, assigned to \"default\": 1"),
        file.summary());
  }

  @Test
  void directedEdgesArePairedWithTheirReverse() throws IOException {
    TopologyFile file =
        TopologyFiles.read(
            writeFile(
                "t.gml",
                """
                # comment
                graph [ directed 1
                  node [ id 0 label 'A &amp; B' graphics [ id 9 ] ] node [ id 1 label 'A &amp; B' ]
                  edge [ source 0 target 1 capacity_mbps 40 delay_us 5 ]
                  edge [ source 0 target 1 capacity_mbps 70 delay_us 5 ]
                  edge [ source 1 target 0 capacity_mbps 30 delay_us 6 ] ]
                """));

    assertEquals(List.of("0:1 1:1 30 Mbit/s 6 us", "0:2 1:2 70 Mbit/s 5 us"), describeLinks(file));
    assertEquals(Map.of("0", "A & B", "1", "A & B"), file.labels());
  }

  @Test
  void graphmlKeyDefaultsApplyAndIdenticalCoordinatesGiveZeroDelay() throws IOException {
    TopologyFile file =
        TopologyFiles.read(
            writeFile(
                "t.GraphML",
                """
                <graphml><key id='c' for='edge' attr.name='capacity_mbps'><default>25</default></key>
                <key id='x' for='node' attr.name='Longitude'><default>5</default></key>
                <key id='y' for='node' attr.name='Latitude'><default>50</default></key>
                <graph><edge source='a' target='b'/><node id='a'/><node id='b'/>
                <edge source='a' target='b'><data key='c'> 50 </data></edge></graph></graphml>
                """));

    assertEquals(List.of("a:1 b:1 25 Mbit/s 0 us", "a:2 b:2 50 Mbit/s 0 us"), describeLinks(file));
  }

  @Test
  void regionsAreAssignedFromWestToEast() throws IOException {
    Path path =
        writeFile(
            "t.json",
            "{'nodes': [{'id': 0, 'pos': [9, 0]}, {'id': 1, 'pos': [-9, 0]}], 'links': []}");

    TopologyFile file =
        TopologyFiles.read(path, ImportDefaults.STANDARD.withRegions(List.of("west", "east")));

    assertEquals(
        List.of("east", "west"),
        file.topology().getNodesList().stream().map(Node::getRegion).toList());
  }

  @ParameterizedTest
  @CsvSource({
    "16, 16",
    "0x10, 16",
    "0000000000000010, 16",
    "00:00:00:00:00:00:00:10, 16",
    "of:0000000000000010, 16",
    "18446744073709551615, -1"
  })
  void dpidIsReadInTheFormsThatSwitchesPrint(String text, long expected) throws IOException {
    Path path = writeFile("t.json", "{'nodes': [{'id': 0, 'dpid': '" + text + "'}], 'links': []}");

    assertEquals(expected, TopologyFiles.read(path).topology().getNodes(0).getDpid());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          t.json | {'nodes': [{'id': 1}, {'id': 1}], 'links': []} | :1:23: id "1" is already used by the node at line 1
          t.json | {'nodes': [{'id': 1, 'dpid': -1}], 'links': []} | :1:12: dpid "-1" must be a positive
          t.json | {'nodes': [{'id': 1}], 'links': [{'source': 1, 'target': 2}]} | :1:34: target "2" is not the id of a node
          t.json | {'nodes': [{'id': 1}]} | :1:22: the key "links" (or "edges") is required
          t.json | {'nodes': [{'id': 1} | :1:21: Unexpected end-of-input
          t.json | {'nodes': [], 'links': []} | : contains no nodes
          t.gml | graph [ node [ id 1 ] | :1:22: unexpected end of file
          t.gml | graph [ node [ id 1 label 'a ] ] | :1:27: the string has no closing quote
          t.gml | graph [ node [ id 1 ] node [ id 2 ] edge [ source 1 target 2 delay_us 1e999999999 ] ] | :1:37: delay_us "1e999999999" must be a number
          t.gml | graph [ node [ id 1 ] node [ id 2 ] edge [ source 1 target 2 capacity_mbps '10G' ] ] | :1:37: capacity_mbps "10G" must be a number
          t.gml | graph [ node [ id 1 ] node [ id 2 ] edge [ source 1 target 2 source_port 3 ] edge [ source 2 target 1 target_port 3 ] ] | :1:78: target_port "3" of switch "1" is already used
          t.xml | <graphml><graph><node/></graph></graphml> | :1:24: id is required
          t.xml | <graphml><graph><node id='a'></graph></graphml> | :1:32: The element type "node" must be terminated
          t.xml | <!DOCTYPE g [<!ENTITY e 'x'>]><graphml><graph>&e;</graph></graphml> | :1:51: The entity "e" was referenced, but not declared
          t.txt | text | : the extension must be
          """)
  void errorNamesFilePositionAndCause(String name, String content, String expected)
      throws IOException {
    Path path = writeFile(name, content);

    String message =
        assertThrows(InvalidFileException.class, () -> TopologyFiles.read(path)).getMessage();

    assertTrue(message.startsWith(path + expected), message);
  }

  private Path writeEdges(String graphKeys, String edges) throws IOException {
    return writeFile(
        "t.json",
        "{"
            + graphKeys
            + "'nodes': [{'id': 'a'}, {'id': 'b'}], 'links': ["
            + edges
                .replace("A_B", "'source': 'a', 'target': 'b'")
                .replace("B_A", "'source': 'b', 'target': 'a'")
            + "]}");
  }

  private static void assertRefused(Path path, String expected) {
    String message =
        assertThrows(InvalidFileException.class, () -> TopologyFiles.read(path)).getMessage();
    assertTrue(message.contains(expected), message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'LinkSpeed': '34', 'LinkSpeedUnits': 'M' | 34 | 1000
          'capacityMbps': 50, 'delay_ms': 20 | 50 | 20000
          'Bandwidth (Gbit/s)': 2.5, 'latency_ns': 1500 | 2500 | 2
          'bw': '100 Mbps', 'delay': '5ms' | 100 | 5000
          'capacity_mbps': 9000, 'speed': 10, 'delay_us': 7, 'rtt': 1 | 9000 | 7
          'speed_gbps': 10, 'bandwidth_mbps': 40, 'length_km': 10 | 40 | 50
          'label': 'uplink, 100 Mbps' | 100 | 1000
          'label': 'E1' | 10000 | 1000
          'LinkLabel': '2-34 Mbit/s' | 2 | 1000
          'LinkLabel': 'E1' | 2 | 1000
          'LinkLabel': 'leased', 'LinkType': 'DS-3' | 44 | 1000
          'throughput_mbps': 34 | 34 | 1000
          'capacity_mbps': 1000, 'capacityMbps': 10 | 10 | 1000
          'LinkLabel': 'OC12/STM4' | 622 | 1000
          'LinkLabel': 'Lit Fibre', 'weight': 3, 'transport': 'fiber', 'bw': null | 10000 | 1000
          """)
  void statedValueIsRead(String attributes, long capacityMbps, long delayMicros)
      throws IOException {
    assertEquals(
        List.of("a:1 b:1 %d Mbit/s %d us".formatted(capacityMbps, delayMicros)),
        describeLinks(TopologyFiles.read(writeEdges("", "{A_B, " + attributes + "}"))));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'bw': 10 | bw "10" has no known unit; state it as capacity_mbps
          'capacity': '10 MB/s' | capacity "10 MB/s" has no known unit
          'LinkSpeed': '34' | LinkSpeed "34" has no known unit
          'delay': 20 | delay "20" has no known unit; state it as delay_us
          'LinkLabel': '2,5 Gbit/s' | LinkLabel "2,5 Gbit/s" is not read
          'length_mi': 2000 | length_mi "2000" is not read
          'dist': 63, 'dist_unit': 'miles' | dist_unit "miles" is not read
          'sport': 3, 'dport': 4 | sport "3" is not read
          'port_a': 3, 'port_b': 4 | port_a "3" is not read
          'lat': 20 | lat "20" is not read
          'capcity_mbps': 5 | capcity_mbps "5" is not read
          'data': {'maxBandwidth': 5} | data.maxBandwidth "5" is not read
          'dist': 5, 'rtt_ms': 4 | rtt_ms "4" is not read
          'ports': {'a': 4, 'b': 5} | ports.a "4" is not read
          'source_port': 1, 'src_port': 2 | src_port "2" contradicts
          """)
  void statedValueThatCannotBeReadIsRefused(String attributes, String expected) throws IOException {
    assertRefused(writeEdges("", "{A_B, " + attributes + "}"), expected);
  }

  @Test
  void parallelDirectedEdgesArePairedByTheirValues() throws IOException {
    Path path =
        writeEdges(
            "'directed': true,",
            "{A_B, 'capacity_mbps': 100}, {A_B, 'capacity_mbps': 1000}, {B_A, 'capacity_mbps': 1000}, {B_A, 'capacity_mbps': 100, 'delay_us': 3}");

    assertEquals(
        List.of("a:1 b:1 100 Mbit/s 3 us", "a:2 b:2 1000 Mbit/s 1000 us"),
        describeLinks(TopologyFiles.read(path)));
  }

  @Test
  void graphThatIsNoMultigraphHasOneLinkPerSwitchPair() throws IOException {
    Path path =
        writeEdges(
            "'multigraph': false,", "{A_B, 'capacity_mbps': 100}, {B_A, 'capacity_mbps': 90}");

    assertEquals(List.of("a:1 b:1 90 Mbit/s 1000 us"), describeLinks(TopologyFiles.read(path)));
  }

  /** NetworkX writes these files for add_edge("b", "a", source_port=5, target_port=7). */
  @Test
  void portsOfAnEdgeThatNetworkxMayHaveReversedNeedTheirSwitch() throws IOException {
    assertRefused(
        writeFile(
            "t.graphml",
            """
            <graphml><key id='d1' for='edge' attr.name='target_port' attr.type='long'/>
            <key id='d0' for='edge' attr.name='source_port' attr.type='long'/>
            <graph edgedefault='undirected'><node id='a'/><node id='b'/>
            <edge source='a' target='b'><data key='d0'>5</data><data key='d1'>7</data></edge></graph></graphml>
            """),
        "NetworkX reorders");
    assertRefused(
        writeFile(
            "t.gml",
            "graph [\n  node [\n    id 0\n    label 'a' ] node [ id 1 label 'b' ] edge [ source 0 target 1 source_port 5 target_port 7 ] ]"),
        "NetworkX reorders");
    Path path = writeEdges("", "{'source_port': 5, 'target_port': 7, A_B}");
    assertRefused(path, "source_port \"5\" may belong to \"a\" or \"b\"");
    assertEquals(
        List.of("a:5 b:7 1 Mbit/s 1 us"),
        describeLinks(TopologyFiles.read(path, new ImportDefaults(1, 1, List.of("r"), true))));

    path = writeEdges("", "{'source_switch': 'b', 'source_port': 5, 'target_port': 7, A_B}");
    assertEquals(List.of("b:5 a:7 10000 Mbit/s 1000 us"), describeLinks(TopologyFiles.read(path)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{A_B, 'source_port': 3}, {B_A, 'source_port': 4}",
        "{A_B, 'source_port': 3, 'target_port': 4}, {B_A}",
        "{A_B}, {B_A, 'source_port': 4, 'target_port': 3}",
        "{A_B, 'node1': 'a', 'port1': 3, 'port2': 4}, {B_A, 'node1': 'a', 'port1': 3, 'port2': 4}"
      })
  void directedEdgesWithCompatiblePortsAreOneLink(String edges) throws IOException {
    assertEquals(
        List.of("a:3 b:4 10000 Mbit/s 1000 us"),
        describeLinks(TopologyFiles.read(writeEdges("'directed': true,", edges))));
  }

  @Test
  void directedEdgesWithCopiedPortsAreRefused() throws IOException {
    Path path =
        writeEdges(
            "'directed': true,",
            "{A_B, 'source_port': 3, 'target_port': 4}, {B_A, 'source_port': 3, 'target_port': 4}");

    assertRefused(path, "the reverse edge has the same source_port and target_port");
    assertEquals(
        List.of("a:3 b:4 1 Mbit/s 1 us", "b:3 a:4 1 Mbit/s 1 us"),
        describeLinks(TopologyFiles.read(path, new ImportDefaults(1, 1, List.of("r"), true))));
  }

  @Test
  void networkxFilesWithSortedOrNamedKeysAreRecognized() throws IOException {
    assertRefused(
        writeFile(
            "t.json",
            """
            {'directed': false, 'edges': [{'source': 'a', 'source_port': 5, 'target': 'b', 'target_port': 7}],
             'graph': {}, 'multigraph': false, 'nodes': [{'id': 'a'}, {'id': 'b'}]}
            """),
        "NetworkX reorders");
    assertRefused(
        Files.writeString(
            directory.resolve("t.graphml"),
            """
            <?xml version='1.0' encoding='utf-8'?>
            <graphml><key id="target_port" for="edge" attr.name="target_port" attr.type="long"/>
            <graph edgedefault="undirected"><node id="a"/><node id="b"/>
            <edge source="a" target="b"><data key="target_port">5</data></edge></graph></graphml>
            """),
        "target_port \"5\" may belong to");
  }

  @Test
  void networkxGmlHasNamesAsLabelsAndPositionsAsRepeatedKeys() throws IOException {
    Path path =
        writeFile(
            "t.gml",
            """
            graph [ edge_default [ capacity_mbps 100 ]
              node [ id 0 label 'a' pos -105.0 pos 39.7 ] node [ id 1 label 'b' pos -74.0 pos 40.7 ]
              edge [ source 0 target 1 source_switch 'b' source_port 5 target_port 7 ] ]
            """);

    assertEquals(List.of("1:5 0:7 100 Mbit/s 13108 us"), describeLinks(TopologyFiles.read(path)));
  }

  @Test
  void edgeDefaultsOfTheGraphApply() throws IOException {
    Path path =
        writeEdges(
            "'graph': {'name': 'n', 'edge_default': {'capacity_mbps': 100}},",
            "{A_B}, {A_B, 'capacity_mbps': 500}");

    assertEquals(
        List.of("a:1 b:1 100 Mbit/s 1000 us", "a:2 b:2 500 Mbit/s 1000 us"),
        describeLinks(TopologyFiles.read(path)));
  }

  @Test
  void dpidStringThatMayBeDecimalOrHexadecimalIsRefused() throws IOException {
    String template = "{'nodes': [{'id': 0, 'dpid': DPID}], 'links': []}";
    assertRefused(
        writeFile("t.json", template.replace("DPID", "'1000000000000009'")),
        "decimal or hexadecimal");
    assertRefused(
        writeFile("t.json", template.replace("DPID", "'000000000010'")), "decimal or hexadecimal");
    assertEquals(
        1000000000000009L,
        TopologyFiles.read(writeFile("t.json", template.replace("DPID", "1000000000000009")))
            .topology()
            .getNodes(0)
            .getDpid());
  }

  @ParameterizedTest
  @CsvSource({"-1.0, 0.3", "20, 400"})
  void layoutPositionsGiveNoDelay(String x, String y) throws IOException {
    Path path =
        writeFile(
            "t.json",
            "{'nodes': [{'id': 0, 'pos': [1, 0]}, {'id': 1, 'pos': [0, 1]}, {'id': 2, 'pos': [%s, %s]}], 'links': [{'source': 0, 'target': 1}]}"
                .formatted(x, y));

    assertEquals(List.of("0:1 1:1 10000 Mbit/s 1000 us"), describeLinks(TopologyFiles.read(path)));
  }

  @Test
  void regionHasOneSpelling() throws IOException {
    Path path =
        writeFile(
            "t.gml",
            "graph [ node [ id 0 region 'S&uuml;d' ] node [ id 1 region 'S&#252;d' ] node [ id 2 region 'S&#xFC;d' ] ]");
    assertEquals(
        List.of("Süd", "Süd", "Süd"),
        TopologyFiles.read(path).topology().getNodesList().stream().map(Node::getRegion).toList());

    assertRefused(
        writeFile("t.gml", "graph [ node [ id 0 region 'Denver' ] node [ id 1 region 'denver' ] ]"),
        "region \"Denver\" is another spelling of the region \"denver\"");
    assertRefused(
        Files.writeString(
            path, "graph [ node [ id 0 region \"Süd\" ] ]", StandardCharsets.ISO_8859_1),
        "byte 29 is not UTF-8");
  }

  @Test
  void edgeWithoutPortsMustIdentifyOneStoredLink() throws IOException {
    Path path = writeEdges("", "{A_B, 'delay_us': 1}, {B_A, 'delay_us': 2}");
    Topology stored = TopologyFiles.read(path).topology();
    assertEquals(
        List.of("a:1 b:1 0 Mbit/s 1 us", "b:2 a:2 0 Mbit/s 2 us"),
        describeLinks(TopologyFiles.read(path, ImportDefaults.STANDARD, stored)));

    writeEdges("", "{A_B, 'delay_us': 3}");
    String message =
        assertThrows(
                InvalidFileException.class,
                () -> TopologyFiles.read(path, ImportDefaults.STANDARD, stored))
            .getMessage();
    assertTrue(message.contains("the inventory has 2 links between"), message);
  }

  @Test
  void fileOverTheSizeLimitIsRefused() throws IOException {
    Path path = directory.resolve("large.json");
    try (RandomAccessFile sparse = new RandomAccessFile(path.toFile(), "rw")) {
      sparse.setLength((TopologyFiles.MAX_MEBIBYTES << 20) + 1L);
    }

    assertEquals(
        path + ": exceeds the size limit of 256 MiB",
        assertThrows(InvalidFileException.class, () -> TopologyFiles.read(path)).getMessage());
  }
}
