import com.google.protobuf.ByteString;
import java.io.DataOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.TreeMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.zip.GZIPOutputStream;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.state.*;
import org.netquorum.reservation.wire.*;

/**
 * Applies random commands to the state machine of release 0.1.0, and records them with its
 * snapshots for LegacyReplayTest. It runs on the classes of that release:
 *
 * <pre>
 * java -cp 'CHECKOUT_OF_0.1.0/tools/target/lib/*' RecordCommands.java 1 10 500 commands-0.1.0.gz
 * </pre>
 *
 * The arguments are the seed, the number of snapshots, the commands per snapshot, and the file.
 */
class RecordCommands {
  /** The switches form a ring, in which link i connects switch i to switch i + 1. */
  static final int SWITCH_COUNT = 6;

  final ReservationStateMachine state = new ReservationStateMachine(1);
  final List<Command> recentCommands = new ArrayList<>();
  Random random;
  Command nextChunk;
  long index;

  void main(String[] arguments) throws IOException {
    random = new Random(Long.parseLong(arguments[0]));
    int snapshotCount = Integer.parseInt(arguments[1]);
    int commandCount = Integer.parseInt(arguments[2]);
    Map<String, Integer> outcomeCounts = new TreeMap<>();
    state.addCommandListener(
        new CommandListener() {
          @Override
          public void onRequestApplied(
              long index, Request request, Outcome outcome, ReservationRecord before) {
            outcomeCounts.merge(request.getKind() + " " + outcome, 1, Integer::sum);
          }

          @Override
          public void onChunkApplied(long index, InventoryChunk chunk, InventoryRefusal refusal) {
            String result = refusal == null ? "accepted" : refusal.getClass().getSimpleName();
            outcomeCounts.merge("chunk " + result, 1, Integer::sum);
          }
        });
    try (var output =
        new DataOutputStream(new GZIPOutputStream(new FileOutputStream(arguments[3])))) {
      output.writeInt(snapshotCount);
      output.writeInt(commandCount);
      for (int count = 1; count <= snapshotCount * commandCount; count++) {
        // The entries in between belong to other classes.
        index += 1 + random.nextInt(2);
        Command command = createCommand().setOriginId(1).build();
        recentCommands.addFirst(command);
        recentCommands.subList(Math.min(50, recentCommands.size()), recentCommands.size()).clear();
        state.apply(index, command.toByteString());
        output.writeLong(index);
        writeBytes(output, command.toByteString());
        if (count % commandCount == 0) {
          ByteString.Output snapshot = ByteString.newOutput();
          state.captureSnapshot().writeTo(snapshot);
          writeBytes(output, snapshot.toByteString());
        }
      }
    }
    System.out.println(outcomeCounts);
  }

  static void writeBytes(DataOutputStream output, ByteString bytes) throws IOException {
    output.writeInt(bytes.size());
    bytes.writeTo(output);
  }

  Command.Builder createCommand() {
    int percentile = random.nextInt(100);
    if (state.getInventory().getSwitchCount() == 0 || percentile < 4) {
      return createChunk();
    }
    if (percentile < 10) {
      return recentCommands.get(random.nextInt(recentCommands.size())).toBuilder();
    }
    return percentile < 22
        ? Command.newBuilder().setRestore(createRestore())
        : percentile < 40
            ? Command.newBuilder().setRetire(createConfirmations())
            : Command.newBuilder().setRequest(createRequest());
  }

  Request.Builder createRequest() {
    String id = "r" + random.nextInt(40);
    ReservationRecord record = state.findRecord(id);
    StoredDemand demand =
        record != null && random.nextInt(10) > 0
            ? WireValues.encodeDemand(record.demand())
            : createDemand();
    Request.Builder request =
        Request.newBuilder()
            .setKindValue(random.nextInt(5) / 2)
            .setId(id)
            .setRequestId(index)
            .setAttempt(1)
            .setCheckedIndex(Math.max(0, index - random.nextInt(80)))
            .setBandwidthMbps(50 * (1 + random.nextInt(4)))
            .setDemand(demand)
            .setInventoryRevision(selectInventoryRevision());
    if (random.nextInt(10) == 0) {
      request.setIndexBeforeRequest(random.nextLong(index));
    }
    return random.nextInt(8) > 0
        ? request.addAllCandidates(createRoutes(demand.getSource(), demand.getDestination()))
        : request.setRefusal(
            random.nextInt(4) == 0
                ? Refusal.newBuilder().setNoPath(true)
                : Refusal.newBuilder().addFullLinks(random.nextInt(2 * SWITCH_COUNT)));
  }

