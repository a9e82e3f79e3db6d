package org.netquorum.reservation.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.model.DecisionCause;
import org.netquorum.model.Demand;
import org.netquorum.model.DownReason;
import org.netquorum.model.Gate;
import org.netquorum.model.LabelRule;
import org.netquorum.model.LegRole;
import org.netquorum.model.SegmentStack;
import org.netquorum.model.TableKind;
import org.netquorum.model.TrafficMatch;
import org.netquorum.reservation.wire.InventoryChunk;
import org.netquorum.reservation.wire.LostLabels;

class BlockFormatTest {
  private static final Demand DEMAND =
      new Demand(4, 5, 300, new TrafficMatch(1, 2, -1, 32, 0, 0, 3));
  private static final DecisionContext CONTEXT =
      new DecisionContext(DecisionCause.REQUEST, DecisionContext.NO_LINK, 3, 9);

  /**
   * The header, then one operation per line. Logs store these bytes, so they must stay readable.
   */
  private static final String BLOCK =
      """
      00 02 64 e807
      01 00 03 01 0900000000000000
      01 07 01 0a 01 00 02 0610 0811 00 808020 00 0405ac02 01 0102ffffffff0f2000000300 00 02c3a9 00
      04 07 02 00
      02 07 00 0b 02 00 01 0912 00 03 01 0813 01 050607 01 04 13 c180800c
      03 07 01 0c
      04 07 01
      05 08 01
      06 01 09
      07 07 00 01
      08 0100000000000000 feffffffffffffff 03 05
      09 da2ddc48a5ccdf75
      0a 02 01 021801
      0b 02 0100000000000000 03 0b 00
      0c 02 07 01 07
      0d 07 00 0b
      0e 021801
      10 07 00 01
      11
      12 08 02
      13 0700000000000000 0100000000000000 05
      14 8827
      15 06 080310011809
      16 08 0a06080610021864
      17 0405ac02 01 0102ffffffff0f2000000300 00
      18 07
      19
      1a
      00
      """;

  /**
   * What releases 0.2.0 and 0.3.0 logged. The former marked an awaited revision with its origin.
   */
  private static final String VERSION_1_BLOCK =
      """
      00 01 64 e807
      01 07 02 0a 00 02 0610 0811 808020 0405ac02 01 0102ffffffff0f20000003 02c3a9 00
      02 07 00 0b 00 01 0912
      03 07 02 0c
      04 07 02
      05 08
      06 01 09
      07 07 01
      08 0100000000000000 feffffffffffffff 03 05
      09 da2ddc48a5ccdf75
      0a 02 01 021801
      0b 02 0100000000000000 03 0b 00
      0c 02 07 01 07
      0d 07 0b
      0e 021801
      0f 07 01
      10 07 01
      11 00
      """;

  @Test
  void writerProducesTheStoredBytes() {
    BlockWriter writer = new BlockWriter();
    writer.startBlock(100, 1000);
    writer.addCreate(7, "é", DEMAND, 1 << 19, 10, new int[] {6, 8}, new int[] {16, 17}, true);
    writer.endDecision(CONTEXT);
    writer.addMove(
        7,
        11,
        List.of(
            new NewPath(LegRole.FORWARD_PRIMARY, new int[] {9}, new int[] {18}, null),
            new NewPath(
                LegRole.REVERSE_STANDBY,
                new int[] {8},
                new int[] {19},
                new SegmentStack(5, 6, 7),
                List.of(new NewPath.Allocation(4, 19, new LabelRule.Swap(6, 16))))),
        false);
    writer.addResize(7, 12, true);
    writer.addRelease(7, true);
    writer.addMarkDown(8, DownReason.NO_PATH);
    writer.addSupersede(1, 9);
    writer.addConfirm(7, LegRole.FORWARD_PRIMARY, 100);
    writer.addHistoryEntry(1, -2, 98, Outcome.NO_CAPACITY);
    writer.addCancellation(ReservationKeys.hashCancellation("a", 1));
    writer.addInventoryChunk(2, InventoryChunk.newBuilder().setLast(true).build(), true);
    writer.addRequestResult(2, 1, 3, 90, Outcome.APPLIED);
    writer.addRestorationResult(2, 7, 100, Outcome.CONFLICT);
    writer.addLowerBooking(7, LegRole.FORWARD_PRIMARY, 11);
    writer.addLostLabels(LostLabels.newBuilder().setLast(true).build());
    writer.addReinstallPath(7, LegRole.FORWARD_PRIMARY, 100);
    writer.addCloseNotices();
    writer.addSetDownReason(8, DownReason.NO_CAPACITY);
    writer.addMemoryEntry(7, 1, Outcome.NO_CAPACITY);
    writer.addAdvanceTime(5000);
    writer.addLearnedLimit(TableBookings.encodeLimit(3, TableKind.METERS, 9));
    writer.addSetGates(GateCodec.encodeGates(List.of(new Gate(6, Gate.State.CLOSED, 100))));
    writer.addSetDemand(DEMAND);
    writer.addKeepConfirmations(7);
    writer.addSwapLegs();
    writer.addRetireStandby();
    assertThrows(IllegalStateException.class, writer::finishBlock);
    writer.endDecision(new DecisionContext(DecisionCause.LINK_DOWN, 6, 2, 0));
    assertEquals(
        BLOCK.replaceAll("\\s", ""), HexFormat.of().formatHex(writer.finishBlock().toByteArray()));
  }

