import com.google.protobuf.ByteString;
import org.netquorum.admission.SequentialAdmission;
import org.netquorum.history.NetworkIndex;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.*;
import org.netquorum.reservation.state.*;
import org.netquorum.reservation.wire.InventoryChunk;
import org.netquorum.routing.*;
import org.netquorum.topologyfile.Shape;
import org.netquorum.topologyfile.TopologyGenerator;

// Counts the rules of each way to split a path, in the real state machine and without a cluster.
// It admits the reference load one reservation at a time, fails the switch that most paths cross,
// and restores them. All variants but the last get the same paths. A floor is the time that the
// switches need
// for their changes at 2,000 per second, in the order of the restorations. The lines before the
// variants
// count the changes at the ingresses with each kind of group (journal/ingress-indirection.md).
//
//   java -Xmx4g [-Dswitches=N -Dreservations=N -Dvariants=REGEX] -cp 'build/lib/*'
// benchmarks/SegmentSharing.java SHAPE ZIPF_EXPONENT SEED

static final int SWITCH_COUNT = Integer.getInteger("switches", 30_000);
static final int RESERVATION_COUNT = Integer.getInteger("reservations", 200_000);
static final String VARIANT_PATTERN = System.getProperty("variants", ".*");
static final int CHUNK_BYTES = 128 << 10;
static final double MILLIS_PER_CHANGE = 0.5;
static final int BETWEENNESS_SAMPLE_COUNT = 200_000;
static final LegRole ROLE = LegRole.FORWARD_PRIMARY;

record Booking(Demand demand, long bandwidthMbps, int[] links) {}

interface Variant {
  NewPath labelPath(ReplicaState state, Demand demand, int[] links);
}

Inventory inventory;
PathFinder finder;
long[] freeMbps;
int failedSwitch = -1;
final List<Booking> bookings = new ArrayList<>();

/** The new links by index in bookings. */
final Map<Integer, int[]> restorations = new LinkedHashMap<>();

void main(String[] arguments) {
  Shape shape = Shape.valueOf(arguments[0].toUpperCase(Locale.ROOT));
  long seed = Long.parseLong(arguments[2]);
  inventory =
      SequentialAdmission.createInventory(
          new NetworkIndex(TopologyGenerator.generate(SWITCH_COUNT, 8, shape, seed).topology()));
  finder = PathFinders.create(inventory);
  SplittableRandom random = new SplittableRandom(seed);
  admitDemands(Double.parseDouble(arguments[1]), random);
  int busiestSwitch = failBusiestSwitch();
  double[] betweenness = sampleBetweenness(random);
  System.out.printf(
      "%s accepted_mbps=%d restored=%d%n",
      String.join(" ", arguments),
      bookings.stream().mapToLong(Booking::bandwidthMbps).sum(),
      restorations.size());

  failedSwitch = busiestSwitch;
  measureIndirection("no groups", null, false);
  measureIndirection("group per stack", links -> links.length, false);
  measureIndirection("group per segment", this::countFirstSegmentLinks, false);
  measureIndirection("forced detours", this::countFirstSegmentLinks, true);

  Map<String, Variant> variants = new LinkedHashMap<>();
  variants.put(
      "per-hop", (state, _, links) -> new NewPath(ROLE, links, state.findFreeLabels(links), null));
  variants.put("one-segment", splitAt(_ -> 0));
  variants.put("middle", splitAt(links -> links.length / 2));
  variants.put("fewest-new-rules", this::labelWithFewestRules);
  variants.put("longest-link", splitAt(links -> findLastHop(links, 1, inventory::getDelayMicros)));
  variants.put(
      "betweenness",
      splitAt(links -> findLastHop(links, 0.5, link -> betweenness[inventory.getTarget(link)])));
  variants.put("degree (product)", this::labelAsProduct);
  variants.put("degree, best tie", this::labelBestTie);
  variants.keySet().removeIf(name -> !name.matches(VARIANT_PATTERN));
  variants.forEach((name, variant) -> measureVariant(name, variant, busiestSwitch));
}

Variant splitAt(ToIntFunction<int[]> findSplitHop) {
  return (state, demand, links) ->
      new SegmentLabeler(state).labelPath(demand, ROLE, links, findSplitHop.applyAsInt(links));
}

