package org.netquorum.topologyfile;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.Link;
import org.netquorum.api.Node;
import org.netquorum.api.Topology;
import org.netquorum.config.InvalidFileException;

/** No default or guess replaces a stated or stored value, or overstates a capacity. */
class StatedValuesTest {
  private static final String JSON = "{'nodes': [{'id': 'a'}, {'id': 'b'}], 'links': [%s]}";

  @TempDir Path directory;
  private Topology stored = Topology.getDefaultInstance();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          name | Circuit 4711 - 100 Mbps | 100
          label | patch 3 m | 10000
          label | 100 MBit/s | 100
          label | 1G | 1000
          Edge Label | 100 Mbps | 100
          datarate | 100Mbps | 100
          LinkLabel | 9600 bit/s | 0
          LinkLabel | GigE/FE/ATM | 100
          LinkLabel | 8*GbE | 1000
          LinkLabel | 40 GigE | 40000
          LinkLabel | 155Mbs/1Gbps | 155
          LinkLabel | STM-1 155 Mbps | 155
          LinkLabel | 1 GB/s - redundantno | 1000
          LinkLabel | 2–34 Mbit/s | 2
          LinkLabel | 2 to 34 Mbit/s | 2
          LinkLabel | 10/100/1000 Mbps | 10
          label | 50/500 Mbps | 50
          LinkLabel | 2 x 10 Gbps | 10000
          LinkLabel | 10 Gbps x 2 | 10000
          label | 100/20 Mbps | 20
          LinkLabel | 2 OC-48 | 2488
          LinkLabel | OC-3/12 | 155
          LinkLabel | DS-3 (2) | 44
          label | Gi0/1, 100 Mbps | 100
          label | xe-0/0/1.5, 100 Mbps | 100
          """)
  void rateIsRead(String key, String value, long expectedMbps) throws IOException {
    assertEquals(
        expectedMbps,
        readLinks("{A_B, '%s': '%s'}".formatted(key, value)).getFirst().getCapacityMbps());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'label': 'Link 12 - 1G'",
        "'label': 'Link 12 - 100 Mbps'",
        "'label': 'xe-0/0/0 - 10G'",
        "'label': '5G backhaul'",
        "'label': '10 000 Mbps'",
        "'label': '1,000 Mbps'",
        "'LinkLabel': '2,5 Gbit/s or 10 Gbit/s'",
        "'length_kilometers': 5000",
        "'fiber_length': 5000",
        "'port_source': 5",
        "'label': '1 Gig'",
        "'LinkLabel': '2 up to 34 Mbit/s'",
        "'LinkLabel': '10, 100 Mbps'",
        "'LinkLabel': '100 down / 20 up Mbps'",
        "'label': '100 Mbps down / 20 up'",
        "'label': '100 Mbps / 20'",
        "'label': 'up:20 down:100 Mbps'",
        "'label': 'up-20 down-100 Mbps'",
        "'label': 'CIR 20, port 1 Gbps'",
        "'LinkLabel': '20-1G'",
        "'LinkLabel': '100/1G'",
        "'LinkLabel': 'GigE, CIR 20'",
        "'LinkLabel': 'STM-1, 34 usable'",
        "'LinkLabel': 'OC-3/20'",
        "'LinkLabel': 'OC-3/0/1'",
        "'source_port_id': 5"
      })
  void unreadableValueIsRefused(String field) {
    assertRefused("is not read", () -> readLinks("{A_B, " + field + "}"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'LinkType': '10GE', 'label': 'CIR 100 Mbps'",
        "'label': 'uplink', 'name': '100 Mbps'"
      })
  void lowestRateOfAllLabelsCounts(String fields) throws IOException {
    assertEquals(100, readLinks("{A_B, " + fields + "}").getFirst().getCapacityMbps());
  }

  @Test
  void labelOverridesNoStatedOrStoredCapacity() throws IOException {
    String edges =
        "{A_B, 'directed': 1, 'capacity_mbps': 500},"
            + " {'source': 'b', 'target': 'a', 'directed': 1, 'label': '100 Mbps'}";
    stored = readFile("t.json", JSON.formatted(edges));
    assertEquals(List.of(500L), stored.getLinksList().stream().map(Link::getCapacityMbps).toList());

    for (String label : List.of("10 Gbps", "5G backhaul")) {
      assertFalse(readLinks("{A_B, 'name': '" + label + "'}").getFirst().hasCapacityMbps());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"'capacity_mbps': %d", "'label': '%d Mbps'"})
  void reloadAfterARemovalKeepsTheCapacityOfTheRemainingLink(String field) throws IOException {
    String edges = "{A_B, %s}, {A_B, %s}".formatted(field.formatted(9000), field.formatted(100));
    stored = readFile("t.json", JSON.formatted(edges)).toBuilder().removeLinks(0).build();

    List<Link> links = readLinks(edges);
    assertEquals(List.of(1, 2), links.stream().map(Link::getSourcePort).toList());
    assertEquals(9000, links.getFirst().getCapacityMbps());
    assertRefused("state source_port", () -> readLinks(edges.replace("100", "200")));
  }

  @Test
  void defaultDpidOfARemovedSwitchIsNotReassigned() throws IOException {
    stored = Topology.newBuilder().addRemovedNodes(Node.newBuilder().setId("b").setDpid(1)).build();

    assertEquals(
        List.of(2L, 1L),
        readFile("t.json", JSON.formatted("")).getNodesList().stream().map(Node::getDpid).toList());
  }

  @Test
  void graphmlLabelsAndNumericPortsAreRead() throws IOException {
    Link link =
        readGraphml(
                "<key id='d9' for='edge' yfiles.type='edgegraphics'/>",
                "sourceport='5' targetport='6'><data key='d9'><EdgeLabel>100 Mbps</EdgeLabel></data>")
            .getLinks(0);

    assertEquals(100, link.getCapacityMbps());
    assertEquals(List.of(5, 6), List.of(link.getSourcePort(), link.getTargetPort()));
  }

  @Test
  void igraphFileWithUnequalPortsIsRefused() {
    assertRefused(
        "source_switch",
        () -> readGraphml("<!-- Created by igraph -->", "source_port='1' target_port='2'>"));
    assertRefused(
        "source_switch",
        () ->
            readFile(
                "t.gml",
                """
                Creator 'igraph version 1.0.0'
                graph [ node [ id 0 ] node [ id 1 ] edge [ source 1 target 0 sourceport 1 targetport 2 ] ]
                """));
  }

  @Test
  void networkxGmlHasQuotedDecimalDpidsAndNamesNodesByLabel() throws IOException {
    Topology topology =
        readFile(
            "t.gml",
            """
            graph [
              node [
                id 0
                label '1' dpid '1595098456256255' ]
              node [ id 1 label '2' ]
              edge [ source 0 target 1 source_port 1 target_port 2 source_switch 1 ] ]
            """);

    assertEquals(1595098456256255L, topology.getNodes(0).getDpid());
    assertEquals("0", topology.getLinks(0).getSource());
  }

  @Test
  void invalidCoordinateIsRefusedOnlyIfADelayOrRegionNeedsIt() throws IOException {
    String json =
        "{'nodes': [{'id': 'a', 'longitude': 10, 'latitude': 500}, {'id': 'b', 'longitude': 11, 'latitude': 51}], 'links': [%s]}";
    assertRefused("latitude", () -> readFile("t.json", json.formatted("{A_B}")));
    assertEquals(
        7, readFile("t.json", json.formatted("{A_B, 'delay_us': 7}")).getLinks(0).getDelayUs());
    assertRefused(
        "latitude",
        () ->
            TopologyFiles.read(
                directory.resolve("t.json"),
                ImportDefaults.STANDARD.withRegions(List.of("west", "east")),
                stored));
  }

  private Topology readGraphml(String header, String edge) throws IOException {
    return readFile(
        "t.graphml",
        "<graphml>%s<graph><node id='a'/><node id='b'/><edge source='a' target='b' %s</edge></graph></graphml>"
            .formatted(header, edge));
  }

  private List<Link> readLinks(String edges) throws IOException {
    return readFile("t.json", JSON.formatted(edges)).getLinksList();
  }

  private Topology readFile(String name, String content) throws IOException {
    String text = content.replace("A_B", "'source': 'a', 'target': 'b'").replace('\'', '"');
    return TopologyFiles.read(
            Files.writeString(directory.resolve(name), text), ImportDefaults.STANDARD, stored)
        .topology();
  }

  private static void assertRefused(String expectedMessage, Executable read) {
    String message = assertThrows(InvalidFileException.class, read).getMessage();
    assertTrue(message.contains(expectedMessage), message);
  }
}
