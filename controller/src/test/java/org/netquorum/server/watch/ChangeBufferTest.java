package org.netquorum.server.watch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.List;
import org.junit.jupiter.api.Test;

class ChangeBufferTest {
  @Test
  void readsWholeVisibleEntriesAndReportsAGap() {
    ChangeBuffer<String> buffer = new ChangeBuffer<>(4, data -> Character.toString(data[0]));
    buffer.allocateChange(2, 1)[0] = 'a';
    buffer.allocateChange(3, 1)[0] = 'b';
    buffer.allocateChange(3, 1)[0] = 'c';
    buffer.allocateChange(5, 1)[0] = 'd';
    assertEquals(new ChangeBuffer.Batch<>(List.of("a", "b", "c"), 3), buffer.readChanges(1, 9, 2));
    assertEquals(new ChangeBuffer.Batch<>(List.of("b", "c"), 4), buffer.readChanges(2, 4, 10));
    buffer.allocateChange(6, 1)[0] = 'e';
    assertNull(buffer.readChanges(1, 9, 10));
    assertEquals(4, buffer.readChanges(2, 9, 10).changes().size());
    buffer.discardThrough(6);
    assertNull(buffer.readChanges(5, 9, 10));
  }
}
