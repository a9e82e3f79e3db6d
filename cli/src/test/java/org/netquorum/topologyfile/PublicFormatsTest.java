package org.netquorum.topologyfile;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PublicFormatsTest {
  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource
  void fileImportsCompletelyAndSurvivesConversion(TopologyFixture fixture) throws IOException {
    TopologyFile imported = TopologyFiles.read(fixture.writeFile(directory));
    assertEquals(fixture.switchCount, imported.topology().getNodesCount());
    assertEquals(fixture.linkCount, imported.topology().getLinksCount());

    TopologyFiles.write(imported, directory.resolve("converted.json"));
    TopologyFile converted = TopologyFiles.read(directory.resolve("converted.json"));
    assertEquals(imported.topology(), converted.topology());
    assertEquals(imported.labels(), converted.labels());
    assertEquals(1, converted.summary().size(), "a converted file needs no defaults");
  }

  @Test
  void capacityComesFromLinkSpeedWherePresent() throws IOException {
    List<String> summary =
        TopologyFiles.read(TopologyFixture.MIXED_SPEEDS.writeFile(directory)).summary();

    assertTrue(summary.contains("links with capacity from LinkSpeedRaw: 39"), summary::toString);
    assertTrue(summary.contains("links without capacity, set to 10000 Mbit/s: 22"));
  }

  @Test
  void delayFromNewYorkToChicagoIsThatOf1146Kilometers() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("cities.graphml"),
            """
            <graphml xmlns="http://graphml.graphdrawing.org/xmlns">
              <key attr.name="Longitude" attr.type="double" for="node" id="d1"/>
              <key attr.name="Latitude" attr.type="double" for="node" id="d0"/>
              <graph edgedefault="undirected">
                <node id="0"><data key="d0">40.714</data><data key="d1">-74.006</data></node>
                <node id="1"><data key="d0">41.850</data><data key="d1">-87.650</data></node>
                <edge source="0" target="1"/>
              </graph>
            </graphml>
            """);
    assertEquals(
        1146 * 5.0, (double) TopologyFiles.read(file).topology().getLinks(0).getDelayUs(), 10);
  }
}
