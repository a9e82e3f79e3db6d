package org.netquorum.southbound.openflow;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;

/** Encodes rule keys for messages between controllers. */
public final class FlowKeyCodec {
  private FlowKeyCodec() {}

  public static ByteString encodeKeys(List<FlowKey> keys) {
    ByteBuf output = Unpooled.buffer();
    for (FlowKey key : keys) {
      output.writeByte(key.table()).writeShort(key.priority());
      MatchCodec.writeMatch(key.match(), output);
    }
    return ByteString.copyFrom(output.nioBuffer());
  }

  public static List<FlowKey> decodeKeys(ByteString encoding) {
    ByteBuf input = Unpooled.wrappedBuffer(encoding.toByteArray());
    List<FlowKey> keys = new ArrayList<>();
    while (input.isReadable()) {
      keys.add(
          new FlowKey(
              input.readUnsignedByte(), input.readUnsignedShort(), MatchCodec.readMatch(input)));
    }
    return List.copyOf(keys);
  }
}
