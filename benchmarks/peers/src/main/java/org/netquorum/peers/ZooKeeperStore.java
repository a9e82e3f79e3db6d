package org.netquorum.peers;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.FourLetterWordMain;

/** A ZooKeeper ensemble. Sessions connect to the leader, and a conflict costs one more read. */
final class ZooKeeperStore implements LinkStore {
  private static final int SESSION_COUNT = 16;
  private static final int SESSION_TIMEOUT_MILLIS = 40_000;

  private final Processes processes = new Processes();
  private final List<ZooKeeper> sessions = new ArrayList<>();

  ZooKeeperStore(Path directory, int memberCount) throws Exception {
    int[] ports = Processes.findFreePorts(3 * memberCount);
    String servers =
        IntStream.range(0, memberCount)
            .mapToObj(index ->
                "server.%d=127.0.0.1:%d:%d%n"
                    .formatted(
                        index + 1, ports[memberCount + index], ports[2 * memberCount + index]))
            .collect(Collectors.joining());
    for (int index = 0; index < memberCount; index++) {
      Path dataDirectory = Files.createDirectories(directory.resolve("m" + index));
      Files.writeString(dataDirectory.resolve("myid"), Integer.toString(index + 1));
      Path configuration =
          Files.writeString(
              dataDirectory.resolve("zoo.cfg"),
              """
              tickTime=2000
              initLimit=30
              syncLimit=15
              dataDir=%s
              clientPortAddress=127.0.0.1
              clientPort=%d
              maxClientCnxns=0
              admin.enableServer=false
              forceSync=yes
              skipACL=yes
              snapCount=1000000
              globalOutstandingLimit=100000
              digest.enabled=false
              %s\
              """
                  .formatted(dataDirectory, ports[index], servers));
      processes.startProcess(
          directory.resolve("m" + index + ".log"),
          List.of(
              Path.of(System.getProperty("java.home"), "bin", "java").toString(),
              "-Xms512m",
              "-Xmx2g",
              "-XX:+UseG1GC",
              "-XX:MaxGCPauseMillis=20",
              "-XX:ActiveProcessorCount="
                  + Math.max(2, Runtime.getRuntime().availableProcessors() / memberCount),
              "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
              "-cp",
              System.getProperty("java.class.path"),
              "org.apache.zookeeper.server.quorum.QuorumPeerMain",
              configuration.toString()));
    }
    int leaderPort = processes.waitUntilReady(() -> findLeader(Arrays.copyOf(ports, memberCount)));
    for (int index = 0; index < SESSION_COUNT; index++) {
      ZooKeeper session = new ZooKeeper("127.0.0.1:" + leaderPort, SESSION_TIMEOUT_MILLIS, _ -> {});
      sessions.add(session);
      processes.waitUntilReady(() -> session.exists("/", false));
    }
  }

  private static int findLeader(int[] ports) throws Exception {
    for (int port : ports) {
      if (FourLetterWordMain.send4LetterWord("127.0.0.1", port, "srvr").contains("Mode: leader")) {
        return port;
      }
    }
    throw new IOException("ZooKeeper has no leader");
  }

  /** Returns the results, which are all {@code ErrorResult} after a version conflict. */
  private List<OpResult> callMulti(List<Op> operations) throws Exception {
    CompletableFuture<List<OpResult>> future = new CompletableFuture<>();
    sessions
        .get(ThreadLocalRandom.current().nextInt(sessions.size()))
        .multi(
            operations,
            (code, _, _, results) -> {
              if (code == KeeperException.Code.OK.intValue()
                  || code == KeeperException.Code.BADVERSION.intValue()) {
                future.complete(results);
              } else {
                future.completeExceptionally(
                    KeeperException.create(KeeperException.Code.get(code)));
              }
            },
            null);
    return future.get();
  }

  private static Op createNode(String key, byte[] value) {
    return Op.create(key, value, ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
  }

  @Override
  public void createKeys(Map<String, byte[]> values) throws Exception {
    callMulti(
        values.entrySet().stream()
            .map(entry -> createNode(entry.getKey(), entry.getValue()))
            .toList());
  }

  @Override
  public Map<Integer, LinkValue> readLinks(List<Integer> links) throws Exception {
    List<OpResult> results =
        callMulti(links.stream().map(link -> Op.getData(LinkStore.getLinkKey(link))).toList());
    Map<Integer, LinkValue> values = new HashMap<>();
    for (int index = 0; index < links.size(); index++) {
      OpResult.GetDataResult result = (OpResult.GetDataResult) results.get(index);
      values.put(
          links.get(index),
          new LinkValue(LinkStore.decodeMbps(result.getData()), result.getStat().getVersion()));
    }
    return values;
  }

  @Override
  public Outcome commitTransaction(
      Map<Integer, LinkValue> links, String id, boolean exists, byte[] reservation)
      throws Exception {
    String key = LinkStore.getReservationKey(id);
    List<Op> operations = new ArrayList<>();
    links.forEach((link, value) ->
        operations.add(
            Op.setData(
                LinkStore.getLinkKey(link),
                LinkStore.encodeMbps(value.reservedMbps()),
                (int) value.version())));
    operations.add(
        reservation == null
            ? Op.delete(key, -1)
            : exists ? Op.setData(key, reservation, -1) : createNode(key, reservation));
    if (callMulti(operations).getFirst() instanceof OpResult.ErrorResult) {
      return new Outcome(false, readLinks(List.copyOf(links.keySet())));
    }
    Map<Integer, LinkValue> written = new HashMap<>(links);
    written.replaceAll((_, value) -> new LinkValue(value.reservedMbps(), value.version() + 1));
    return new Outcome(true, written);
  }

  @Override
  public void close() {
    for (ZooKeeper session : sessions) {
      try {
        session.close();
      } catch (InterruptedException interrupted) {
        Thread.currentThread().interrupt();
      }
    }
    processes.close();
  }
}
