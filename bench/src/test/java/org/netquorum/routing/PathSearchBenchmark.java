package org.netquorum.routing;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.netquorum.api.Link;
import org.netquorum.api.Topology;
import org.netquorum.inventory.Inventory;
import org.netquorum.inventory.LinkAttributes;
import org.netquorum.model.LinkState;
import org.netquorum.model.LinkStateTable;
import org.netquorum.topologyfile.Shape;
import org.netquorum.topologyfile.TopologyFile;
import org.netquorum.topologyfile.TopologyFiles;
import org.netquorum.topologyfile.TopologyGenerator;

/**
 * Times path search on one thread, in a network that Zipf-distributed reservations have filled.
 * Arguments: clos, rings, mesh or a topology file; a seed; then candidates, each as {@code
 * maxContractedDegree/landmarkCount/optimisticRounds}. Candidates must agree on every result. The
 * candidate {@code pairs} times the search for disjoint pairs.
 */
public final class PathSearchBenchmark implements LinkStateTable {
  private static final int RESERVATION_COUNT = 200_000;
  private static final int QUERY_COUNT = 20_000;
  private static final int PAIR_QUERY_COUNT = 3000;
  private static final long MAX_NANOS_PER_RUN = 400_000_000L;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final Inventory inventory;
  private final Random random;
  private final int[] endpoints;
  private final double[] cumulativeWeights;
  private final long[] freeMbps;
  private final boolean[] down;

  private enum Failure {
    NONE,
    BUSIEST_SWITCH,
    TENTH_OF_LINKS
  }

  private record Request(PathQuery query, int bandwidthMbps) {}

  private PathSearchBenchmark(TopologyFile file, long seed) {
    inventory = createInventory(file.topology());
    random = new Random(seed);
    endpoints =
        IntStream.range(0, inventory.getSwitchCount())
            .filter(node ->
                file.roles().getOrDefault(inventory.getSwitch(node).id(), "edge").equals("edge"))
            .toArray();
    IntArrays.shuffle(endpoints, random);
    cumulativeWeights = new double[endpoints.length];
    Arrays.setAll(cumulativeWeights, rank -> Math.pow(rank + 1, -0.99));
    Arrays.parallelPrefix(cumulativeWeights, Double::sum);
    freeMbps = new long[inventory.getDirectedLinkCount()];
    Arrays.setAll(freeMbps, inventory::getCapacityMbps);
    down = new boolean[freeMbps.length / 2];
  }

  public static void main(String[] arguments) throws IOException {
    long seed = Long.parseLong(arguments[1]);
    TopologyFile file =
        arguments[0].contains(".")
            ? TopologyFiles.read(Path.of(arguments[0]))
            : TopologyGenerator.generate(
                30_000, 8, Shape.valueOf(arguments[0].toUpperCase(Locale.ROOT)), seed);
    new PathSearchBenchmark(file, seed).runAll(List.of(arguments).subList(2, arguments.length));
  }

  private static Inventory createInventory(Topology topology) {
    Map<String, Integer> indexById = new HashMap<>();
    topology.getNodesList().forEach(node -> indexById.put(node.getId(), indexById.size()));
    List<Link> links = topology.getLinksList();
    return new Inventory(
        1,
        topology.getNodesList().stream()
            .map(node -> new Inventory.Switch(node.getId(), node.getDpid(), node.getRegion()))
            .toList(),
        links.stream()
            .flatMap(link -> Stream.of(link.getSource(), link.getTarget()))
            .mapToInt(indexById::get)
            .toArray(),
        links.stream()
            .flatMapToInt(link -> IntStream.of(link.getSourcePort(), link.getTargetPort()))
            .toArray(),
        links.stream().mapToLong(Link::getCapacityMbps).toArray(),
        links.stream().mapToInt(link -> (int) link.getDelayUs()).toArray());
  }

