package org.netquorum.operations;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test its own cluster, with a write load that is already running. */
@Tag("cluster")
@Timeout(600)
abstract class ClusterUnderLoad {
  @TempDir Path directory;
  TestCluster cluster;
  WriteLoad load;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = new TestCluster(directory.resolve("cluster"));
    load = new WriteLoad(cluster.client);
    load.waitForWrites();
  }

  @AfterEach
  void stopCluster() throws IOException {
    try (TestCluster _ = cluster) {
      load.close();
    }
  }

  /** Checks that writes continue, and that {@code id} and the switches have all of them. */
  void assertRecovered(String id) throws Exception {
    load.waitForWrites();
    TestCluster.waitUntilDelivered(
        cluster.directory, load.assertNoWriteLost(cluster.connect(id)).values());
  }
}
