package org.netquorum.topologyfile;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PublicTopologiesTest {
  private static TopologyFile readTopology(String name) throws IOException {
    Path file = Path.of(System.getProperty("netquorum.home"), "..", "shared", "topologies", name);
    assumeTrue(Files.exists(file), file + " is absent");
    return TopologyFiles.read(file);
  }

  @ParameterizedTest
  @CsvSource({
    "zoo-Abilene.graphml, 11, 14",
    "zoo-Geant2012.graphml, 40, 61",
    "zoo-Uninett2011.gml, 69, 98",
    "zoo-Ntt.graphml, 47, 216",
    "zoo-Kdl.graphml, 754, 899",
    "topohub-germany50.json, 50, 88"
  })
  void fileImportsCompletelyAndSurvivesConversion(
      String name, int switchCount, int linkCount, @TempDir Path directory) throws IOException {
    TopologyFile imported = readTopology(name);
    assertEquals(switchCount, imported.topology().getNodesCount());
    assertEquals(linkCount, imported.topology().getLinksCount());

    TopologyFiles.write(imported, directory.resolve("converted.json"));
    TopologyFile converted = TopologyFiles.read(directory.resolve("converted.json"));
    assertEquals(imported.topology(), converted.topology());
    assertEquals(imported.labels(), converted.labels());
    assertEquals(1, converted.summary().size(), "a converted file needs no defaults");
  }

  @Test
  void geantTakesCapacityFromLinkSpeedWherePresent() throws IOException {
    List<String> summary = readTopology("zoo-Geant2012.graphml").summary();

    assertTrue(summary.contains("links with capacity from LinkSpeedRaw: 39"), summary::toString);
    assertTrue(summary.contains("links without capacity, set to 10000 Mbit/s: 22"));
  }

  @Test
  void abileneDelayFromNewYorkToChicagoIsThatOf1146Kilometers() throws IOException {
    assertEquals(
        1146 * 5.0,
        (double) readTopology("zoo-Abilene.graphml").topology().getLinks(0).getDelayUs(),
        10);
  }
}
