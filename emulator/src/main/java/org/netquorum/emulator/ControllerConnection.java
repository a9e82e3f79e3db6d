package org.netquorum.emulator;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.netquorum.switchmodel.AsyncMasks;
import org.netquorum.switchmodel.ErrorCode;
import org.netquorum.switchmodel.MultipartReply;
import org.netquorum.switchmodel.OpenFlow;
import org.netquorum.switchmodel.TableQueries;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One OpenFlow connection of a switch. All replies to one read leave in one write. */
final class ControllerConnection extends ByteToMessageDecoder {
  private static final Logger LOGGER = LoggerFactory.getLogger(ControllerConnection.class);
  private static final int MAX_DEFERRED_BYTES = 8 << 20;
  private static final int ONF_EXPERIMENTER = 0x4f4e4600;
  private static final int ONF_ROLE_STATUS = 1911;

  /** The experimenter id and subtype of a message that is accepted and ignored. */
  private static final long NICIRA_SET_CONTROLLER_ID = 0x0000_2320_0000_0014L;

  final EmulatedSwitch device;
  final int controllerIndex;

  /** Completes with true on the controller's HELLO, or with false on an earlier close. */
  final CompletableFuture<Boolean> handshake = new CompletableFuture<>();

  int role = OpenFlow.ROLE_EQUAL;

  /** The generation of the last accepted MASTER or SLAVE request, or -1. */
  long generation = -1;

  private final Channel channel;
  private boolean established;
  private final AsyncMasks asyncMasks = new AsyncMasks();
  private boolean closed;
  private long closeNanos;
  private long lastReadNanos = System.nanoTime();
  private @Nullable ByteBuf output;

  /** The requests that wait for the rule change limit, each after its time of arrival. */
  private @Nullable ByteBuf deferredRequests;

  ControllerConnection(EmulatedSwitch device, int controllerIndex, Channel channel) {
    this.device = device;
    this.controllerIndex = controllerIndex;
    this.channel = channel;
  }

  boolean isEstablished() {
    return established && !closed;
  }

  boolean isClosed() {
    return closed;
  }

  long getCloseNanos() {
    return closeNanos;
  }

  /** Returns the time of the last read, or of the connection attempt if there was none. */
  long getLastReadNanos() {
    return lastReadNanos;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    // One version bitmap element that offers only OpenFlow 1.3.
    startMessage(OpenFlow.HELLO, 16, 0).writeShort(1).writeShort(8).writeInt(1 << OpenFlow.VERSION);
    flush();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    lastReadNanos = System.nanoTime();
    while (!closed && input.readableBytes() >= OpenFlow.HEADER_LENGTH) {
      int offset = input.readerIndex();
      int length = input.getUnsignedShort(offset + 2);
      if (length < OpenFlow.HEADER_LENGTH) {
        close();
      } else if (length > input.readableBytes()) {
        return;
      } else {
        input.skipBytes(length);
        receiveMessage(input, offset, length);
      }
    }
    if (closed) {
      input.skipBytes(input.readableBytes());
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    discardSomeReadBytes();
    flush();
    updateReading();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    updateReading();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      LOGGER.warn(
          "closing the connection of switch {} to {}: {}",
          device.network.inventory.getSwitch(device.index).id(),
          channel.remoteAddress(),
          cause.toString());
    }
    close();
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    close();
  }

  void close() {
    if (!closed) {
      flush();
      closed = true;
      closeNanos = System.nanoTime();
      handshake.complete(false);
      deferredRequests = null;
      device.connections.remove(this);
      channel.close();
    }
  }

  void sendEchoRequest() {
    startMessage(OpenFlow.ECHO_REQUEST, 8, 0);
    flush();
  }

  /** Tells a master that another controller's request has demoted it. */
  void sendRoleStatus() {
    startMessage(OpenFlow.EXPERIMENTER, 32, 0)
        .writeInt(ONF_EXPERIMENTER)
        .writeInt(ONF_ROLE_STATUS)
        .writeInt(role)
        .writeInt(0)
        .writeLong(device.getGeneration());
    flush();
  }

