package org.netquorum.server.service;

import com.google.common.collect.Iterators;
import io.grpc.MethodDescriptor;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.List;
import java.util.function.Supplier;
import org.netquorum.api.ApiException;
import org.netquorum.api.TopologyView;
import org.netquorum.view.read.ViewReply;

/** Encodes a view when the transport asks for it, and computes its age after everything else. */
final class ViewReplyMarshaller implements MethodDescriptor.Marshaller<ViewReply> {
  @Override
  public InputStream stream(ViewReply reply) {
    // The stream opens each part when the transport has copied the one before it.
    List<Supplier<InputStream>> parts =
        List.of(() -> reply.encodeWithoutAge().newInput(), () -> encodeAges(reply));
    return new SequenceInputStream(
        Iterators.asEnumeration(Iterators.transform(parts.iterator(), Supplier::get)));
  }

  @Override
  public ViewReply parse(InputStream input) {
    throw new UnsupportedOperationException("a server parses no replies");
  }

  /** The ages have the same field numbers in a {@code LoadView}. */
  private static InputStream encodeAges(ViewReply reply) {
    try {
      return TopologyView.newBuilder()
          .setAgeMs(reply.checkAgeMillis())
          .setInventoryAgeMs(reply.getInventoryAgeMillis())
          .build()
          .toByteString()
          .newInput();
    } catch (ApiException staleView) {
      throw staleView.toStatusException();
    }
  }
}
