package org.netquorum.emulator;

import static org.junit.jupiter.api.Assertions.*;
import static org.netquorum.emulator.Messages.*;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.projectfloodlight.openflow.protocol.*;
import org.projectfloodlight.openflow.protocol.match.*;
import org.projectfloodlight.openflow.types.*;

/** The controller's end of a connection without a socket. */
final class EmbeddedController {
  final EmbeddedChannel channel = new EmbeddedChannel();

  EmbeddedController(EmulatedNetwork network, int switchIndex, int controllerIndex) {
    ControllerConnection connection =
        new ControllerConnection(network.getHostedSwitch(switchIndex), controllerIndex, channel);
    channel.pipeline().addLast(connection).fireChannelActive();
    assertInstanceOf(OFHello.class, sendRequest(FACTORY.buildHello().build()));
  }

  static EmulatedNetwork createNetwork(int switchCount) {
    return new EmulatedNetwork(
        NetworkLayout.createInventory(createRing(switchCount)),
        _ -> true,
        List.of("c1", "c2"),
        new ManualRuntime());
  }

  void writeBytes(byte[] bytes) {
    channel.writeInbound(Unpooled.wrappedBuffer(bytes));
  }

  List<OFMessage> sendMessages(OFMessage... messages) {
    writeBytes(encodeMessages(messages));
    return readMessages();
  }

  OFMessage sendRequest(OFMessage request) {
    List<OFMessage> replies = sendMessages(request);
    assertEquals(1, replies.size(), replies::toString);
    return replies.getFirst();
  }

  void assertAccepted(byte[] command) {
    writeBytes(command);
    assertEquals(List.of(), readMessages());
  }

  void assertAccepted(OFMessage... commands) {
    assertEquals(List.of(), sendMessages(commands));
  }

  void assertRejected(int expectedType, int expectedCode, OFMessage request) {
    assertRejected(expectedType, expectedCode, encodeMessages(request));
  }

  void assertRejected(int expectedType, int expectedCode, byte[] request) {
    writeBytes(request);
    List<byte[]> frames = readFrames();
    assertEquals(1, frames.size());
    ByteBuf error = Unpooled.wrappedBuffer(frames.getFirst());
    assertEquals(OFType.ERROR, parseMessage(frames.getFirst()).getType());
    assertEquals(Unpooled.wrappedBuffer(request).getInt(4), error.getInt(4), "xid");
    assertEquals(
        List.of(expectedType, expectedCode),
        List.of(error.getUnsignedShort(8), error.getUnsignedShort(10)));
  }

  List<OFMessage> readMessages() {
    return readFrames().stream().map(Messages::parseMessage).toList();
  }

  List<byte[]> readFrames() {
    channel.runPendingTasks();
    List<byte[]> frames = new ArrayList<>();
    for (ByteBuf buffer = channel.readOutbound(); buffer != null; buffer = channel.readOutbound()) {
      while (buffer.isReadable()) {
        frames.add(
            ByteBufUtil.getBytes(
                buffer.readSlice(buffer.getUnsignedShort(buffer.readerIndex() + 2))));
      }
      buffer.release();
    }
    return frames;
  }
}