  @Test
  void raisedVersionKeepsItsEncoding() {
    BlockWriter writer = new BlockWriter();
    writer.startBlock(100, 1000);
    writer.addRaiseVersion(5);
    writer.endDecision();
    assertEquals(
        "000264e807000000001b0500", HexFormat.of().formatHex(writer.finishBlock().toByteArray()));
  }

  @Test
  void readerFindsEveryOperationOfVersion4() {
    assertEquals(
        Stream.of(Operation.values())
            .limit(Operation.RAISE_VERSION.ordinal())
            .filter(operation -> operation != Operation.TRUNCATE_PATH)
            .toList(),
        readOperations(BLOCK));
  }

  @Test
  void readerFindsEveryOperationOfVersion1() {
    assertEquals(
        List.of(Operation.values()).subList(0, Operation.CLOSE_NOTICES.ordinal() + 1),
        readOperations(VERSION_1_BLOCK));
  }

  @Test
  void blockOfVersion1HasNoTimeAndNoContext() {
    BlockReader reader = openBlock(VERSION_1_BLOCK);
    assertEquals(0, reader.getLeaderTimeMillis());
    assertTrue(reader.nextDecision());
    assertEquals(DecisionContext.UNKNOWN, reader.decodeContext());
    assertEquals(Operation.CREATE, reader.nextOperation());
    assertEquals(DEMAND, reader.decodeDemand());
    assertTrue(reader.isAwaited());
  }

  @Test
  void readerReturnsTheHeaderAndSkipsUnreadOperations() {
    BlockReader reader = openBlock(BLOCK);
    assertEquals(1000, reader.getLeaderTimeMillis());
    assertTrue(reader.nextDecision());
    assertEquals(CONTEXT, reader.decodeContext());
    assertEquals(Operation.CREATE, reader.nextOperation());
    assertEquals(DEMAND, reader.decodeDemand());
    assertTrue(reader.isAwaited());
    assertTrue(reader.nextDecision());
    assertEquals(101, reader.getSequence());
    assertFalse(reader.nextDecision());
  }

  @ParameterizedTest
  @CsvSource({
    "08 01, marker is 8",
    "00 03 01 00, version is 3",
    "00 02 01 00 7f, cause is 127",
    "00 02 01 00 00000000 02 07 00 0b 05, path count is 5",
    "00 02 01 00 00000000 02 07 00 0b 01 04, path role is 4",
    "00 01 01 00 7f, tag is 127",
    "00 01 01 00 05 08, a number exceeds",
    "00 01 01 00 09 0102 00, 8 bytes exceed",
    "00 01 01 00 02 07 00 0b 01 01 0912 00, path role is 1",
    "00 01 01 00 02 07 00 0b 00 ffffff7f 00, hop count is",
    "00 01 01 00 0c 02 07 01 7f 00, outcome is 127"
  })
  void malformedBlockIsRejected(String hex, String expectedMessage) {
    String message =
        assertThrows(IllegalStateException.class, () -> readOperations(hex)).getMessage();
    assertTrue(message.contains(expectedMessage), message);
  }

  private static List<Operation> readOperations(String hex) {
    BlockReader reader = openBlock(hex);
    List<Operation> operations = new ArrayList<>();
    while (reader.nextDecision()) {
      for (Operation operation = reader.nextOperation();
          operation != null;
          operation = reader.nextOperation()) {
        operations.add(operation);
      }
    }
    return operations;
  }

  private static BlockReader openBlock(String hex) {
    BlockReader reader = new BlockReader();
    reader.open(ByteString.fromHex(hex.replaceAll("\\s", "")));
    return reader;
  }
}