NewPath labelAsProduct(ReplicaState state, Demand demand, int[] links) {
  return new SegmentLabeler(state)
      .labelPath(demand, ROLE, links, SplitPoints.findSplitHop(inventory, links));
}

/** Splits after the last link whose score is at least `share` of the highest. */
int findLastHop(int[] links, double share, IntToDoubleFunction score) {
  double threshold = share * Arrays.stream(links).mapToDouble(score).max().orElseThrow();
  int hop = links.length;
  while (score.applyAsDouble(links[hop - 1]) < threshold) {
    hop--;
  }
  return hop % links.length;
}

NewPath labelWithFewestRules(ReplicaState state, Demand demand, int[] links) {
  return IntStream.range(0, links.length)
      .mapToObj(hop -> new SegmentLabeler(state).labelPath(demand, ROLE, links, hop))
      .min(Comparator.comparingInt(path -> path.allocations().size()))
      .orElseThrow();
}

/**
 * Among the paths of equal delay that avoid one link, takes that with the fewest new rules, and
 * then the emptiest switches. It ignores bandwidth, so it overstates the gain of such a tie-break.
 */
NewPath labelBestTie(ReplicaState state, Demand demand, int[] links) {
  NewPath best = labelAsProduct(state, demand, links);
  TableBookings tables = state.getBookings().getTables();
  Comparator<NewPath> order =
      Comparator.<NewPath>comparingInt(path -> path.allocations().size())
          .thenComparingInt(path ->
              path.allocations().stream()
                  .mapToInt(rule -> tables.getBookedCount(rule.switchIndex(), TableKind.RULES))
                  .max()
                  .orElse(0));
  for (int hop = 0; hop < links.length && !best.allocations().isEmpty(); hop++) {
    int avoidedLink = links[hop];
    PathQuery query =
        new PathQuery(
            demand.source(),
            demand.destination(),
            inventory.getPathDelayMicros(links),
            link -> link != avoidedLink && inventory.getTarget(link) != failedSwitch);
    int[] other = finder.findLinks(query, _ -> LinkState.UP).links();
    if (other != null && inventory.getPathDelayMicros(other) == query.maxDelayMicros()) {
      best = Collections.min(List.of(best, labelAsProduct(state, demand, other)), order);
    }
  }
  return best;
}

/** Counts the paths that cross each switch, among those between random pairs. */
double[] sampleBetweenness(SplittableRandom random) {
  double[] pathCounts = new double[SWITCH_COUNT];
  for (int count = 0; count < BETWEENNESS_SAMPLE_COUNT; count++) {
    PathQuery query =
        new PathQuery(
            random.nextInt(SWITCH_COUNT), random.nextInt(SWITCH_COUNT), 1_000_000, _ -> true);
    if (query.source() != query.destination()) {
      listTransitSwitches(finder.findLinks(query, _ -> LinkState.UP).links())
          .forEach(index -> pathCounts[index]++);
    }
  }
  return pathCounts;
}

/** Draws endpoints and bandwidths as `netquorum bench` does, without delay bounds. */
void admitDemands(double zipfExponent, SplittableRandom random) {
  freeMbps =
      IntStream.range(0, inventory.getDirectedLinkCount())
          .mapToLong(inventory::getCapacityMbps)
          .toArray();
  List<Integer> switchesByRank = new ArrayList<>(IntStream.range(0, SWITCH_COUNT).boxed().toList());
  Collections.shuffle(switchesByRank, random);
  double[] weights = new double[SWITCH_COUNT];
  Arrays.setAll(weights, rank -> Math.pow(rank + 1, -zipfExponent));
  Arrays.parallelPrefix(weights, Double::sum);
  double totalWeight = weights[SWITCH_COUNT - 1];
  IntSupplier endpoints =
      () -> switchesByRank.get(~Arrays.binarySearch(weights, random.nextDouble(totalWeight)));
  long medianMbps =
      IntStream.range(0, SWITCH_COUNT)
          .mapToLong(index ->
              Arrays.stream(inventory.getOutgoingLinks(index))
                  .mapToLong(inventory::getCapacityMbps)
                  .sum())
          .sorted()
          .toArray()[SWITCH_COUNT / 2];
  double meanMbps = 2 * medianMbps / (Math.max(1 / totalWeight, 0.025) * RESERVATION_COUNT);
  for (int count = 0;
      bookings.size() < RESERVATION_COUNT && count < 3 * RESERVATION_COUNT;
      count++) {
    Demand demand = new Demand(endpoints.getAsInt(), endpoints.getAsInt(), 1_000_000, null);
    long bandwidthMbps = Math.max(1, Math.round(meanMbps * random.nextExponential()));
    int[] links =
        demand.source() == demand.destination() ? null : bookPath(demand, bandwidthMbps, -1);
    if (links != null) {
      bookings.add(new Booking(demand, bandwidthMbps, links));
    }
  }
}