  private void runAll(List<String> candidates) {
    PathFinder reference = createFinder(PathFinders.Options.INDEXED);
    int busiestSwitch = fillNetwork(reference);
    List<Request> requests = Stream.generate(this::createRequest).limit(QUERY_COUNT).toList();
    for (String candidate : candidates) {
      if (candidate.equals("pairs")) {
        timePairs(PathFinders.create(inventory), requests);
        continue;
      }
      int[] values = Arrays.stream(candidate.split("/", 3)).mapToInt(Integer::parseInt).toArray();
      PathFinder finder = createFinder(new PathFinders.Options(values[0], values[1], values[2]));
      for (Failure failure : Failure.values()) {
        Random failures = new Random(1);
        for (int link = 0; link < freeMbps.length; link += 2) {
          down[link >> 1] =
              switch (failure) {
                case NONE -> false;
                case BUSIEST_SWITCH ->
                    inventory.getSource(link) == busiestSwitch
                        || inventory.getTarget(link) == busiestSwitch;
                case TENTH_OF_LINKS -> failures.nextInt(10) == 0;
              };
        }
        System.out.printf("  failure %-15s", failure);
        timeRequests(finder, reference, requests);
        for (int run = 0; run < 3; run++) {
          System.out.print(timeRequests(finder, reference, requests));
        }
        System.out.println();
      }
    }
  }

  /**
   * The tight bounds are multiples of the shortest path's delay. The risk groups are those of
   * {@link #addRiskGroups}.
   */
  private void timePairs(PathFinder finder, List<Request> requests) {
    Arrays.fill(down, false);
    timePairs("warm-up", finder, inventory, requests.stream().map(Request::query).toList());
    for (Inventory searched : List.of(inventory, addRiskGroups())) {
      for (double factor : new double[] {0, 1.5, 1.1}) {
        List<PathQuery> queries = new ArrayList<>();
        for (Request request : requests.subList(0, PAIR_QUERY_COUNT)) {
          PathQuery query = request.query();
          if (finder.findPath(query, this) instanceof PathResult.Found(int[] links)
              && links.length > 0) {
            queries.add(
                factor == 0
                    ? query
                    : new PathQuery(
                        query.source(),
                        query.destination(),
                        (long) (factor * inventory.getPathDelayMicros(links)),
                        query.hasCapacity()));
          }
        }
        timePairs(
            "%s, bound %s"
                .formatted(
                    searched.getRevision() == 1 ? "no groups" : "groups",
                    factor == 0 ? "60 ms" : factor),
            finder,
            searched,
            queries);
      }
    }
  }

  private void timePairs(
      String name, PathFinder finder, Inventory searched, List<PathQuery> queries) {
    LongArrayList nanos = new LongArrayList();
    int foundCount = 0;
    int trapCount = 0;
    int abortedCount = 0;
    int maxSearchCount = 0;
    long searchCount = 0;
    for (PathQuery query : queries.subList(0, Math.min(queries.size(), PAIR_QUERY_COUNT))) {
      var search = new PairSearch(finder, searched, query, this::getState);
      long startNanos = THREADS.getCurrentThreadCpuTime();
      long deadlineNanos = System.nanoTime() + MAX_NANOS_PER_RUN;
      Optional<PathResult.FoundPair> pair =
          SearchBudget.runWithinBudget(
              () -> System.nanoTime() > deadlineNanos,
              () -> Optional.ofNullable(search.findPair()));
      nanos.add(THREADS.getCurrentThreadCpuTime() - startNanos);
      abortedCount += pair == null ? 1 : 0;
      foundCount += pair != null && pair.isPresent() ? 1 : 0;
      trapCount += pair != null && pair.isPresent() && search.getSearchCount() > 2 ? 1 : 0;
      searchCount += search.getSearchCount();
      maxSearchCount = Math.max(maxSearchCount, search.getSearchCount());
    }
    nanos.sort(null);
    System.out.printf(
        "%-24s %d queries, %d pairs, %d behind a trap, %d aborted; searches mean %.1f, max %d; mean %d us, p99 %d us, max %d us%n",
        name,
        nanos.size(),
        foundCount,
        trapCount,
        abortedCount,
        (double) searchCount / nanos.size(),
        maxSearchCount,
        nanos.longStream().sum() / nanos.size() / 1000,
        nanos.getLong(nanos.size() * 99 / 100) / 1000,
        nanos.getLong(nanos.size() - 1) / 1000);
  }

  /**
   * Puts each link into a duct that it shares with about two other links of one of its switches.
   */
  private Inventory addRiskGroups() {
    Map<Integer, LinkAttributes> attributes = new HashMap<>();
    for (int link = 0; link < inventory.getDirectedLinkCount(); link += 2) {
      int end = inventory.getSource(link + random.nextInt(2));
      int ductCount = Math.max(3, inventory.getOutgoingLinks(end).length / 6);
      attributes.put(link / 2, new LinkAttributes(List.of(end + "/" + random.nextInt(ductCount))));
    }
    return inventory.withAttributes(
        2,
        2,
        inventory.getSwitchAttributeTable(),
        inventory.getLinkAttributeTable().withValues(attributes));
  }