  /** Queues a PORT_STATUS until the next {@link #flush}, unless {@code reason} is masked. */
  void writePortStatus(int reason, int port) {
    if (asyncMasks.allowsMessage(OpenFlow.PORT_STATUS, reason, role == OpenFlow.ROLE_SLAVE)) {
      PortQueries.writePort(
          startMessage(OpenFlow.PORT_STATUS, 80, 0).writeLong((long) reason << 56), device, port);
    }
  }

  /** Sends a message unless {@code reason} is masked. Those of one loop iteration share a write. */
  void sendAsyncMessage(int type, int reason, ByteBuf message) {
    if (asyncMasks.allowsMessage(type, reason, role == OpenFlow.ROLE_SLAVE)) {
      // Whoever has begun the output flushes it.
      if (output == null) {
        channel.eventLoop().execute(this::flush);
      }
      getOutput().writeBytes(message, 0, message.writerIndex());
    }
  }

  void flush() {
    if (output != null) {
      ByteBuf messages = output;
      output = null;
      channel.writeAndFlush(messages, channel.voidPromise());
    }
  }

  /** Stops reading while replies or deferred requests are backed up, which bounds both. */
  private void updateReading() {
    boolean reads =
        channel.isWritable()
            && (deferredRequests == null || deferredRequests.readableBytes() < MAX_DEFERRED_BYTES);
    if (reads != channel.config().isAutoRead()) {
      channel.config().setAutoRead(reads);
    }
  }

  private void receiveMessage(ByteBuf input, int offset, int length) {
    int type = input.getUnsignedByte(offset + 1);
    if (!established) {
      receiveHello(input, offset, length);
    } else if (deferredRequests != null && type != OpenFlow.ECHO_REQUEST) {
      deferredRequests.writeLong(lastReadNanos).writeBytes(input, offset, length);
    } else if (acquirePermit(type, lastReadNanos)) {
      executeRequest(input, offset, length);
    } else {
      deferredRequests =
          Unpooled.buffer().writeLong(lastReadNanos).writeBytes(input, offset, length);
    }
  }

  /** Returns whether a message may execute now; if not, schedules the deferred requests. */
  private boolean acquirePermit(int type, long arrivalNanos) {
    long delayNanos = OpenFlow.isTableChange(type) ? device.acquireChangePermit(arrivalNanos) : 0;
    if (delayNanos > 0) {
      channel
          .eventLoop()
          .schedule(
              this::executeDeferredRequests, Math.max(delayNanos, 1_000_000), TimeUnit.NANOSECONDS);
    }
    return delayNanos == 0;
  }

  private void executeDeferredRequests() {
    ByteBuf requests = deferredRequests;
    if (requests == null) {
      return;
    }
    while (requests.isReadable()) {
      int offset = requests.readerIndex() + Long.BYTES;
      if (!acquirePermit(
          requests.getUnsignedByte(offset + 1), requests.getLong(offset - Long.BYTES))) {
        break;
      }
      int length = requests.getUnsignedShort(offset + 2);
      executeRequest(requests.skipBytes(Long.BYTES + length), offset, length);
    }
    deferredRequests = requests.isReadable() ? requests.discardSomeReadBytes() : null;
    flush();
    updateReading();
  }

  private void receiveHello(ByteBuf input, int offset, int length) {
    boolean hasBitmap = length >= 16 && input.getShort(offset + 8) == 1;
    boolean compatible =
        hasBitmap
            ? (input.getInt(offset + 12) & 1 << OpenFlow.VERSION) != 0
            : input.getUnsignedByte(offset) >= OpenFlow.VERSION;
    if (compatible && input.getByte(offset + 1) == OpenFlow.HELLO) {
      established = true;
      handshake.complete(true);
      device.connections.add(this);
    } else {
      OpenFlow.writeError(getOutput(), ErrorCode.HELLO_INCOMPATIBLE, input.slice(offset, length));
      close();
    }
  }

