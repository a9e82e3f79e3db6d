import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import org.netquorum.admission.SequentialAdmission;
import org.netquorum.history.NetworkIndex;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.DecisionCause;
import org.netquorum.model.Demand;
import org.netquorum.model.LegRole;
import org.netquorum.model.ReservationIndex;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.event.*;
import org.netquorum.reservation.request.ReservationFilter;
import org.netquorum.reservation.state.*;
import org.netquorum.reservation.wire.InventoryChunk;
import org.netquorum.routing.*;
import org.netquorum.topologyfile.Shape;
import org.netquorum.topologyfile.TopologyGenerator;

// Measures the reservation state machine and the path finder on one thread, without a cluster.
// Endpoints are Zipf-distributed and each reservation has 1 Mbit/s, so that all sizes accept all.
// A write is a reserve or a release with its confirmation. The blocks of a round are decided first,
// and then applied in sequence, as on a state thread. apply_us is that thread's CPU time.
//
//   java -XX:+UseCompactObjectHeaders -Xmx16g -cp 'build/lib/*' benchmarks/StateScaling.java \
//       SWITCHES RESERVATIONS SHAPE [per-hop]
//
// With -Devents=true, a second replica applies the same blocks without events, in alternation. The
// output then has their cost for writes and for moves, and the time of queries that scan them all.

static final int REPLACEMENT_COUNT = 100_000;

/** The first rounds fill the request history and warm up the compiler; the last one is reported. */
static final int ROUND_COUNT = 4;

/** The writes in flight at 100,000 writes/s, if a confirmation follows 40 ms after its write. */
static final int UNCONFIRMED_WRITE_COUNT = 4000;

/** The writes and confirmations of 0.5 ms at that rate. */
static final int DECISIONS_PER_BLOCK = 100;

static final int MOVE_COUNT = 150_000;
static final int ALTERNATION_BLOCK_COUNT = 100;
static final int CHUNK_BYTES = 128 << 10;
static final int ORIGIN_ID = 2;
static final DecisionContext REQUEST_CONTEXT =
    new DecisionContext(DecisionCause.REQUEST, DecisionContext.NO_LINK, ORIGIN_ID, /* tokenId= */ -1);
static final double ZIPF_EXPONENT = 0.8;

final SplittableRandom random = new SplittableRandom(1);
final ReservationStateMachine state = new ReservationStateMachine(1);
final ReservationStateMachine eventlessState = Boolean.getBoolean("events") ? new ReservationStateMachine(1) : null;
ReplicaState leaderState;
final BlockWriter writer = new BlockWriter();
final ArrayDeque<Confirmation> confirmations = new ArrayDeque<>();
final ArrayDeque<ByteString> blocks = new ArrayDeque<>();
final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
PathFinder finder;
List<Integer> switchesByRank;
double[] cumulativeWeights;
boolean hasSegments;
long logIndex;
long searchNanos;
long applyNanos;
long eventlessNanos;
long linkCount;
long allocatedBytes;
long logBytes;

record Confirmation(int slot, long revision) {}