  StoredDemand createDemand() {
    int source = random.nextInt(SWITCH_COUNT);
    StoredDemand.Builder demand =
        StoredDemand.newBuilder()
            .setSource(source)
            .setDestination((source + 1 + random.nextInt(SWITCH_COUNT - 1)) % SWITCH_COUNT)
            .setMaxDelayMicros(1000);
    if (random.nextBoolean()) {
      demand.setMatch(
          StoredMatch.newBuilder()
              .setInPort(10)
              .setVlan(1 + random.nextInt(4))
              .setEgressPort(random.nextInt(20) == 0 ? 1 : 10 + random.nextInt(2)));
    }
    return demand.build();
  }

  List<Route> createRoutes(int source, int destination) {
    List<Route> routes = new ArrayList<>();
    for (int step : new int[] {1, SWITCH_COUNT - 1}) {
      Route.Builder route = Route.newBuilder();
      for (int current = source; current != destination; ) {
        int next = (current + step) % SWITCH_COUNT;
        route.addLinks(step == 1 ? 2 * current : 2 * next + 1);
        current = next;
      }
      if (route.getLinksList().stream().noneMatch(state.getInventory()::isLinkRemoved)) {
        routes.add(random.nextInt(routes.size() + 1), route.build());
      }
    }
    return routes;
  }

  Restore.Builder createRestore() {
    Restore.Builder restore = Restore.newBuilder().setInventoryRevision(selectInventoryRevision());
    for (int count = 0; count < 3; count++) {
      // Slot 0 moves so often that it reaches the limit of paths.
      ReservationRecord record = state.getRecord(random.nextBoolean() ? 0 : selectSlot());
      if (record != null) {
        restore.addChanges(
            Restore.Change.newBuilder()
                .setSlot(record.slot())
                .setExpectedRevision(record.revision() - (random.nextInt(8) == 0 ? 1 : 0))
                .addAllCandidates(
                    random.nextInt(3) == 0
                        ? List.of()
                        : createRoutes(record.demand().source(), record.demand().destination())));
      }
    }
    return restore;
  }

  Revisions.Builder createConfirmations() {
    Revisions.Builder confirmations = Revisions.newBuilder();
    for (int count = 0; count < 4; count++) {
      int slot = selectSlot();
      ReservationRecord record = state.getRecord(slot);
      boolean isCurrent = record != null && random.nextInt(4) > (slot == 0 ? 2 : 0);
      confirmations
          .addSlots(slot)
          .addRevisions(isCurrent ? record.revision() : index - random.nextInt(200));
    }
    return confirmations;
  }

  Command.Builder createChunk() {
    if (nextChunk != null) {
      Command chunk = nextChunk;
      nextChunk = null;
      return chunk.toBuilder();
    }
    InventoryChange change = createChange();
    ByteString data = change.toByteString();
    InventoryChunk.Builder chunk = InventoryChunk.newBuilder().setUploadId(index);
    if (change.getRemovedLinksCount() > 0) {
      return Command.newBuilder().setRemovalChunk(chunk.setLast(true).setData(data));
    }
    InventoryChunk first = chunk.setData(data.substring(0, 10)).build();
    chunk.setSequence(1).setLast(true).setData(data.substring(10));
    nextChunk = Command.newBuilder().setInventoryChunk(chunk).build();
    return Command.newBuilder().setInventoryChunk(first);
  }

  /** Removes a link or a switch of the complete ring, or sets up that ring with new capacities. */
  InventoryChange createChange() {
    InventoryChange.Builder change =
        InventoryChange.newBuilder().setBaseRevision(selectInventoryRevision());
    boolean isComplete = state.getInventory().getSwitchCount() > 0;
    for (int link = 0; isComplete && link < SWITCH_COUNT; link++) {
      isComplete = !state.getInventory().isLinkRemoved(2 * link);
    }
    if (isComplete && random.nextInt(3) == 0) {
      int removed = 1 + random.nextInt(SWITCH_COUNT - 1);
      change.addRemovedLinks(removed);
      if (random.nextBoolean()) {
        change.addRemovedSwitches(removed).addRemovedLinks(removed - 1);
      }
      return change.setReleasesReservations(random.nextBoolean()).build();
    }
    for (int item = 0; item < SWITCH_COUNT; item++) {
      change.addSwitchIndexes(item).addSwitchIds("s" + item).addDpids(item + 1).addRegions("r");
      change.addLinkIndexes(item).addLinkSwitches(item).addLinkSwitches((item + 1) % SWITCH_COUNT);
      change.addLinkPorts(1).addLinkPorts(2).addDelaysMicros(10);
      change.addCapacitiesMbps(random.nextInt(8) == 0 ? 900 : 1200);
    }
    return change.build();
  }

  int selectSlot() {
    return random.nextInt(state.getSlotLimit() + 1);
  }

  long selectInventoryRevision() {
    return random.nextInt(20) == 0 ? 0 : state.getInventory().getRevision();
  }
}
