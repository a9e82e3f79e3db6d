package org.netquorum.topologyfile;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.api.Node;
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