void main(String[] arguments) throws IOException {
  int switchCount = Integer.parseInt(arguments[0]);
  int reservationCount = Integer.parseInt(arguments[1]);
  Shape shape = Shape.valueOf(arguments[2].toUpperCase(Locale.ROOT));
  hasSegments = arguments.length == 3;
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
  writer.addAdvanceTime(0);
  writer.endDecision();
  applyBlocks();
  leaderState = state.copyState();
  IntStream.range(0, reservationCount).forEach(this::addReservation);

  for (int round = 0; round < ROUND_COUNT; round++) {
    searchNanos = applyNanos = eventlessNanos = linkCount = allocatedBytes = logBytes = 0;
    for (int count = 0; count < REPLACEMENT_COUNT; count++) {
      int number = random.nextInt(reservationCount);
      int slot = leaderState.findSlot(formatId(number));
      writer.addRelease(slot,true);
      endWrite(number, slot);
      addReservation(number);
    }
    // A round is 10 s at 20,000 writes/s. The logged time ends the quarantine of freed labels.
    writer.addAdvanceTime(10_000);
    leaderState.applyDecision(writer.endDecision(), 0);
    applyBlocks();
  }
  if (state.getCounts().total() != reservationCount) {
    throw new IllegalStateException(state.getCounts() + ", expected " + reservationCount);
  }
  leaderState = null;
  double writeCount = 2.0 * REPLACEMENT_COUNT;
  System.out.printf(
      "%s switches=%d reservations=%d network_mib=%d reservations_mib=%d index_ms=%d links_per_path=%.1f"
          + " search_us=%.1f apply_us=%.2f apply_allocated_bytes=%.2f log_bytes=%.0f",
      shape, switchCount, reservationCount, networkHeapMib - initialHeapMib,
      measureHeapMib() - networkHeapMib, indexMillis, (double) linkCount / REPLACEMENT_COUNT,
      searchNanos / 1e3 / REPLACEMENT_COUNT, applyNanos / 1e3 / writeCount,
      allocatedBytes / writeCount, logBytes / writeCount);
  long copyStartNanos = System.nanoTime();
  leaderState = state.copyState();
  System.out.printf(" copy_ms=%.1f", (System.nanoTime() - copyStartNanos) / 1e6);
  measureFilters();
  if (eventlessState != null) {
    measureEvents();
  } else {
    measureRestoration();
  }
  measureSnapshot();
}

/** Prints the median CPU time to apply a move off the busiest switch, and its confirmation. */
void measureRestoration() {
  Inventory inventory = state.getInventory();
  confirmWrites(0);
  applyBlocks();
  double[] moveMicros = new double[4 * ROUND_COUNT];
  double[] confirmationMicros = new double[moveMicros.length];
  for (int round = 0; round < moveMicros.length; round++) {
    int failed =
        IntStream.range(0, inventory.getSwitchCount()).boxed().max(Comparator.comparingInt(this::countTransitPaths)).orElseThrow();
    for (ReservationRecord record : state.findRecordsOnLinks(inventory.getOutgoingLinks(failed))) {
      Demand demand = record.demand();
      var query = new PathQuery(demand.source(), demand.destination(), 1_000_000, link -> inventory.getTarget(link) != failed);
      if (demand.source() != failed
          && finder.findPath(query, SequentialAdmission.ALL_LINKS_UP) instanceof PathResult.Found(int[] links)) {
        confirmations.add(new Confirmation(record.slot(), writer.getSequence()));
        writer.addMove(record.slot(), 1, List.of(labelPath(demand, links)), false);
        leaderState.applyDecision(writer.endDecision(new DecisionContext(DecisionCause.LINK_DOWN, 0, ORIGIN_ID, 0)), 0);
        endBlockIfFull();
      }
    }
    int moveCount = confirmations.size();
    applyNanos = 0;
    applyBlocks();
    moveMicros[round] = applyNanos / 1e3 / moveCount;
    applyNanos = 0;
    confirmWrites(0);
    applyBlocks();
    confirmationMicros[round] = applyNanos / 1e3 / moveCount;
  }
  Arrays.sort(moveMicros);
  Arrays.sort(confirmationMicros);
  int middle = moveMicros.length / 2;
  System.out.printf(" move_us=%.2f confirmation_us=%.2f", moveMicros[middle], confirmationMicros[middle]);
}

int countTransitPaths(int switchIndex) {
  ReservationIndex index = state.getIndex();
  return Arrays.stream(state.getInventory().getOutgoingLinks(switchIndex)).map(index::countOnLink).sum()
      - index.countFromSwitch(switchIndex);
}

void measureEvents() {
  System.out.printf(" write_event_percent=%.1f", 100.0 * applyNanos / eventlessNanos - 100);
  for (int round = 0; round < ROUND_COUNT; round++) {
    applyNanos = eventlessNanos = 0;
    for (int slot = 0; slot < Math.min(MOVE_COUNT, leaderState.getSlotLimit()); slot++) {
      moveRecord(leaderState.getRecord(slot));
    }
    applyBlocks();
  }
  System.out.printf(" move_event_percent=%.1f", 100.0 * applyNanos / eventlessNanos - 100);
  BitSet switches = new BitSet();
  switches.set(switchesByRank.getLast());
  measureQuery("all", new EventFilter());
  measureQuery("history", new EventFilter().requireReservation(formatId(0)));
  measureQuery("switch", new EventFilter().requireElement(state.getInventory(), switches, 0));
}

