import org.netquorum.api.*;
import org.netquorum.client.NetquorumClient;
import org.netquorum.client.Watch;
import org.netquorum.emulator.ClusterFile;

// Starts many watches of reservations at once, on a cluster that `bench` has filled, and prints how
// long they take to be up to date. Run `bench` beside it for the effect on writes. After SECONDS,
// when the writes must have ended, it compares the watchers with a listing, and exits with 1 if one
// differs. Only the first full watcher keeps its state; the resumed ones are not filtered.
//
//   java -Xmx8g -cp 'build/lib/*' benchmarks/Watchers.java DIRECTORY FILTERED RESUMED FULL SECONDS

static final int WATCHES_PER_CLIENT = 50;
static final Duration RESUMPTION_GAP = Duration.ofSeconds(3);

static final class Watcher implements Consumer<ReservationEvents> {
  final String kind;
  final WatchReservationsRequest request;
  final NavigableMap<String, Long> revisionsById;
  final long startNanos = System.nanoTime();
  volatile double completeSeconds = Double.POSITIVE_INFINITY;
  volatile long resumeIndex;
  volatile long eventCount;
  volatile int resetCount;

  Watcher(String kind, String idPrefix, long resumeIndex, boolean keepsState) {
    this.kind = kind;
    request =
        WatchReservationsRequest.newBuilder()
            .setIdPrefix(idPrefix)
            .setResumeIndex(resumeIndex)
            .build();
    revisionsById = keepsState ? new TreeMap<>() : null;
  }

  @Override
  public synchronized void accept(ReservationEvents events) {
    resetCount += events.getReset() ? 1 : 0;
    eventCount += events.getChangedCount() + events.getReleasedIdsCount();
    if (revisionsById != null) {
      if (events.getReset()) {
        revisionsById.clear();
      }
      events.getReleasedIdsList().forEach(revisionsById::remove);
      events
          .getChangedList()
          .forEach(changed -> revisionsById.put(changed.getId(), changed.getRevision()));
    }
    if (events.getResumeIndex() != 0) {
      resumeIndex = events.getResumeIndex();
      completeSeconds = Math.min(completeSeconds, (System.nanoTime() - startNanos) / 1e9);
    }
  }

  synchronized boolean differsFrom(NavigableMap<String, Long> listed) {
    String prefix = request.getIdPrefix();
    return revisionsById != null
        && !revisionsById.equals(listed.subMap(prefix, prefix + Character.MAX_VALUE));
  }
}

void main(String[] arguments) throws Exception {
  ClusterFile cluster = ClusterFile.read(Path.of(arguments[0]));
  int filteredCount = Integer.parseInt(arguments[1]);
  int resumedCount = Integer.parseInt(arguments[2]);
  int fullCount = Integer.parseInt(arguments[3]);
  NetquorumClient reader = cluster.createClientBuilder().build();
  List<Reservation> samples =
      reader
          .listReservations(ListReservationsRequest.newBuilder().setPageSize(10_000).build())
          .getReservationsList();
  long resumeIndex = resumedCount == 0 ? 0 : readResumeIndex(reader, samples.getFirst().getId());
  Thread.sleep(RESUMPTION_GAP);

  Random random = new Random(1);
  List<Watcher> watchers = new ArrayList<>();
  for (int index = 0; index < filteredCount; index++) {
    String id = samples.get(random.nextInt(samples.size())).getId();
    watchers.add(new Watcher("filtered", id.substring(0, id.length() - index % 2), 0, true));
  }
  for (int index = 0; index < resumedCount; index++) {
    watchers.add(new Watcher("resumed", "", resumeIndex, false));
  }
  for (int index = 0; index < fullCount; index++) {
    watchers.add(new Watcher("full", "", 0, index == 0));
  }
  NetquorumClient client = reader;
  for (int index = 0; index < watchers.size(); index++) {
    if (index % WATCHES_PER_CLIENT == 0) {
      client = cluster.createClientBuilder().build();
    }
    Watch watch = client.watchReservations(watchers.get(index).request, watchers.get(index));
    watch.getTermination().whenComplete((_, failure) -> IO.println("a watch ended: " + failure));
  }
  IO.println("started " + watchers.size() + " watches");
  Thread.sleep(Duration.ofSeconds(Long.parseLong(arguments[4])));

  watchers.stream()
      .collect(Collectors.groupingBy(watcher -> watcher.kind))
      .forEach(this::printSummary);
  NavigableMap<String, Long> listed = new TreeMap<>();
  reader.forEachReservation(
      reservation -> listed.put(reservation.getId(), reservation.getRevision()));
  long differentCount = watchers.stream().filter(watcher -> watcher.differsFrom(listed)).count();
  IO.println(
      differentCount + " watchers differ from the listing of " + listed.size() + " reservations");
  System.exit(differentCount == 0 ? 0 : 1);
}

long readResumeIndex(NetquorumClient client, String idPrefix) throws InterruptedException {
  Watcher watcher = new Watcher("filtered", idPrefix, 0, false);
  try (Watch _ = client.watchReservations(watcher.request, watcher)) {
    while (watcher.resumeIndex == 0) {
      Thread.sleep(10);
    }
  }
  return watcher.resumeIndex;
}

void printSummary(String kind, List<Watcher> watchers) {
  double[] seconds =
      watchers.stream().mapToDouble(watcher -> watcher.completeSeconds).sorted().toArray();
  IO.println(
      "%d %s watchers: up to date after %.1f s (median), %.1f s (last); %d resets, %d events"
          .formatted(
              seconds.length,
              kind,
              seconds[seconds.length / 2],
              seconds[seconds.length - 1],
              watchers.stream().mapToInt(watcher -> watcher.resetCount).sum(),
              watchers.stream().mapToLong(watcher -> watcher.eventCount).sum()));
}
