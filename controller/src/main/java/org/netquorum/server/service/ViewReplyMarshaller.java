package org.netquorum.server.service;

import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import java.io.InputStream;
import org.netquorum.api.ApiException;
import org.netquorum.api.TopologyView;
import org.netquorum.view.read.ViewReply;

/** Encodes a view when the transport asks for it, and computes its age after everything else. */
final class ViewReplyMarshaller implements MethodDescriptor.Marshaller<ViewReply> {
  @Override
  public InputStream stream(ViewReply reply) {
    // The transport leaks what it has copied if the stream throws, so a stale view fails before.
    ByteString body = reply.encodeWithoutAge();
    return body.concat(encodeAges(reply)).newInput();
  }

  @Override
  public ViewReply parse(InputStream input) {
    throw new UnsupportedOperationException("a server parses no replies");
  }

  /** The ages have the same field numbers in a {@code LoadView}. */
  private static ByteString encodeAges(ViewReply reply) {
    try {
      return TopologyView.newBuilder()
          .setAgeMs(reply.checkAgeMillis())
          .setInventoryAgeMs(reply.getInventoryAgeMillis())
          .build()
          .toByteString();
    } catch (ApiException staleView) {
      throw staleView.toStatusException();
    }
  }
}