/** Gives the record a new path on the same links, and confirms it. */
void moveRecord(ReservationRecord record) {
  if (record == null || !record.isConfirmed()) {
    return;
  }
  int[] links = record.getCurrentPath().links();
  long revision = writer.getSequence();
  writer.addMove(record.slot(), 1, List.of(labelPath(record.demand(), links)), false);
  leaderState.applyDecision(writer.endDecision(new DecisionContext(DecisionCause.LINK_DOWN, record.slot() % 100, ORIGIN_ID, 0)), 0);
  writer.addConfirm(record.slot(), LegRole.FORWARD_PRIMARY, revision);
  leaderState.applyDecision(writer.endDecision(), 0);
  endBlockIfFull();
}

/** Prints the time of the state thread and of the worker in the last of 5 queries. */
void measureQuery(String name, EventFilter filter) {
  String result = "";
  for (int count = 0; count < 5; count++) {
    long startNanos = threads.getCurrentThreadCpuTime();
    try (EventCapture capture = state.getState().getEvents().captureEvents()) {
      long capturedNanos = threads.getCurrentThreadCpuTime();
      int[] eventCount = {0};
      capture.visitEvents(filter, false, 0, _ -> ++eventCount[0] > 0);
      result =
          " %s_events=%d/%.2f+%.0fms"
              .formatted(name, eventCount[0], (capturedNanos - startNanos) / 1e6, (threads.getCurrentThreadCpuTime() - capturedNanos) / 1e6);
    }
  }
  System.out.print(result);
}

/** Prints the slowest of 20 pages of 1,000 for the busiest source, one of its links, and a state. */
void measureFilters() {
  Inventory inventory = state.getInventory();
  int busiest = switchesByRank.getFirst();
  String switchId = inventory.getSwitch(busiest).id();
  int port = inventory.getSourcePort(inventory.getOutgoingLinks(busiest)[0]);
  measureFilter("switch", new ReservationFilter(null, switchId, 0));
  measureFilter("port", new ReservationFilter(null, switchId, port));
  measureFilter("state", new ReservationFilter(ReservationIndex.State.DOWN, "", 0));
}

void measureFilter(String name, ReservationFilter filter) {
  long maxNanos = 0;
  for (int count = 0; count < 20; count++) {
    long startNanos = System.nanoTime();
    IntStream.range(0, state.getSlotLimit())
        .filter(filter.createSlotTest(state.getState()))
        .limit(1000)
        .forEach(state::getRecord);
    maxNanos = Math.max(maxNanos, System.nanoTime() - startNanos);
  }
  System.out.printf(" %s_page_ms=%.1f", name, maxNanos / 1e6);
}

void loadInventory(int switchCount, Shape shape) {
  Inventory inventory =
      SequentialAdmission.createInventory(
          new NetworkIndex(TopologyGenerator.generate(switchCount, 8, shape, 1).topology()));
  ByteString change = InventoryChanges.computeChange(state.getInventory(), inventory).toByteString();
  writer.startBlock(1, 0);
  for (int offset = 0; offset < change.size(); offset += CHUNK_BYTES) {
    int end = Math.min(change.size(), offset + CHUNK_BYTES);
    InventoryChunk.Builder chunk = InventoryChunk.newBuilder().setSequence(offset / CHUNK_BYTES);
    chunk.setLast(end == change.size()).setData(change.substring(offset, end));
    writer.addInventoryChunk(ORIGIN_ID, chunk.build(), true);
    writer.endDecision();
    applyBlocks();
  }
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
      new PathQuery(source, destination, 1_000_000, link -> leaderState.getBookings().hasCapacity(link, 1, List.of()));
  long startNanos = System.nanoTime();
  int[] links = ((PathResult.Found) finder.findPath(query, SequentialAdmission.ALL_LINKS_UP)).links();
  searchNanos += System.nanoTime() - startNanos;
  linkCount += links.length;
  int slot = leaderState.findFreeSlot();
  Demand demand = new Demand(source, destination, query.maxDelayMicros(), null);
  NewPath path = labelPath(demand, links);
  writer.addCreate(
      slot, formatId(number), demand, leaderState.findFreeBindingLabel(source), 0, 1, List.of(path), true);
  endWrite(number, slot);
}

