package org.netquorum.operations;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.operations.Polling.waitUntil;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.netquorum.api.LinkStatus;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.ReservationEvents;
import org.netquorum.api.ViewRequest;
import org.netquorum.api.WatchReservationsRequest;
import org.netquorum.client.NetquorumClient;
import org.netquorum.client.Watch;
import org.netquorum.emulator.ClusterFile;
import org.netquorum.emulator.EmulatorClient;
import org.netquorum.local.FaultInjector.Fault;

class WatchTest extends ClusterUnderLoad {
  @ParameterizedTest
  @EnumSource(names = {"KILL", "PAUSE", "PARTITION"})
  void watchesResumeWithoutAGapWhenTheirControllerFails(Fault fault) throws Exception {
    String failed = TestCluster.listOwners(cluster.client).get("a").getController();
    String survivor = failed.equals("c1") ? "c2" : "c1";
    try (NetquorumClient client =
            ClusterFile.read(cluster.directory).createClientBuilder().build();
        WatchReplica replica =
            new WatchReplica(client.withPreferredControllers(List.of(cluster.getUrl(failed))));
        EmulatorClient emulators = EmulatorClient.connect(ClusterFile.read(cluster.directory))) {
      waitUntil(
          () -> List.of(replica.reservations, replica.owners, replica.links),
          maps -> maps.stream().noneMatch(Map::isEmpty));
      assertEquals(LinkStatus.State.UP, replica.links.get("ab"));

      cluster.injectFault(fault, failed);
      emulators.setLinkUp("a", 1, false).get();
      waitUntil(() -> replica.links.get("ab"), LinkStatus.State.DOWN::equals);
      waitUntil(() -> replica.owners.get("a").getController(), id -> !id.equals(failed));
      load.waitForWrites();
      assertRecovered(survivor);
      replica.waitUntilEqual(cluster.connect(survivor));
    }
  }

  @Test
  void resumeIndexOfAnotherClusterGetsTheFullState(@TempDir Path otherDirectory) throws Exception {
    long otherIndex;
    long otherAppliedIndex;
    try (TestCluster other = new TestCluster(otherDirectory)) {
      otherIndex = readFirstEvents(other, 0).getResumeIndex();
      otherAppliedIndex = other.client.getStatus().getAppliedIndex();
    }
    // The margin covers the lag between the controllers of each cluster.
    for (int count = 0;
        cluster.client.getStatus().getAppliedIndex() < otherAppliedIndex + 10;
        count++) {
      cluster.client.reserve(TestCluster.createRequest("filler" + count).build());
    }
    assertTrue(readFirstEvents(cluster, otherIndex).getReset());
  }

  private static ReservationEvents readFirstEvents(TestCluster source, long resumeIndex)
      throws Exception {
    CompletableFuture<ReservationEvents> firstEvents = new CompletableFuture<>();
    try (Watch _ = source.client.watchReservations(resumeIndex, firstEvents::complete)) {
      return firstEvents.get();
    }
  }

  @Test
  void eachOfManyWatchersOnOneConnectionGetsOnlyItsIdPrefix() throws Exception {
    int watcherCount = 300;
    NetquorumClient client = cluster.connect("c1");
    client.reserve(TestCluster.createRequest("p7-old").build());
    List<Watch> watches = new ArrayList<>();
    Set<String> events = ConcurrentHashMap.newKeySet();
    Set<String> completePrefixes = ConcurrentHashMap.newKeySet();
    try {
      for (int index = 0; index < watcherCount; index++) {
        String prefix = "p" + index + "-";
        watches.add(
            client.watchReservations(
                WatchReservationsRequest.newBuilder().setIdPrefix(prefix).build(),
                message -> {
                  message
                      .getChangedList()
                      .forEach(each -> events.add(prefix + " has " + each.getId()));
                  message.getReleasedIdsList().forEach(id -> events.add(prefix + " lost " + id));
                  if (message.getResumeIndex() != 0) {
                    completePrefixes.add(prefix);
                  }
                }));
      }
      waitUntil(completePrefixes::size, count -> count == watcherCount);
      client.reserve(TestCluster.createRequest("p70-new").build());
      client.release(ReleaseRequest.newBuilder().setId("p7-old").build());
      waitUntil(
          () -> events, Set.of("p7- has p7-old", "p70- has p70-new", "p7- lost p7-old")::equals);
    } finally {
      watches.forEach(Watch::close);
    }
    client.release(ReleaseRequest.newBuilder().setId("p70-new").build());
  }

  @Test
  void resumeIndexAheadOfTheLogGetsTheFullState() throws Exception {
    CompletableFuture<ReservationEvents> firstEvents = new CompletableFuture<>();
    try (Watch _ = cluster.client.watchReservations(1L << 40, firstEvents::complete)) {
      assertTrue(firstEvents.get().getReset());
    }
  }

  @Test
  void watcherThatNeverReadsDelaysNeitherWritesNorOtherWatchers() throws Exception {
    CompletableFuture<Void> unblocked = new CompletableFuture<>();
    NetquorumClient client = cluster.connect("c1");
    Set<String> observedIds = ConcurrentHashMap.newKeySet();
    try (Watch _ =
            client.watchReservations(
                0,
                events -> {
                  unblocked.join();
                  if (events.getReset()) {
                    observedIds.clear();
                  }
                  events.getReleasedIdsList().forEach(observedIds::remove);
                  events.getChangedList().forEach(changed -> observedIds.add(changed.getId()));
                });
        Watch _ = client.watchOwners(0, _ -> unblocked.join());
        Watch _ = client.watchTopology(ViewRequest.getDefaultInstance(), _ -> unblocked.join());
        WatchReplica replica = new WatchReplica(client)) {
      // About 2 MiB of events, on the connection that also carries these writes.
      for (int batch = 0; batch < 50; batch++) {
        String prefix = batch + "-".repeat(120);
        IntStream.range(0, 200)
            .mapToObj(
                index -> client.reserveAsync(TestCluster.createRequest(prefix + index).build()))
            .toList()
            .forEach(NetquorumClient::await);
      }
      Set<String> expectedIds = load.assertNoWriteLost(client).keySet();
      replica.waitUntilEqual(client);
      unblocked.complete(null);
      waitUntil(() -> observedIds.equals(expectedIds), equal -> equal);
    } finally {
      unblocked.complete(null);
    }
  }
}
