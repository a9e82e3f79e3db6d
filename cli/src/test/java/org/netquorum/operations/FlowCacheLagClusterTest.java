package org.netquorum.operations;

import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.operations.Polling.waitUntil;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.SwitchOwner;
import org.netquorum.emulator.ClusterFile;
import org.netquorum.emulator.EmulatorClient;
import org.netquorum.local.FaultInjector.Fault;

@Tag("cluster")
class FlowCacheLagClusterTest {
  private static final int LAG_MILLIS = 2000;

  @Test
  void ownerWaitsForTheLongestLagOfAnyMember(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory)) {
      cluster.injectFault(Fault.KILL, "c2");
      ObjectMapper mapper = new ObjectMapper();
      File file = cluster.getConfigFile("c2").toFile();
      mapper.writeValue(
          file, ((ObjectNode) mapper.readTree(file)).put("flow_cache_lag_ms", LAG_MILLIS));
      cluster.injectFault(Fault.RESTART, "c2");
      cluster.waitUntilHealthy(List.of("c2", "c1", "c3"));

      String source =
          TestCluster.listOwners(cluster.client).values().stream()
              .filter(owner -> !owner.getController().equals("c2"))
              .map(SwitchOwner::getSwitch)
              .findFirst()
              .orElseThrow();
      try (EmulatorClient emulators = EmulatorClient.connect(ClusterFile.read(directory))) {
        emulators.setOpenVSwitchVersion(source, ""); // Only a plain switch depends on the lag.
      }
      cluster.waitUntilHealthy(List.of("c2", "c1", "c3"));
      ReserveRequest request =
          TestCluster.createRequest("r")
              .setSource(source)
              .setDestination(source.equals("a") ? "b" : "a")
              .build();
      long startNanos = System.nanoTime();
      waitUntil(
          () -> cluster.client.reserve(request),
          reservation -> reservation.getState() == ReservationState.INSTALLED);
      long elapsedMillis = (System.nanoTime() - startNanos) / 1_000_000;
      assertTrue(elapsedMillis >= LAG_MILLIS, "INSTALLED after " + elapsedMillis + " ms");
    }
  }
}