int[] bookPath(Demand demand, long bandwidthMbps, int avoidedSwitch) {
  PathQuery query =
      new PathQuery(
          demand.source(),
          demand.destination(),
          demand.maxDelayMicros(),
          link -> freeMbps[link] >= bandwidthMbps && inventory.getTarget(link) != avoidedSwitch);
  int[] links = finder.findLinks(query, _ -> LinkState.UP).links();
  for (int hop = 0; links != null && hop < links.length; hop++) {
    freeMbps[links[hop]] -= bandwidthMbps;
  }
  return links;
}

/** Returns that switch. */
int failBusiestSwitch() {
  int[] pathCounts = new int[SWITCH_COUNT];
  bookings.forEach(
      booking -> listTransitSwitches(booking.links()).forEach(index -> pathCounts[index]++));
  int failed =
      IntStream.range(0, SWITCH_COUNT)
          .boxed()
          .max(Comparator.comparingInt(index -> pathCounts[index]))
          .orElseThrow();
  for (int slot = 0; slot < bookings.size(); slot++) {
    Booking booking = bookings.get(slot);
    if (listTransitSwitches(booking.links()).anyMatch(index -> index == failed)) {
      Arrays.stream(booking.links()).forEach(link -> freeMbps[link] += booking.bandwidthMbps());
      int[] links = bookPath(booking.demand(), booking.bandwidthMbps(), failed);
      if (links != null) {
        restorations.put(slot, links);
      }
    }
  }
  return failed;
}

IntStream listTransitSwitches(int[] links) {
  return Arrays.stream(links).skip(1).map(inventory::getSource);
}

void measureVariant(String name, Variant variant, int busiestSwitch) {
  failedSwitch = -1;
  ReservationStateMachine machine = new ReservationStateMachine(1);
  ReplicaState state = machine.getState();
  BlockWriter writer = new BlockWriter();
  ByteString change =
      InventoryChanges.computeChange(state.getInventory(), inventory).toByteString();
  writer.startBlock(1, 0);
  for (int offset = 0; offset < change.size(); offset += CHUNK_BYTES) {
    int end = Math.min(change.size(), offset + CHUNK_BYTES);
    InventoryChunk.Builder chunk = InventoryChunk.newBuilder().setSequence(offset / CHUNK_BYTES);
    writer.addInventoryChunk(
        2,
        chunk.setLast(end == change.size()).setData(change.substring(offset, end)).build(),
        true);
    state.applyDecision(writer.endDecision(), 0);
  }
  // The bandwidth is accounted for above, so the records book none.
  for (int slot = 0; slot < bookings.size(); slot++) {
    Demand demand = bookings.get(slot).demand();
    NewPath path = variant.labelPath(state, demand, bookings.get(slot).links());
    writer.addCreate(
        slot,
        "r" + slot,
        demand,
        state.findFreeBindingLabel(demand.source()),
        0,
        0,
        List.of(path),
        false);
    state.applyDecision(writer.endDecision(), 0);
  }
  IntSummaryStatistics ruleCounts =
      IntStream.range(0, SWITCH_COUNT)
          .map(index ->
              state.getBookings().getTables().getBookedCount(index, TableKind.RULES)
                  - TableKind.RULES.countStaticEntries(inventory, index))
          .summaryStatistics();

  // A rule is ready after the earlier additions of its switch.
  int[] additionCounts = new int[SWITCH_COUNT];
  int[] ingressCounts = new int[SWITCH_COUNT];
  Map<LabelRule, Integer> positions = new HashMap<>();
  failedSwitch = busiestSwitch;
  long failureSequence = state.getLastSequence();
  List<Integer> transitPositions = new ArrayList<>();
  List<Integer> restoredPositions = new ArrayList<>();
  restorations.forEach((slot, links) -> {
    Demand demand = bookings.get(slot).demand();
    writer.addMove(slot, 0, List.of(variant.labelPath(state, demand, links)), false);
    state.applyDecision(writer.endDecision(), 0);
    ReservationRecord record = state.getRecord(slot);
    int position =
        machine.listRules(record, ROLE, record.getCurrentPath()).stream()
            .filter(rule -> rule.revision() > failureSequence)
            .mapToInt(
                rule -> positions.computeIfAbsent(rule, _ -> ++additionCounts[rule.switchIndex()]))
            .max()
            .orElse(0);
    transitPositions.add(position);
    restoredPositions.add(Math.max(position, ++ingressCounts[demand.source()]));
  });
  System.out.printf(
      "  %-20s rules=%d max_per_switch=%d additions=%d transit_floor_ms=%s with_ingress_ms=%s%n",
      name,
      ruleCounts.getSum(),
      ruleCounts.getMax(),
      positions.size(),
      formatPercentiles(transitPositions),
      formatPercentiles(restoredPositions));
}