NewPath labelPath(Demand demand, int[] links) {
  return hasSegments
      ? new SegmentLabeler(leaderState)
          .labelPath(demand, LegRole.FORWARD_PRIMARY, links, SplitPoints.findSplitHop(state.getInventory(), links))
      : new NewPath(LegRole.FORWARD_PRIMARY, links, leaderState.findFreeLabels(links), null);
}

String formatId(int number) {
  return "reservation-" + number;
}

/** Ends the decision of a write, and confirms an earlier write. */
void endWrite(int number, int slot) {
  long requestId = random.nextLong();
  long sequence = writer.getSequence();
  writer.addHistoryEntry(requestId, ReservationKeys.hashId(formatId(number)), sequence, Outcome.APPLIED);
  writer.addRequestResult(ORIGIN_ID, requestId, 0, sequence - UNCONFIRMED_WRITE_COUNT, Outcome.APPLIED);
  leaderState.applyDecision(writer.endDecision(REQUEST_CONTEXT), 0);
  confirmations.add(new Confirmation(slot, sequence));
  confirmWrites(UNCONFIRMED_WRITE_COUNT);
  endBlockIfFull();
}

void confirmWrites(int remainingCount) {
  while (confirmations.size() > remainingCount) {
    Confirmation oldest = confirmations.remove();
    writer.addConfirm(oldest.slot(), LegRole.FORWARD_PRIMARY, oldest.revision());
    leaderState.applyDecision(writer.endDecision(), 0);
    endBlockIfFull();
  }
}

void endBlockIfFull() {
  if (writer.getDecisionCount() >= DECISIONS_PER_BLOCK) {
    endBlock();
  }
}

void endBlock() {
  blocks.add(writer.finishBlock());
  logBytes += writer.getByteCount();
  writer.startBlock(writer.getSequence(), System.currentTimeMillis());
}

void applyBlocks() {
  endBlock();
  while (!blocks.isEmpty()) {
    List<ByteString> batch = Stream.generate(blocks::remove).limit(Math.min(blocks.size(), ALTERNATION_BLOCK_COUNT)).toList();
    // Both replicas then find their blocks in the cache.
    List<ByteString> timelessBatch = eventlessState == null ? List.of() : batch.stream().map(this::removeTime).toList();
    boolean isEventlessFirst = logIndex / ALTERNATION_BLOCK_COUNT % 2 == 0;
    eventlessNanos += isEventlessFirst ? applyBatch(eventlessState, timelessBatch) : 0;
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    applyNanos += applyBatch(state, batch);
    allocatedBytes += threads.getCurrentThreadAllocatedBytes() - startBytes;
    eventlessNanos += isEventlessFirst ? 0 : applyBatch(eventlessState, timelessBatch);
    logIndex += batch.size();
  }
}

/** Returns the CPU time. */
long applyBatch(ReservationStateMachine replica, List<ByteString> batch) {
  long startNanos = threads.getCurrentThreadCpuTime();
  for (int index = 0; index < batch.size(); index++) {
    replica.apply(logIndex + 1 + index, batch.get(index));
  }
  return threads.getCurrentThreadCpuTime() - startNanos;
}

/** A block without a time has no events. The time is its fourth varint. */
ByteString removeTime(ByteString block) {
  byte[] data = block.toByteArray();
  for (int offset = 0, varintCount = 0; varintCount < 4; offset++) {
    boolean isLastByte = data[offset] >= 0;
    data[offset] &= (byte) (varintCount == 3 ? 0x80 : 0xff);
    varintCount += isLastByte ? 1 : 0;
  }
  return ByteString.copyFrom(data);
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
