package org.netquorum.bench;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.netquorum.client.NetquorumClient;
import org.netquorum.emulator.ClusterFile;
import org.netquorum.emulator.ClusterFile.ControllerEntry;

/** The clients of one cluster: for any controller, per region, and per controller. */
final class ClusterClients implements AutoCloseable {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(6);
  private static final Duration BULK_TIMEOUT = Duration.ofSeconds(60);

  private final NetquorumClient client;
  private final Map<URI, String> idsByUrl = new LinkedHashMap<>();
  private final Map<String, NetquorumClient> clientsByRegion = new LinkedHashMap<>();
  private final Map<String, NetquorumClient> clientsByController = new HashMap<>();

  /** A region's client prefers the first {@code preferredCount} controllers of the region. */
  ClusterClients(ClusterFile cluster, Duration timeout, int threadCount, int preferredCount)
      throws IOException {
    Map<String, List<URI>> urlsByRegion = new LinkedHashMap<>();
    for (ControllerEntry controller : cluster.controllers()) {
      URI url = URI.create(controller.apiUrl());
      idsByUrl.put(url, controller.id());
      urlsByRegion.computeIfAbsent(controller.region(), _ -> new ArrayList<>()).add(url);
    }
    client = cluster.createClientBuilder().setThreadCount(threadCount).build().withTimeout(timeout);
    urlsByRegion.forEach((region, urls) ->
        clientsByRegion.put(
            region, client.withPreferredControllers(urls.stream().limit(preferredCount).toList())));
    idsByUrl.forEach((url, id) ->
        clientsByController.put(
            id, client.withController(url).withSingleAttempt().withTimeout(PROBE_TIMEOUT)));
  }

  /** Returns a client for listings, which uses any controller and has a long timeout. */
  NetquorumClient getBulkClient() {
    return client.withTimeout(BULK_TIMEOUT);
  }

  /** Returns a client for listings that prefers the first of {@code localRegions}, if any. */
  NetquorumClient getBulkClient(List<String> localRegions) {
    return localRegions.isEmpty()
        ? getBulkClient()
        : getRegionClient(localRegions.getFirst()).withTimeout(BULK_TIMEOUT);
  }

  /** Returns a client that prefers the region's controllers; without any, it uses all. */
  NetquorumClient getRegionClient(String region) {
    return clientsByRegion.getOrDefault(region, client);
  }

  /** Returns a client that makes one attempt at one controller. */
  NetquorumClient getControllerClient(String controllerId) {
    return Objects.requireNonNull(clientsByController.get(controllerId));
  }

  String getControllerId(URI url) {
    return Objects.requireNonNull(idsByUrl.get(url));
  }

  List<String> getControllerIds() {
    return List.copyOf(idsByUrl.values());
  }

  List<String> getRegions() {
    return List.copyOf(clientsByRegion.keySet());
  }

  @Override
  public void close() {
    client.close();
  }
}