int countFirstSegmentLinks(int[] links) {
  int splitHop = SplitPoints.findSplitHop(inventory, links);
  return splitHop == 0 ? links.length : splitHop;
}

/**
 * Counts the ingress changes if the paths that share their first `countGroupLinks` links share a
 * group, which pushes the labels of those links. One change moves a group whose members all get the
 * same new group and keep their other links. Otherwise each member changes its rule, and a new
 * group is one more change. With `forcesDetours`, every group that has the failed switch inside
 * moves, whatever the delays and bandwidths of its members: a lower bound.
 */
void measureIndirection(String name, ToIntFunction<int[]> countGroupLinks, boolean forcesDetours) {
  Function<int[], List<Integer>> getGroup =
      links ->
          Arrays.stream(links)
              .limit(countGroupLinks == null ? 0 : countGroupLinks.applyAsInt(links))
              .boxed()
              .toList();
  Function<int[], List<Integer>> getRemainder =
      links -> Arrays.stream(links).skip(getGroup.apply(links).size()).boxed().toList();
  Map<List<Integer>, List<Integer>> slotsByGroup =
      IntStream.range(0, bookings.size())
          .boxed()
          .collect(Collectors.groupingBy(slot -> getGroup.apply(bookings.get(slot).links())));
  Set<List<Integer>> installedGroups = new HashSet<>(slotsByGroup.keySet());
  Map<List<Integer>, Integer> positionsByGroup = new HashMap<>();
  int[] changeCounts = new int[SWITCH_COUNT];
  List<Integer> positions = new ArrayList<>();
  restorations.forEach((slot, links) -> {
    int source = bookings.get(slot).demand().source();
    List<Integer> group = getGroup.apply(bookings.get(slot).links());
    boolean movesGroup =
        countGroupLinks != null
            && ((forcesDetours
                    && group.stream()
                        .skip(1)
                        .anyMatch(link -> inventory.getSource(link) == failedSwitch))
                || slotsByGroup.get(group).stream()
                    .allMatch(member ->
                        restorations.containsKey(member)
                            && getGroup
                                .apply(restorations.get(member))
                                .equals(getGroup.apply(links))
                            && getRemainder
                                .apply(restorations.get(member))
                                .equals(getRemainder.apply(bookings.get(member).links()))));
    if (movesGroup) {
      positions.add(positionsByGroup.computeIfAbsent(group, _ -> ++changeCounts[source]));
    } else {
      changeCounts[source] += installedGroups.add(getGroup.apply(links)) ? 2 : 1;
      positions.add(changeCounts[source]);
    }
  });
  System.out.printf(
      "  %-20s groups=%d ingress_changes=%d busiest_ingress=%d ingress_floor_ms=%s%n",
      name,
      countGroupLinks == null ? 0 : slotsByGroup.size(),
      IntStream.of(changeCounts).sum(),
      IntStream.of(changeCounts).max().orElse(0),
      formatPercentiles(positions));
}

/** Returns p50, p99 and the maximum. */
String formatPercentiles(List<Integer> positions) {
  Collections.sort(positions);
  return DoubleStream.of(0.5, 0.99, 1)
      .mapToObj(rank ->
          "%.0f"
              .formatted(MILLIS_PER_CHANGE * positions.get((int) (rank * (positions.size() - 1)))))
      .collect(Collectors.joining("/"));
}