  private void executeRequest(ByteBuf input, int offset, int length) {
    int type = input.getUnsignedByte(offset + 1);
    int outputOffset = output == null ? 0 : output.writerIndex();
    try {
      ErrorCode.BAD_VERSION.require(input.getByte(offset) == OpenFlow.VERSION);
      if (OpenFlow.isTableChange(type) || type == OpenFlow.PACKET_OUT) {
        ErrorCode.IS_SLAVE.require(role != OpenFlow.ROLE_SLAVE);
        device.executeCommand(this, input.slice(offset, length));
      } else {
        answerRequest(type, input, offset, length);
      }
    } catch (ErrorCode.RejectedException exception) {
      if (OpenFlow.isTableChange(type)) {
        device.network.recorder.countRejectedCommand();
      }
      getOutput().writerIndex(outputOffset);
      OpenFlow.writeError(getOutput(), exception.error, input.slice(offset, length));
    }
  }

  private void answerRequest(int type, ByteBuf input, int offset, int length) {
    int xid = input.getInt(offset + 4);
    switch (type) {
      case OpenFlow.ECHO_REQUEST ->
          startMessage(OpenFlow.ECHO_REPLY, length, xid).writeBytes(input, offset + 8, length - 8);
      case OpenFlow.BARRIER_REQUEST -> {
        if (device.withheldBarrierCount > 0) {
          device.withheldBarrierCount--;
        } else {
          startMessage(OpenFlow.BARRIER_REPLY, 8, xid);
        }
      }
      case OpenFlow.MULTIPART_REQUEST -> answerMultipart(input.slice(offset, length));
      case OpenFlow.ROLE_REQUEST -> {
        ErrorCode.BAD_LENGTH.require(length == 24);
        device.requestRole(this, input.getInt(offset + 8), input.getLong(offset + 16));
        startMessage(OpenFlow.ROLE_REPLY, 24, xid)
            .writeInt(role)
            .writeInt(0)
            .writeLong(device.getGeneration());
      }
      // No buffers, 254 tables, and the capabilities FLOW_STATS and PORT_STATS.
      case OpenFlow.FEATURES_REQUEST ->
          startMessage(OpenFlow.FEATURES_REPLY, 32, xid)
              .writeLong(device.datapathId)
              .writeInt(0)
              .writeInt(OpenFlow.TABLE_COUNT << 24)
              .writeInt(5)
              .writeInt(0);
      case OpenFlow.SET_ASYNC -> asyncMasks.applySetAsync(input.slice(offset, length));
      case OpenFlow.GET_CONFIG_REQUEST ->
          startMessage(OpenFlow.GET_CONFIG_REPLY, 12, xid).writeInt(0);
      case OpenFlow.HELLO, OpenFlow.ERROR, OpenFlow.ECHO_REPLY, OpenFlow.SET_CONFIG -> {}
      case OpenFlow.EXPERIMENTER ->
          ErrorCode.BAD_EXPERIMENTER.require(
              length == 24 && input.getLong(offset + 8) == NICIRA_SET_CONTROLLER_ID);
      default -> throw new ErrorCode.RejectedException(ErrorCode.BAD_MESSAGE_TYPE);
    }
  }

  private void answerMultipart(ByteBuf request) {
    MultipartReply reply = new MultipartReply(request, getOutput());
    switch (reply.type) {
      case MultipartReply.PORT_DESCRIPTION -> PortQueries.writePorts(device, reply);
      case MultipartReply.PORT_STATISTICS ->
          PortQueries.writePortStatistics(device, MultipartReply.readSelector(request), reply);
      default -> TableQueries.writeEntries(device.model, request, reply);
    }
    reply.finish();
  }

  private ByteBuf startMessage(int type, int length, int xid) {
    return OpenFlow.writeHeader(getOutput(), type, length, xid);
  }

  private ByteBuf getOutput() {
    if (output == null) {
      output = channel.alloc().ioBuffer(256);
    }
    return output;
  }
}
