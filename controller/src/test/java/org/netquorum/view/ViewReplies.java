package org.netquorum.view;

import com.google.protobuf.Message;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.netquorum.api.LoadView;
import org.netquorum.api.TopologyView;
import org.netquorum.view.read.ViewReply;

/** Returns what a gRPC client would receive if a reply were sent now. */
final class ViewReplies {
  private ViewReplies() {}

  static TopologyView toTopologyView(ViewReply reply) {
    return (TopologyView) toMessage(reply);
  }

  static LoadView toLoadView(ViewReply reply) {
    return (LoadView) toMessage(reply);
  }

  private static Message toMessage(ViewReply reply) {
    try {
      Message.Builder message =
          reply.buildOtherFields().newBuilderForType().mergeFrom(reply.encodeWithoutAge());
      return message
          .setField(
              message.getDescriptorForType().findFieldByName("age_ms"), reply.checkAgeMillis())
          .setField(
              message.getDescriptorForType().findFieldByName("inventory_age_ms"),
              reply.getInventoryAgeMillis())
          .build();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
