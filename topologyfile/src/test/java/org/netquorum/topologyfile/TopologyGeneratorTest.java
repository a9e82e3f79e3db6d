package org.netquorum.topologyfile;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.jgrapht.Graph;
import org.jgrapht.Graphs;
import org.jgrapht.alg.connectivity.BiconnectivityInspector;
import org.jgrapht.alg.connectivity.ConnectivityInspector;
import org.jgrapht.alg.shortestpath.DijkstraShortestPath;
import org.jgrapht.graph.DefaultWeightedEdge;
import org.jgrapht.graph.WeightedMultigraph;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TopologyGeneratorTest {
  /** The graph type rejects self-loops. */
  private static Graph<String, DefaultWeightedEdge> createGraph(TopologyFile file) {
    Graph<String, DefaultWeightedEdge> graph = new WeightedMultigraph<>(DefaultWeightedEdge.class);
    file.topology().getNodesList().forEach(node -> graph.addVertex(node.getId()));
    file.topology()
        .getLinksList()
        .forEach(link ->
            Graphs.addEdge(graph, link.getSource(), link.getTarget(), (double) link.getDelayUs()));
    return graph;
  }

  @ParameterizedTest
  @EnumSource
  void everySmallSizeIsConnected(Shape shape) {
    for (int switchCount = 1; switchCount <= 300; switchCount++) {
      TopologyFile file =
          TopologyGenerator.generate(switchCount, 1 + (switchCount - 1) % 8, shape, switchCount);
      Graph<String, DefaultWeightedEdge> graph = createGraph(file);

      assertEquals(switchCount, graph.vertexSet().size());
      assertTrue(new ConnectivityInspector<>(graph).isConnected(), switchCount + " switches");
    }
  }

  @ParameterizedTest
  @EnumSource
  void networkIsSeededRedundantAndImportable(Shape shape, @TempDir Path directory)
      throws IOException {
    TopologyFile file = TopologyGenerator.generate(1000, 3, shape, 1);
    TopologyFiles.write(file, directory.resolve("t.json"));

    assertEquals(4000, file.topology().getLinksCount());
    assertEquals(file, TopologyFiles.read(directory.resolve("t.json")));
    assertEquals(file, TopologyGenerator.generate(1000, 3, shape, 1));
    assertNotEquals(file, TopologyGenerator.generate(1000, 3, shape, 2));
    assertEquals(Set.of(), new BiconnectivityInspector<>(createGraph(file)).getCutpoints());
  }

  @Test
  void referenceNetworkHasAboutSevenAndAHalfSwitchesPerPath() {
    TopologyFile file = TopologyGenerator.generate(30_000, 8, Shape.CLOS, 1);
    List<String> edges =
        file.roles().keySet().stream().filter(id -> file.roles().get(id).equals("edge")).toList();
    var search = new DijkstraShortestPath<>(createGraph(file));
    Random random = new Random(1);
    int switchCount = 0;
    for (int source = 0; source < 20; source++) {
      var paths = search.getPaths(edges.get(random.nextInt(edges.size())));
      for (int destination = 0; destination < 50; destination++) {
        switchCount += paths.getPath(edges.get(random.nextInt(edges.size()))).getLength() + 1;
      }
    }

    assertEquals(120_000, file.topology().getLinksCount());
    assertEquals(7.5, switchCount / 1000.0, 0.4);
  }

  @Test
  void fewerSwitchesThanRegionsIsRefused() {
    assertThrows(
        IllegalArgumentException.class, () -> TopologyGenerator.generate(7, 8, Shape.CLOS, 1));
  }
}