  private PathFinder createFinder(PathFinders.Options candidate) {
    long startBytes = measureHeapBytes();
    long startNanos = THREADS.getCurrentThreadCpuTime();
    PathFinder finder = PathFinders.create(inventory, candidate);
    long buildMillis = (THREADS.getCurrentThreadCpuTime() - startNanos) / 1_000_000;
    finder.findPath(createRequest().query(), this);
    System.out.printf(
        "%s: built in %d ms of CPU, %d MB%n",
        candidate, buildMillis, (measureHeapBytes() - startBytes) / 1_000_000);
    return finder;
  }

  /** Books the reservations that fit, and returns the switch that most of them cross. */
  private int fillNetwork(PathFinder finder) {
    int[] pathCounts = new int[inventory.getSwitchCount()];
    int acceptedCount = 0;
    long switchCount = 0;
    int maxCutSize = 0;
    for (int index = 0; index < RESERVATION_COUNT; index++) {
      Request request = createRequest();
      PathResult result = finder.findPath(request.query(), this);
      if (result instanceof PathResult.Found(int[] links)) {
        acceptedCount++;
        switchCount += links.length + 1;
        for (int link : links) {
          freeMbps[link] -= request.bandwidthMbps();
          pathCounts[inventory.getSource(link)]++;
        }
      } else if (result instanceof PathResult.NoCapacity(int[] fullLinks)) {
        maxCutSize = Math.max(maxCutSize, fullLinks.length);
      }
    }
    int[] busiest = IntStream.range(0, pathCounts.length).toArray();
    IntArrays.quickSort(busiest, (left, right) -> pathCounts[right] - pathCounts[left]);
    System.out.printf(
        "accepted %d, %.2f switches per path, %d full links, largest cut %d, paths through the 1st, 16th and 32nd busiest switch %d %d %d%n",
        acceptedCount,
        (double) switchCount / acceptedCount,
        Arrays.stream(freeMbps).filter(free -> free < 1000).count(),
        maxCutSize,
        pathCounts[busiest[0]],
        pathCounts[busiest[15]],
        pathCounts[busiest[31]]);
    return busiest[0];
  }

  private String timeRequests(PathFinder finder, PathFinder reference, List<Request> requests) {
    long[] nanos = new long[requests.size()];
    List<PathResult> results = new ArrayList<>(requests.size());
    long startNanos = System.nanoTime();
    long startCpuNanos = THREADS.getCurrentThreadCpuTime();
    for (long now = startNanos;
        results.size() < nanos.length && now - startNanos < MAX_NANOS_PER_RUN;
        now = System.nanoTime()) {
      results.add(finder.findPath(requests.get(results.size()).query(), this));
      nanos[results.size() - 1] = System.nanoTime() - now;
    }
    double meanMicros = (THREADS.getCurrentThreadCpuTime() - startCpuNanos) / 1e3 / results.size();
    for (int index = 0; index < results.size(); index += 10) {
      PathQuery query = requests.get(index).query();
      if (!describeResult(results.get(index))
          .equals(describeResult(reference.findPath(query, this)))) {
        throw new AssertionError("finders disagree on " + query);
      }
    }
    Arrays.sort(nanos, 0, results.size());
    return " mean %.1f us, p99 %d us;"
        .formatted(meanMicros, nanos[results.size() * 99 / 100] / 1000);
  }

  private String describeResult(PathResult result) {
    return result instanceof PathResult.Found(int[] links)
        ? inventory.getPathDelayMicros(links) + " us"
        : result.getClass().getSimpleName();
  }

  private Request createRequest() {
    int bandwidthMbps = random.nextInt(10, 1001);
    return new Request(
        new PathQuery(
            pickEndpoint(), pickEndpoint(), 60_000, link -> freeMbps[link] >= bandwidthMbps),
        bandwidthMbps);
  }

  private int pickEndpoint() {
    int index =
        Arrays.binarySearch(
            cumulativeWeights, random.nextDouble(cumulativeWeights[endpoints.length - 1]));
    return endpoints[index < 0 ? ~index : index];
  }

  private static long measureHeapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  @Override
  public LinkState getState(int directedLink) {
    return down[directedLink >> 1] ? LinkState.DOWN : LinkState.UP;
  }

  @Override
  public long getChangeCount() {
    return 0;
  }

  @Override
  public boolean isCurrent() {
    return true;
  }
}
