package org.netquorum.migration;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.netquorum.migration.wire.LegacyCommand;
import org.netquorum.reservation.state.Outcome;
import org.netquorum.reservation.state.ReplicaState;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.state.WireValues;
import org.netquorum.reservation.wire.SnapshotHeader;
import org.netquorum.reservation.wire.StoredRecord;

/** Replays the random commands that {@code RecordCommands.java} applied with release 0.1.0. */
class LegacyReplayTest {
  private static final int NO_COMMAND = -1;

  @Test
  void replicaAndAdmissionReachEachSnapshotOfTheRelease() throws IOException {
    replayRecording(NO_COMMAND);
  }

  @Test
  void comparisonDetectsAnOmittedCommand() {
    assertThrows(AssertionError.class, () -> replayRecording(/* omittedCommandIndex= */ 100));
  }

  /** The outcome of a delayed command depends on when the release evicted earlier outcomes. */
  @Test
  void historyEvictsOutcomesAtTheCapacityOfTheRelease() {
    int capacity = 524_288;
    var machine = new ReservationStateMachine(1);
    var release = LegacyCommand.Request.newBuilder().setKind(LegacyCommand.Request.Kind.RELEASE);
    for (int index = 1; index <= capacity + 1; index++) {
      var command = LegacyCommand.newBuilder().setRequest(release.setRequestId(index)).build();
      new MigratingStateMachine(machine).apply(index, command.toByteString());
    }
    assertNull(machine.getState().findOutcome(1));
    assertEquals(Outcome.NOT_FOUND, machine.getState().findOutcome(2));
  }

  @Test
  void unknownEntryStopsTheReplica() {
    var machine = new MigratingStateMachine(new ReservationStateMachine(1));
    var error = assertThrows(IllegalStateException.class, () -> machine.apply(7, ByteString.EMPTY));
    assertTrue(error.getMessage().contains("log entry 7"), error.getMessage());
  }

  private void replayRecording(int omittedCommandIndex) throws IOException {
    InputStream file = getClass().getResourceAsStream("commands-0.1.0.gz");
    try (var input = new DataInputStream(new BufferedInputStream(new GZIPInputStream(file)))) {
      int snapshotCount = input.readInt();
      int commandCount = input.readInt();
      var fromEmptyState = new ReservationStateMachine(1);
      var fromSnapshot = new ReservationStateMachine(2);
      for (ReservationStateMachine machine : List.of(fromEmptyState, fromSnapshot)) {
        // The release's first snapshot: a delimited header without fields.
        machine.readSnapshot(new ByteArrayInputStream(new byte[1])).run();
      }
      SetMultimap<Integer, Integer> labelsSinceEmptyState = HashMultimap.create();
      for (int snapshotIndex = 0; snapshotIndex < snapshotCount; snapshotIndex++) {
        var migrating = new MigratingStateMachine(fromSnapshot);
        ReplicaState admissionState = migrating.copyState();
        SetMultimap<Integer, Integer> labelsSinceSnapshot = HashMultimap.create();
        for (int commandIndex = 0; commandIndex < commandCount; commandIndex++) {
          long logIndex = input.readLong();
          ByteString command = readBytes(input);
          if (commandIndex != omittedCommandIndex) {
            migrating.applyEntry(admissionState, logIndex, command);
            applyCommand(fromSnapshot, logIndex, command, labelsSinceSnapshot);
            applyCommand(fromEmptyState, logIndex, command, labelsSinceEmptyState);
          }
        }
        var expected = new ReservationStateMachine(2);
        expected.readSnapshot(readBytes(input).newInput()).run();
        assertSameState(expected, labelsSinceEmptyState, fromEmptyState);
        assertSameState(expected, labelsSinceSnapshot, fromSnapshot);
        for (int slot = 0; slot <= expected.getSlotLimit(); slot++) {
          assertEquals(
              describeRecord(expected.getState(), slot), describeRecord(admissionState, slot));
        }
        fromSnapshot = expected;
      }
      assertFalse(labelsSinceEmptyState.isEmpty());
    }
  }

  /**
   * Also tracks the labels that the ingress rules of removed switches push, which snapshots of the
   * release lack. They affect only the leader's later proposals, so replicas may differ in them.
   */
  private static void applyCommand(
      ReservationStateMachine machine,
      long logIndex,
      ByteString command,
      SetMultimap<Integer, Integer> labelsBySwitch) {
    var previousInventory = machine.getInventory();
    var recordsBySource =
        IntStream.range(0, machine.getSlotLimit())
            .mapToObj(machine.getState()::getRecord)
            .filter(Objects::nonNull)
            .collect(Collectors.groupingBy(record -> record.demand().source()));
    new MigratingStateMachine(machine).apply(logIndex, command);
    recordsBySource.forEach((source, records) -> {
      if (!previousInventory.isSwitchRemoved(source)
          && machine.getInventory().isSwitchRemoved(source)) {
        if (records.stream().anyMatch(record -> record.confirmedRevision() != 0)) {
          labelsBySwitch.removeAll(source);
        }
        records.stream()
            .flatMap(record -> record.paths().stream())
            .forEach(path -> labelsBySwitch.put(source, path.labels()[0]));
      }
    });
  }

  private static String describeRecord(ReplicaState state, int slot) {
    var record = state.getRecord(slot);
    return record == null ? "empty" : clearNewFields(WireValues.encodeRecord(record)).toString();
  }

  private static StoredRecord clearNewFields(StoredRecord record) {
    return record.toBuilder().clearLastHopCount().build();
  }

  private static List<StoredRecord> readRecords(InputStream input) throws IOException {
    List<StoredRecord> records = new ArrayList<>();
    while (input.available() > 0) {
      records.add(clearNewFields(StoredRecord.parseDelimitedFrom(input)));
    }
    return records;
  }

  /** Compares the records, labels, inventory, uploads and the outcome of each request. */
  private static void assertSameState(
      ReservationStateMachine expected,
      SetMultimap<Integer, Integer> expectedLostLabels,
      ReservationStateMachine actual)
      throws IOException {
    InputStream expectedInput = writeSnapshot(expected);
    InputStream actualInput = writeSnapshot(actual);
    // The release's snapshot only implies a lower bound of the last sequence number.
    assertTrue(actual.getLastSequence() >= expected.getLastSequence());
    var expectedHeader = readHeader(expectedInput).toBuilder();
    new TreeMap<>(expectedLostLabels.asMap())
        .forEach((switchIndex, labels) ->
            expectedHeader
                .addLostLabelsBuilder()
                .setSwitchIndex(switchIndex)
                .addAllLabels(new TreeSet<>(labels)));
    assertEquals(expectedHeader.build(), readHeader(actualInput));
    assertEquals(readRecords(expectedInput), readRecords(actualInput));
  }

  private static SnapshotHeader readHeader(InputStream input) throws IOException {
    return SnapshotHeader.parseDelimitedFrom(input).toBuilder().clearLastSequence().build();
  }

  private static InputStream writeSnapshot(ReservationStateMachine machine) throws IOException {
    ByteString.Output output = ByteString.newOutput();
    machine.captureSnapshot().writeTo(output);
    return output.toByteString().newInput();
  }

  private static ByteString readBytes(DataInputStream input) throws IOException {
    return ByteString.copyFrom(input.readNBytes(input.readInt()));
  }
}
