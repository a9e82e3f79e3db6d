package org.netquorum.reservation.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.netquorum.model.Demand;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.LegRole;

class RecordLoaderTest {
  private static final int RECORD_COUNT = 6 * RecordLoader.BATCH_SIZE + 7;

  private final DecisionFixture fixture = new DecisionFixture(RECORD_COUNT);
  private final ReplicaState state = fixture.state;

  @Test
  void snapshotOfManyBatchesRestoresRecordsIndexesAndLabels() throws IOException {
    for (int slot = 0; slot < RECORD_COUNT; slot++) {
      createRecord(slot);
    }
    ReplicaState loaded =
        DecisionFixture.readSnapshot(DecisionFixture.writeSnapshot(state)).getState();

    assertEquals(DecisionFixture.writeSnapshot(state), DecisionFixture.writeSnapshot(loaded));
    assertEquals(RECORD_COUNT, loaded.getBookings().getBookedMbps(0));
    assertEquals(RECORD_COUNT, loaded.getIndex().countOnLink(0));
    assertEquals(RECORD_COUNT, loaded.getIndex().countFromSwitch(0));
    assertEquals(RECORD_COUNT - 1, loaded.findSlot("r" + (RECORD_COUNT - 1)));
    assertEquals(state.findFreeLabels(new int[] {2})[0], loaded.findFreeLabels(new int[] {2})[0]);
  }

  @Test
  void invalidRecordInABatchFailsTheLoad() {
    createRecord(0);
    EncodedRecord record = state.viewRecord(0);
    RecordLoader loader = new RecordLoader(new DecisionFixture(RECORD_COUNT).state.store);
    assertThrows(
        RuntimeException.class,
        () -> {
          for (int count = 0; count < RecordLoader.BATCH_SIZE; count++) {
            loader.addRecord(record);
          }
          loader.finishLoading();
        });
  }

  private void createRecord(int slot) {
    int[] links = {0};
    fixture.writer.addCreate(
        slot,
        "r" + slot,
        new Demand(0, 1, 1000, null),
        state.findFreeBindingLabel(0),
        0,
        1,
        List.of(new NewPath(LegRole.FORWARD_PRIMARY, links, state.findFreeLabels(links), null)),
        /* isAwaited= */ false);
    state.applyDecision(fixture.writer.endDecision(), 1);
  }
}
