package org.netquorum.southbound.openflow;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.ssl.SslContextBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FramingTest implements SwitchConnection.Handler {
  private static final String BARRIER_REPLY = "0415000800000007";

  private final List<Integer> receivedXids = new ArrayList<>();
  private int closeCount;

  @Override
  public void onMessage(int xid, SwitchMessage message) {
    receivedXids.add(xid);
  }

  @Override
  public void onClosed() {
    closeCount++;
  }

  private EmbeddedChannel openChannel() throws Exception {
    EmbeddedChannel channel = new EmbeddedChannel(false, false);
    channel
        .pipeline()
        .addLast(new OpenFlowChannel(channel, _ -> this, new UnsentBytesLimiter(Long.MAX_VALUE)));
    channel.register();
    return channel;
  }

  /** Returns one valid message of each kind that has a variable structure. */
  private static List<byte[]> createValidMessages() {
    ByteBuf flow = Unpooled.buffer().writeZero(48);
    FlowRule rule =
        IngressRules.createRule(
            new Pipeline(Dialect.OPEN_VSWITCH, 100),
            new FlowMatch(3, 0, 9, 0x0a000001, 32, 0x0b000000, 8),
            4,
            7,
            new int[] {16},
            2,
            0);
    MatchCodec.writeMatch(rule.match(), flow);
    InstructionCodec.writeInstructions(rule.instructions(), flow);
    flow.setShort(0, flow.writerIndex()).setShort(12, rule.match().getPriority());
    flow.setLong(24, WireFormat.COOKIE_MARKER);
    return List.of(
        createMessage(0, "0001000800000010"),
        createMessage(1, "0001000a"),
        createMessage(4, "4f4e460000000777" + "00".repeat(16)),
        createMessage(6, "00".repeat(24)),
        createMessage(12, "00".repeat(72)),
        createMessage(25, "00".repeat(16)),
        createMessage(19, "0001000000000000" + ByteBufUtil.hexDump(flow).repeat(2)),
        createMessage(19, "0004000000000000" + "00".repeat(112)),
        createMessage(19, "000a000000000000" + "0018000100000001" + "00010010" + "00".repeat(12)),
        createMessage(19, "000d000000000000" + "00".repeat(128)));
  }

  private static byte[] createMessage(int type, String bodyHex) {
    return HexFormat.of()
        .parseHex("04%02x%04x%08x%s".formatted(type, 8 + bodyHex.length() / 2, type, bodyHex));
  }

  @Test
  void messagesAreReassembledFromAnySegmentation() throws Exception {
    ByteBuf stream = Unpooled.buffer();
    createValidMessages().forEach(stream::writeBytes);
    for (int segmentBytes = 1; segmentBytes <= stream.readableBytes(); segmentBytes++) {
      receivedXids.clear();
      EmbeddedChannel channel = openChannel();
      for (ByteBuf rest = stream.slice(); rest.isReadable(); ) {
        channel.writeInbound(rest.readBytes(Math.min(segmentBytes, rest.readableBytes())));
      }
      assertEquals(List.of(0, 1, 4, 6, 12, 25, 19, 19, 19, 19), receivedXids);
      assertTrue(channel.isOpen());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0415000000000001", // length below the header's
        "0115000800000001", // OpenFlow 1.0
        "040c000800000001", // port status without a body
        "0413001800000001000a0000000000000000000000000000" // meter of length 0
      })
  void malformedMessageClosesTheConnectionAndHidesWhatFollows(String hex) throws Exception {
    EmbeddedChannel channel = openChannel();
    channel.writeInbound(
        Unpooled.wrappedBuffer(HexFormat.of().parseHex(BARRIER_REPLY + hex + BARRIER_REPLY)));
    assertFalse(channel.isOpen());
    assertEquals(List.of(7), receivedXids);
    assertEquals(1, closeCount);
  }

  @Test
  void closedConnectionReleasesItsPartialInputAndUnflushedOutput() throws Exception {
    var allocator = new UnpooledByteBufAllocator(false);
    EmbeddedChannel channel = openChannel();
    channel.config().setAllocator(allocator);
    OpenFlowChannel connection = channel.pipeline().get(OpenFlowChannel.class);
    channel.writeInbound(
        allocator.buffer().writeBytes(HexFormat.of().parseHex(BARRIER_REPLY + "0415")));
    connection.send(1, ControllerMessage.Request.ECHO);
    channel.close();
    connection.send(2, ControllerMessage.Request.ECHO);
    assertEquals(List.of(7), receivedXids);
    assertEquals(0, allocator.metric().usedHeapMemory() + allocator.metric().usedDirectMemory());
  }

  @Test
  void closedTlsConnectionDiscardsItsBacklogWithoutWaitingForTheSwitch() throws Exception {
    EmbeddedChannel channel = openChannel();
    var fullSocket =
        new ChannelOutboundHandlerAdapter() {
          @Override
          public void flush(ChannelHandlerContext context) {}
        };
    channel
        .pipeline()
        .addFirst(fullSocket)
        .addAfter(
            channel.pipeline().firstContext().name(),
            "tls",
            SslContextBuilder.forClient().build().newHandler(channel.alloc()));
    OpenFlowChannel connection = channel.pipeline().get(OpenFlowChannel.class);
    assertTrue(connection.getUnsentBytes() > 0);

    connection.close();

    assertFalse(channel.isOpen());
    assertEquals(1, closeCount);
  }

  @Test
  void mutatedMessagesAreDecodedOrRejectedAsCorrupt() {
    SplittableRandom random = new SplittableRandom(1);
    List<byte[]> messages = createValidMessages();
    int trialCount = 200_000;
    int rejectedCount = 0;
    for (int trial = 0; trial < trialCount; trial++) {
      byte[] original = messages.get(random.nextInt(messages.size()));
      int length = random.nextInt(4) == 0 ? random.nextInt(8, 400) : original.length;
      byte[] mutated = Arrays.copyOf(original, length);
      for (int count = random.nextInt(5); count > 0; count--) {
        mutated[random.nextInt(length)] = (byte) random.nextInt(random.nextBoolean() ? 32 : 256);
      }
      try {
        MessageDecoder.decode(Unpooled.wrappedBuffer(mutated));
      } catch (CorruptedFrameException expected) {
        rejectedCount++;
      }
    }
    assertTrue(rejectedCount > trialCount / 20 && rejectedCount < trialCount * 19 / 20);
  }
}
