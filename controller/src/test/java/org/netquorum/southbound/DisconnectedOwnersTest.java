package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two owners that reach only the leader still install their paths. */
class DisconnectedOwnersTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaderRelaysConfirmationsAndQueries(boolean losesFirstConfirmation) {
    DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);
    fixture.getController(1).disconnectedIds.add(2);
    fixture.getController(2).disconnectedIds.add(1);
    fixture.messageLoss = () -> losesFirstConfirmation;
    int slot = fixture.reserve(null, 100, 0, 1);
    fixture.events.runFor(100);
    fixture.messageLoss = () -> false;
    fixture.events.runFor(2000);
    assertTrue(fixture.records.get(slot).isConfirmed());
  }
}
