package org.netquorum.server.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DiscardUnknownFieldsParser;
import io.grpc.MethodDescriptor;
import io.grpc.ServerMethodDefinition;
import java.io.IOException;
import java.io.InputStream;
import org.netquorum.api.ApiException;
import org.netquorum.api.InventoryServiceGrpc;
import org.netquorum.api.Reason;
import org.netquorum.api.Topology;

/**
 * Parses an inventory request within the limit on its elements. An element or unknown field of two
 * bytes takes far more as an object, so the size of a request does not bound its memory.
 */
final class TopologyMarshaller implements MethodDescriptor.Marshaller<Topology> {
  /** Returns {@code method}, with this marshaller if its request is an inventory. */
  @SuppressWarnings("unchecked") // Q is Topology where the cast occurs.
  static <Q, R> ServerMethodDefinition<Q, R> adaptMethod(ServerMethodDefinition<Q, R> method) {
    MethodDescriptor<Q, R> descriptor = method.getMethodDescriptor();
    return descriptor.equals(InventoryServiceGrpc.getLoadTopologyMethod())
        ? ServerMethodDefinition.create(
            descriptor.toBuilder()
                .setRequestMarshaller((MethodDescriptor.Marshaller<Q>) new TopologyMarshaller())
                .build(),
            method.getServerCallHandler())
        : method;
  }

  @Override
  public InputStream stream(Topology topology) {
    return topology.toByteString().newInput();
  }

  @Override
  public Topology parse(InputStream stream) {
    try {
      ByteString bytes = ByteString.readFrom(stream);
      CodedInputStream input = bytes.newCodedInput();
      int elementCount = 0;
      for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
        ApiLimits.checkElementCount("the request", ++elementCount);
        input.skipField(tag);
      }
      return DiscardUnknownFieldsParser.wrap(Topology.parser()).parseFrom(bytes);
    } catch (IOException failure) {
      throw new ApiException(
              Reason.INVALID_ARGUMENT, "the request is not a Topology: " + failure.getMessage())
          .toStatusException();
    } catch (ApiException failure) {
      throw failure.toStatusException();
    }
  }
}
