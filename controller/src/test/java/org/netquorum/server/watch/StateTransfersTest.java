package org.netquorum.server.watch;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import org.junit.jupiter.api.Test;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;

class StateTransfersTest {
  private final StateTransfers transfers = new StateTransfers(2500);

  @Test
  void oldestTransferEndsWhenTheCopiesRetainTooMuch() {
    var first = openAndChange(10);
    var second = openAndChange(10);
    assertDoesNotThrow(first::checkOpen);
    var third = openAndChange(10);
    assertEquals(Reason.OVERLOADED, assertThrows(ApiException.class, first::checkOpen).getReason());
    assertDoesNotThrow(second::checkOpen);
    assertDoesNotThrow(third::checkOpen);
  }

  @Test
  void completedTransfersDoNotEndASlowOne() {
    var slow = openAndChange(10);
    for (int count = 0; count < 100; count++) {
      openAndChange(10).close();
    }
    assertDoesNotThrow(slow::checkOpen);
  }

  @Test
  void onlyTransferContinuesAboveTheLimit() {
    assertDoesNotThrow(openAndChange(1000)::checkOpen);
  }

  private StateTransfers.Transfer openAndChange(int elementCount) {
    var transfer = transfers.openTransfer(elementCount);
    for (int count = 0; count < 1000; count++) {
      transfers.addChange(100);
    }
    return transfer;
  }
}
