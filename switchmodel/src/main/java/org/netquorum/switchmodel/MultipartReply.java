package org.netquorum.switchmodel;

import io.netty.buffer.ByteBuf;

/** Writes the reply to one multipart request, in as many messages as the 64 KiB limit requires. */
public final class MultipartReply {
  public static final int PORT_STATISTICS = 4;
  public static final int PORT_DESCRIPTION = 13;

  private static final int FLAG_MORE = 1;

  public final int type;
  private final ByteBuf output;
  private final int xid;
  private int messageOffset;

  /** Starts the reply. If the request is rejected, the caller discards the partial output. */
  public MultipartReply(ByteBuf request, ByteBuf output) {
    ErrorCode.BAD_LENGTH.require(request.writerIndex() >= 16);
    this.output = output;
    type = request.getUnsignedShort(8);
    xid = request.getInt(4);
    startMessage();
  }

  /** Returns the port, meter or group that {@code request} selects. */
  public static int readSelector(ByteBuf request) {
    ErrorCode.BAD_LENGTH.require(request.writerIndex() == 24);
    return request.getInt(16);
  }

  /** Returns the buffer for an entry of at most {@code maxLength} bytes. */
  public ByteBuf startEntry(int maxLength) {
    if (output.writerIndex() - messageOffset + maxLength > OpenFlow.MAX_MESSAGE_LENGTH) {
      output.setShort(messageOffset + 10, FLAG_MORE);
      finish();
      startMessage();
    }
    return output;
  }

  public void finish() {
    OpenFlow.finishMessage(output, messageOffset);
  }

  private void startMessage() {
    messageOffset = output.writerIndex();
    OpenFlow.writeHeader(output, OpenFlow.MULTIPART_REPLY, 0, xid).writeShort(type).writeZero(6);
  }
}
