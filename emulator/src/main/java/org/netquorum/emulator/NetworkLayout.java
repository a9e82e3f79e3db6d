package org.netquorum.emulator;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.netquorum.api.Link;
import org.netquorum.api.Node;
import org.netquorum.api.Topology;
import org.netquorum.config.Addresses;
import org.netquorum.emulator.ClusterFile.EmulatorEntry;
import org.netquorum.emulator.wire.Failure;
import org.netquorum.inventory.Inventory;
import org.netquorum.switchmodel.SwitchModel;
import org.netquorum.topologyfile.TopologyFiles;

/** The emulated topology, and the emulator process that hosts each of its switches. */
final class NetworkLayout {
  final Inventory inventory;

  private final List<Node> nodes;
  private final int[] emulatorIndexes;

  NetworkLayout(Topology topology, List<EmulatorEntry> emulators) {
    inventory = createInventory(topology);
    nodes = topology.getNodesList();
    emulatorIndexes = new int[inventory.getSwitchCount()];
    Map<String, List<Integer>> emulatorsByRegion =
        IntStream.range(0, emulators.size())
            .boxed()
            .collect(
                Collectors.groupingBy(
                    index -> Objects.requireNonNullElse(emulators.get(index).region(), "")));
    // Sorting by region keeps most links, and so most traffic updates, inside one process.
    Map<String, List<Integer>> switchesByRegion =
        IntStream.range(0, emulatorIndexes.length)
            .boxed()
            .sorted(Comparator.comparing(this::getRegion))
            .collect(
                Collectors.groupingBy(index ->
                    emulatorsByRegion.containsKey(getRegion(index)) ? getRegion(index) : ""));
    switchesByRegion.forEach((region, switches) -> {
      List<Integer> shards = emulatorsByRegion.get(region);
      if (shards == null) {
        throw new IllegalArgumentException(
            "emulators has no entry for region \"" + getRegion(switches.getFirst()) + "\"");
      }
      for (int ordinal = 0; ordinal < switches.size(); ordinal++) {
        emulatorIndexes[switches.get(ordinal)] =
            shards.get((int) ((long) ordinal * shards.size() / switches.size()));
      }
    });
  }

  static NetworkLayout read(ClusterFile cluster) throws IOException {
    return new NetworkLayout(
        TopologyFiles.read(Path.of(cluster.topologyFile())).topology(), cluster.emulators());
  }

  /** Indexes a valid topology; switches and links keep the order of the file. */
  static Inventory createInventory(Topology topology) {
    List<Inventory.Switch> switches = new ArrayList<>();
    Object2IntOpenHashMap<String> indexById = new Object2IntOpenHashMap<>();
    topology
        .getNodesList()
        .forEach(node -> {
          indexById.put(node.getId(), switches.size());
          switches.add(new Inventory.Switch(node.getId(), node.getDpid(), node.getRegion()));
        });
    int linkCount = topology.getLinksCount();
    int[] sources = new int[2 * linkCount];
    int[] ports = new int[2 * linkCount];
    long[] capacitiesMbps = new long[linkCount];
    int[] delaysMicros = new int[linkCount];
    for (int index = 0; index < linkCount; index++) {
      Link link = topology.getLinks(index);
      sources[2 * index] = indexById.getInt(link.getSource());
      sources[2 * index + 1] = indexById.getInt(link.getTarget());
      ports[2 * index] = link.getSourcePort();
      ports[2 * index + 1] = link.getTargetPort();
      capacitiesMbps[index] = link.getCapacityMbps();
      delaysMicros[index] = (int) link.getDelayUs();
    }
    return new Inventory(0, switches, sources, ports, capacitiesMbps, delaysMicros);
  }

  static int resolveSwitch(Inventory inventory, String id) {
    int index = inventory.findSwitch(id);
    if (index < 0) {
      throw new IllegalArgumentException("switch \"" + id + "\" is not in the emulated topology");
    }
    return index;
  }

  /** Returns the directed links that leave the failure's switch and that the failure affects. */
  static int[] resolveLinks(Inventory inventory, Failure failure) {
    int switchIndex = resolveSwitch(inventory, failure.getSwitch());
    if (failure.getPort() == 0) {
      return inventory.getOutgoingLinks(switchIndex);
    }
    int link = inventory.findLink(switchIndex, failure.getPort());
    if (link < 0) {
      throw new IllegalArgumentException(
          "port "
              + Integer.toUnsignedString(failure.getPort())
              + " of switch \""
              + failure.getSwitch()
              + "\" has no link");
    }
    return new int[] {link};
  }

  /** Parses the {@code host:port} value of {@code field}, and resolves the host. */
  static InetSocketAddress parseAddress(String field, String address) {
    if (!address.matches(".+:[0-9]{1,5}")) {
      throw new IllegalArgumentException(
          field + " \"" + address + "\" must have the form host:port");
    }
    int separator = address.lastIndexOf(':');
    int port = Integer.parseInt(address.substring(separator + 1));
    Addresses.validatePort(field, port);
    InetSocketAddress resolved = new InetSocketAddress(address.substring(0, separator), port);
    if (resolved.isUnresolved()) {
      throw new IllegalArgumentException(
          "the host of " + field + " \"" + address + "\" cannot be resolved");
    }
    return resolved;
  }

  /** Gives {@code model} the table sizes that the topology declares for the switch. */
  void applyLimits(int switchIndex, SwitchModel model) {
    Node node = nodes.get(switchIndex);
    if (node.hasMaxRules()) {
      model.setMaxRuleCount(node.getMaxRules());
    }
    if (node.hasMaxMeters()) {
      model.setMaxMeterCount(node.getMaxMeters());
    }
  }

  /** Returns the index of the switch's process in {@link ClusterFile#emulators}. */
  int getEmulatorIndex(int switchIndex) {
    return emulatorIndexes[switchIndex];
  }

  private String getRegion(int switchIndex) {
    return inventory.getSwitch(switchIndex).region();
  }
}
