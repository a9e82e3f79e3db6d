package org.netquorum.server.api;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.DescriptorProtos.ServiceDescriptorProto;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.GenericDescriptor;
import com.google.protobuf.Descriptors.MethodDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Reason;

/** The comments of the API's protobuf files, which the generated descriptors lack. */
final class SchemaComments {
  /** The build of the {@code api} module writes it. */
  private static final String RESOURCE = "/netquorum/schema.binpb";

  /** {@code path} is that of a {@code SourceCodeInfo.Location}. */
  private record Location(String fileName, List<Integer> path) {}

  private final Map<Location, String> comments = new HashMap<>();

  private SchemaComments() {}

  static SchemaComments read() {
    SchemaComments result = new SchemaComments();
    try (InputStream input =
        Objects.requireNonNull(Reason.class.getResourceAsStream(RESOURCE), RESOURCE)) {
      for (FileDescriptorProto file : FileDescriptorSet.parseFrom(input).getFileList()) {
        file.getSourceCodeInfo()
            .getLocationList()
            .forEach(location ->
                result.comments.put(
                    new Location(file.getName(), location.getPathList()),
                    location.getLeadingComments().strip().replaceAll("\\s+", " ")));
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return result;
  }

  /** Returns "" without one. An optional field has the comment of its {@code oneof}. */
  String getComment(GenericDescriptor element) {
    String comment =
        comments.getOrDefault(new Location(element.getFile().getName(), getPath(element)), "");
    return comment.isEmpty()
            && element instanceof FieldDescriptor field
            && field.getContainingOneof() != null
        ? getComment(field.getContainingOneof())
        : comment;
  }

  private static List<Integer> getPath(@Nullable GenericDescriptor element) {
    return switch (element) {
      case Descriptor message ->
          extendPath(
              getPath(message.getContainingType()),
              message.getContainingType() == null
                  ? FileDescriptorProto.MESSAGE_TYPE_FIELD_NUMBER
                  : DescriptorProto.NESTED_TYPE_FIELD_NUMBER,
              message.getIndex());
      case EnumDescriptor type ->
          extendPath(
              getPath(type.getContainingType()),
              type.getContainingType() == null
                  ? FileDescriptorProto.ENUM_TYPE_FIELD_NUMBER
                  : DescriptorProto.ENUM_TYPE_FIELD_NUMBER,
              type.getIndex());
      case FieldDescriptor field ->
          extendPath(
              getPath(field.getContainingType()),
              DescriptorProto.FIELD_FIELD_NUMBER,
              field.getIndex());
      case OneofDescriptor oneof ->
          extendPath(
              getPath(oneof.getContainingType()),
              DescriptorProto.ONEOF_DECL_FIELD_NUMBER,
              oneof.getIndex());
      case MethodDescriptor method ->
          List.of(
              FileDescriptorProto.SERVICE_FIELD_NUMBER,
              method.getService().getIndex(),
              ServiceDescriptorProto.METHOD_FIELD_NUMBER,
              method.getIndex());
      case null, default -> List.of();
    };
  }

  private static List<Integer> extendPath(List<Integer> parent, int fieldNumber, int index) {
    return Stream.concat(parent.stream(), Stream.of(fieldNumber, index)).toList();
  }
}
