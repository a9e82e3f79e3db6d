import com.google.protobuf.ByteString;
import java.lang.management.ManagementFactory;
import org.netquorum.admission.SequentialAdmission;
import org.netquorum.history.NetworkIndex;
import org.netquorum.model.Inventory;
import org.netquorum.reservation.state.InventoryChanges;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.wire.*;
import org.netquorum.routing.*;
import org.netquorum.topologyfile.Shape;
import org.netquorum.topologyfile.TopologyGenerator;

// Measures the reservation state machine and the path finder on one thread, without a cluster.
// Endpoints are Zipf-distributed and each reservation has 1 Mbit/s, so that all sizes accept all.
//
//   java -XX:+UseCompactObjectHeaders -Xmx16g -cp 'build/lib/*' benchmarks/StateScaling.java \
//       SWITCHES RESERVATIONS SHAPE

static final int REPLACEMENT_COUNT = 100_000;
static final double ZIPF_EXPONENT = 0.8;

final SplittableRandom random = new SplittableRandom(1);
final ReservationStateMachine state = new ReservationStateMachine(1);
PathFinder finder;
List<Integer> switchesByRank;
double[] cumulativeWeights;
long logIndex;
long searchNanos;
long applyNanos;
long linkCount;

void main(String[] arguments) throws IOException {
  int switchCount = Integer.parseInt(arguments[0]);
  int reservationCount = Integer.parseInt(arguments[1]);
  Shape shape = Shape.valueOf(arguments[2].toUpperCase(Locale.ROOT));
  switchesByRank = new ArrayList<>(IntStream.range(0, switchCount).boxed().toList());
  Collections.shuffle(switchesByRank, random);
  cumulativeWeights = new double[switchCount];
  Arrays.setAll(cumulativeWeights, rank -> Math.pow(rank + 1, -ZIPF_EXPONENT));
  Arrays.parallelPrefix(cumulativeWeights, Double::sum);

  long initialHeapMib = measureHeapMib();
  loadInventory(switchCount, shape);
  long indexStartNanos = System.nanoTime();
  finder = PathFinders.create(state.getInventory());
  long indexMillis = (System.nanoTime() - indexStartNanos) / 1_000_000;
  long networkHeapMib = measureHeapMib();
  IntStream.range(0, reservationCount).forEach(this::addReservation);

  searchNanos = applyNanos = linkCount = 0;
  for (int count = 0; count < REPLACEMENT_COUNT; count++) {
    int number = random.nextInt(reservationCount);
    applyWrite(number, Request.newBuilder().setKind(Request.Kind.RELEASE));
    addReservation(number);
  }
  if (state.getCounts().total() != reservationCount) {
    throw new IllegalStateException(state.getCounts() + ", expected " + reservationCount);
  }
  System.out.printf(
      "%s switches=%d reservations=%d network_mib=%d reservations_mib=%d index_ms=%d links_per_path=%.1f"
          + " search_us=%.1f apply_us=%.1f",
      shape, switchCount, reservationCount, networkHeapMib - initialHeapMib,
      measureHeapMib() - networkHeapMib, indexMillis, (double) linkCount / REPLACEMENT_COUNT,
      searchNanos / 1e3 / REPLACEMENT_COUNT, applyNanos / 1e3 / (2 * REPLACEMENT_COUNT));
  measureSnapshot();
}

void loadInventory(int switchCount, Shape shape) {
  Inventory inventory =
      SequentialAdmission.createInventory(
          new NetworkIndex(TopologyGenerator.generate(switchCount, 8, shape, 1).topology()));
  ByteString change = InventoryChanges.computeChange(state.getInventory(), inventory).toByteString();
  applyCommand(
      Command.newBuilder()
          .setInventoryChunk(InventoryChunk.newBuilder().setLast(true).setData(change)));
}

int drawSwitch() {
  double weight = random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
  int rank = Arrays.binarySearch(cumulativeWeights, weight);
  return switchesByRank.get(rank < 0 ? -rank - 1 : rank);
}

void addReservation(int number) {
  int source = drawSwitch();
  int destination =
      IntStream.generate(this::drawSwitch).filter(other -> other != source).findFirst().orElseThrow();
  PathQuery query =
      new PathQuery(source, destination, 1_000_000, link -> state.getBookings().hasCapacity(link, 1, List.of()));
  long startNanos = System.nanoTime();
  int[] links = ((PathResult.Found) finder.findPath(query, SequentialAdmission.ALL_LINKS_UP)).links();
  searchNanos += System.nanoTime() - startNanos;
  linkCount += links.length;
  applyWrite(
      number,
      Request.newBuilder()
          .setBandwidthMbps(1)
          .setDemand(
              StoredDemand.newBuilder()
                  .setSource(source)
                  .setDestination(destination)
                  .setMaxDelayMicros(query.maxDelayMicros()))
          .setInventoryRevision(state.getInventory().getRevision())
          .addCandidates(Route.newBuilder().addAllLinks(Arrays.stream(links).boxed().toList())));
}

/** Applies the request, and then the RETIRE command that follows its installation. */
void applyWrite(int number, Request.Builder request) {
  String id = "reservation-" + number;
  var before = state.findRecord(id);
  applyCommand(
      Command.newBuilder()
          .setRequest(request.setId(id).setRequestId(random.nextLong()).setCheckedIndex(logIndex)));
  var record = before == null ? state.findRecord(id) : state.getRecord(before.slot());
  applyCommand(
      Command.newBuilder()
          .setRetire(Revisions.newBuilder().addSlots(record.slot()).addRevisions(record.revision())));
}

void applyCommand(Command.Builder command) {
  ByteString bytes = command.build().toByteString();
  long startNanos = System.nanoTime();
  state.apply(++logIndex, bytes);
  applyNanos += System.nanoTime() - startNanos;
}

void measureSnapshot() throws IOException {
  ByteString.Output output = ByteString.newOutput();
  long startNanos = System.nanoTime();
  var snapshot = state.captureSnapshot();
  long capturedNanos = System.nanoTime();
  snapshot.writeTo(output);
  long writtenNanos = System.nanoTime();
  new ReservationStateMachine(1).readSnapshot(output.toByteString().newInput()).run();
  System.out.printf(
      " snapshot_mib=%d capture_ms=%.1f write_ms=%.0f read_ms=%.0f%n",
      output.size() >> 20, (capturedNanos - startNanos) / 1e6,
      (writtenNanos - capturedNanos) / 1e6, (System.nanoTime() - writtenNanos) / 1e6);
}

long measureHeapMib() {
  System.gc();
  return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20;
}
