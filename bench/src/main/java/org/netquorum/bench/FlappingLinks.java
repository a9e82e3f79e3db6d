package org.netquorum.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.netquorum.history.NetworkIndex;
import org.netquorum.topologyfile.TopologyFiles;

/** The random links of the inventory that take part in the flap storms of a run. */
final class FlappingLinks {
  private final NetworkIndex network;
  private final List<Integer> shuffledLinks;
  private final int requestedCount;

  /** Selects {@code requestedCount} links, or 5% of them if it is 0. */
  FlappingLinks(NetworkIndex network, int requestedCount, long seed) {
    this.network = network;
    this.requestedCount = requestedCount;
    shuffledLinks =
        new ArrayList<>(IntStream.range(0, network.getDirectionCount() / 2).boxed().toList());
    Collections.shuffle(shuffledLinks, new SplittableRandom(seed));
  }

  List<Integer> getLinks() {
    int count = requestedCount == 0 ? Math.max(1, shuffledLinks.size() / 20) : requestedCount;
    return shuffledLinks.subList(0, Math.min(count, shuffledLinks.size()));
  }

  /**
   * Returns the indexes of {@link #getLinks} in the emulators' {@code topologyFile}. They differ
   * from those of an inventory that was loaded in parts or has lost a link.
   */
  List<Integer> readFileIndexes(Path topologyFile) throws IOException {
    NetworkIndex emulated = new NetworkIndex(TopologyFiles.read(topologyFile).topology());
    List<Integer> indexes = new ArrayList<>();
    for (int link : getLinks()) {
      String switchId = network.getSwitchId(network.getSource(2 * link));
      int direction = emulated.findDirection(switchId, network.getSourcePort(2 * link));
      if (direction != NetworkIndex.UNKNOWN) {
        indexes.add(direction / 2);
      }
    }
    return indexes;
  }

  /** Returns a direction of the link that would be the last to join a storm. */
  int getNonFlappingDirection() {
    return 2 * shuffledLinks.getLast();
  }
}
