package org.netquorum.peers;

import io.etcd.jetcd.ByteSequence;
import io.etcd.jetcd.Client;
import io.etcd.jetcd.KV;
import io.etcd.jetcd.KeyValue;
import io.etcd.jetcd.Txn;
import io.etcd.jetcd.kv.TxnResponse;
import io.etcd.jetcd.maintenance.StatusResponse;
import io.etcd.jetcd.op.Cmp;
import io.etcd.jetcd.op.CmpTarget;
import io.etcd.jetcd.op.Op;
import io.etcd.jetcd.options.DeleteOption;
import io.etcd.jetcd.options.GetOption;
import io.etcd.jetcd.options.PutOption;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** An etcd cluster. Requests go to the leader, and a conflict returns the current values. */
final class EtcdStore implements LinkStore {
  private static final int CONNECTION_COUNT = 4;

  private final Processes processes = new Processes();
  private final List<Client> clients = new ArrayList<>();

  EtcdStore(Path directory, int memberCount) throws Exception {
    List<String> urls =
        Arrays.stream(Processes.findFreePorts(2 * memberCount))
            .mapToObj(port -> "http://127.0.0.1:" + port)
            .toList();
    String members =
        IntStream.range(0, memberCount)
            .mapToObj(index -> "m" + index + "=" + urls.get(memberCount + index))
            .collect(Collectors.joining(","));
    for (int index = 0; index < memberCount; index++) {
      processes.startProcess(
          directory.resolve("m" + index + ".log"),
          List.of(
              "etcd",
              "--name=m" + index,
              "--data-dir=" + directory.resolve("m" + index),
              "--listen-client-urls=" + urls.get(index),
              "--advertise-client-urls=" + urls.get(index),
              "--listen-peer-urls=" + urls.get(memberCount + index),
              "--initial-advertise-peer-urls=" + urls.get(memberCount + index),
              "--initial-cluster=" + members,
              // A saturated machine must not cause elections.
              "--heartbeat-interval=250",
              "--election-timeout=5000",
              "--max-txn-ops=10000",
              "--quota-backend-bytes=8000000000",
              "--logger=zap",
              "--log-level=error"));
    }
    String leaderUrl = processes.waitUntilReady(() -> findLeader(urls.subList(0, memberCount)));
    for (int index = 0; index < CONNECTION_COUNT; index++) {
      clients.add(Client.builder().endpoints(leaderUrl).build());
    }
  }

  private static String findLeader(List<String> urls) throws Exception {
    for (String url : urls) {
      try (Client client = Client.builder().endpoints(url).build()) {
        StatusResponse status =
            client.getMaintenanceClient().statusMember(url).get(5, TimeUnit.SECONDS);
        if (status.getLeader() == status.getHeader().getMemberId()) {
          return url;
        }
      }
    }
    throw new IOException("etcd has no leader");
  }

  private KV selectClient() {
    return clients.get(ThreadLocalRandom.current().nextInt(clients.size())).getKVClient();
  }

  private static ByteSequence toKey(String key) {
    return ByteSequence.from(key, StandardCharsets.UTF_8);
  }

  private static Op createPut(String key, byte[] value) {
    return Op.put(toKey(key), ByteSequence.from(value), PutOption.DEFAULT);
  }

  private static Op[] createGets(List<Integer> links) {
    return links.stream()
        .map(link -> Op.get(toKey(LinkStore.getLinkKey(link)), GetOption.DEFAULT))
        .toArray(Op[]::new);
  }

  private static Map<Integer, LinkValue> parseGets(List<Integer> links, TxnResponse response) {
    Map<Integer, LinkValue> values = new HashMap<>();
    for (int index = 0; index < links.size(); index++) {
      KeyValue value = response.getGetResponses().get(index).getKvs().getFirst();
      values.put(
          links.get(index),
          new LinkValue(LinkStore.decodeMbps(value.getValue().getBytes()), value.getModRevision()));
    }
    return values;
  }

  @Override
  public void createKeys(Map<String, byte[]> values) throws Exception {
    selectClient()
        .txn()
        .Then(
            values.entrySet().stream()
                .map(entry -> createPut(entry.getKey(), entry.getValue()))
                .toArray(Op[]::new))
        .commit()
        .get();
  }

  @Override
  public Map<Integer, LinkValue> readLinks(List<Integer> links) throws Exception {
    return parseGets(links, selectClient().txn().Then(createGets(links)).commit().get());
  }

  @Override
  public Outcome commitTransaction(
      Map<Integer, LinkValue> links, String id, boolean exists, byte[] reservation)
      throws Exception {
    List<Integer> keys = List.copyOf(links.keySet());
    String reservationKey = LinkStore.getReservationKey(id);
    Txn transaction = selectClient().txn();
    transaction.If(
        new Cmp(
            toKey(reservationKey), exists ? Cmp.Op.GREATER : Cmp.Op.EQUAL, CmpTarget.version(0)));
    links.forEach((link, value) ->
        transaction.If(
            new Cmp(
                toKey(LinkStore.getLinkKey(link)),
                Cmp.Op.EQUAL,
                CmpTarget.modRevision(value.version()))));
    links.forEach((link, value) ->
        transaction.Then(
            createPut(LinkStore.getLinkKey(link), LinkStore.encodeMbps(value.reservedMbps()))));
    transaction.Then(
        reservation == null
            ? Op.delete(toKey(reservationKey), DeleteOption.DEFAULT)
            : createPut(reservationKey, reservation));
    TxnResponse response = transaction.Else(createGets(keys)).commit().get();
    if (!response.isSucceeded()) {
      return new Outcome(false, parseGets(keys, response));
    }
    Map<Integer, LinkValue> written = new HashMap<>(links);
    written.replaceAll(
        (_, value) -> new LinkValue(value.reservedMbps(), response.getHeader().getRevision()));
    return new Outcome(true, written);
  }

  @Override
  public void close() {
    clients.forEach(Client::close);
    processes.close();
  }
}
