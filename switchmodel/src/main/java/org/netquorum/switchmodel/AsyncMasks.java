package org.netquorum.switchmodel;

import io.netty.buffer.ByteBuf;

/** The reasons for which one connection receives asynchronous messages. */
public final class AsyncMasks {
  /** For a master and then a slave: PACKET_IN, PORT_STATUS and FLOW_REMOVED. */
  private final int[] reasonMasks = {0b11, 0, -1, -1, -1, 0};

  public void applySetAsync(ByteBuf message) {
    ErrorCode.BAD_LENGTH.require(message.writerIndex() == 32);
    for (int index = 0; index < reasonMasks.length; index++) {
      reasonMasks[index] = message.getInt(OpenFlow.HEADER_LENGTH + 4 * index);
    }
  }

  public boolean allowsMessage(int type, int reason, boolean isSlave) {
    int index =
        switch (type) {
          case OpenFlow.PACKET_IN -> 0;
          case OpenFlow.PORT_STATUS -> 2;
          default -> 4;
        };
    return (reasonMasks[index + (isSlave ? 1 : 0)] & 1 << reason) != 0;
  }
}
