package org.netquorum.bench;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.api.Reason;
import org.netquorum.api.ReservationState;
import org.netquorum.bench.Operation.Kind;
import org.netquorum.history.NetworkIndex;
import org.netquorum.topologyfile.Shape;
import org.netquorum.topologyfile.TopologyFile;
import org.netquorum.topologyfile.TopologyFiles;
import org.netquorum.topologyfile.TopologyGenerator;

class HealthyWritesTest {
  private static final TopologyFile FILE = TopologyGenerator.generate(60, 3, Shape.CLOS, 1);
  private static final NetworkIndex NETWORK = new NetworkIndex(FILE.topology());

  private final Measurements measurements = new Measurements(List.of(), 1_000_000);
  private final HealthyWrites writes = new HealthyWrites(NETWORK, measurements);

  private void recordWrite(long endMillis, ReservationState waitFor, int... directions) {
    writes.recordResult(
        Operation.createForId(0, Kind.RESIZE, "", "r", 1),
        waitFor,
        new RequestSender.Result(
            Reason.REASON_UNSPECIFIED, endMillis * 1000, Double.NaN, true, directions));
  }

  private JsonNode finishReport() {
    writes.recordDeferredWrites();
    return new ObjectMapper().valueToTree(measurements.toReport());
  }

  @Test
  void writeIsExcludedByEitherDirectionOfADisturbedLinkOrByAnUnknownPath() {
    writes.excludeLink(3);
    recordWrite(10, ReservationState.COMMITTED, 0, 2);
    recordWrite(20, ReservationState.INSTALLED, 5, 8);
    recordWrite(500, ReservationState.COMMITTED, 0, 6);
    recordWrite(500, ReservationState.INSTALLED, 7, 2);
    recordWrite(500, ReservationState.INSTALLED);
    JsonNode report = finishReport();
    assertEquals(10, report.at("/healthy_commit_ms/max").asDouble(), 0.1);
    assertEquals(20, report.at("/healthy_install_ms/max").asDouble(), 0.1);
    assertEquals(1, report.at("/operations/resize/healthy_install_ms/count").asInt());
  }

  @Test
  void switchThatIsSelectedLaterAlsoExcludesEarlierWrites() {
    int failed = NETWORK.getSource(0);
    int healthy = 0;
    while (NETWORK.getSource(healthy) == failed || NETWORK.getTarget(healthy) == failed) {
      healthy++;
    }
    writes.expectSelection();
    recordWrite(500, ReservationState.INSTALLED, 1);
    recordWrite(10, ReservationState.INSTALLED, healthy);
    writes.completeSelection(
        Operation.createForSwitch(0, Kind.SWITCH_DOWN, "", NETWORK.getSwitchId(failed), 0));
    recordWrite(500, ReservationState.INSTALLED, 0);
    recordWrite(20, ReservationState.INSTALLED, healthy);
    JsonNode report = finishReport();
    assertEquals(2, report.at("/healthy_install_ms/count").asInt());
    assertEquals(20, report.at("/healthy_install_ms/max").asDouble(), 0.1);
  }

  @Test
  void stormNamesTheExcludedLinksWhenTheInventoryHasOtherIndexes(@TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("topology.json");
    TopologyFiles.write(FILE, file);
    NetworkIndex inventory = new NetworkIndex(FILE.topology().toBuilder().removeLinks(0).build());
    FlappingLinks links = new FlappingLinks(inventory, 5, 1);
    assertEquals(5, links.getLinks().size());
    assertEquals(
        links.getLinks().stream().map(link -> link + 1).toList(), links.readFileIndexes(file));
  }
}
