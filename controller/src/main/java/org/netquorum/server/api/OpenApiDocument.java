package org.netquorum.server.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.GenericDescriptor;
import com.google.protobuf.Descriptors.MethodDescriptor;
import com.linecorp.armeria.common.HttpMethod;
import io.grpc.protobuf.ProtoMethodDescriptorSupplier;
import java.util.Locale;
import java.util.Objects;
import org.netquorum.api.ErrorDetails;
import org.netquorum.api.FenceToken;
import org.netquorum.api.Reason;

/** Describes the {@link HttpRoute}s in OpenAPI 3.1, with the types and comments of the schema. */
final class OpenApiDocument {
  private static final String PACKAGE_PREFIX = "netquorum.v1.";
  private static final String ERROR_NAME = "Error";

  private final SchemaComments comments = SchemaComments.read();
  private final ObjectNode root = JsonNodeFactory.instance.objectNode();
  private final ObjectNode schemas = JsonNodeFactory.instance.objectNode();

  private OpenApiDocument() {}

  static String createJson() {
    return new OpenApiDocument().build().toPrettyString() + "\n";
  }

  private ObjectNode build() {
    root.put("openapi", "3.1.0").putObject("info").put("title", "netquorum").put("version", "v1");
    // A cluster without credentials needs no token.
    root.putArray("security").add(root.objectNode().set("token", root.arrayNode())).addObject();
    HttpRoute.ALL.forEach(this::addOperation);
    ObjectNode error = describeMessage(ErrorDetails.getDescriptor());
    error.put(
        "description", "Only a request that failed with OUTCOME_UNKNOWN may have had effect.");
    error.putArray("required").add("reason").add("message");
    ObjectNode properties = error.withObjectProperty("properties");
    properties.set("reason", referToEnum(Reason.getDescriptor()));
    properties.putObject("message").put("type", "string");
    properties.putObject("session_token").put("type", "string");
    schemas.set(ERROR_NAME, error);
    ObjectNode components = root.putObject("components");
    components.set("schemas", schemas);
    components
        .putObject("securitySchemes")
        .putObject("token")
        .put("type", "http")
        .put("scheme", "bearer");
    return root;
  }

  private void addOperation(HttpRoute route) {
    MethodDescriptor method =
        ((ProtoMethodDescriptorSupplier)
                Objects.requireNonNull(route.method().getSchemaDescriptor()))
            .getMethodDescriptor();
    ObjectNode operation =
        root.withObjectProperty("paths")
            .withObjectProperty(route.template())
            .putObject(route.verb().name().toLowerCase(Locale.ROOT))
            .put("operationId", method.getName());
    addComment(operation, method).putArray("tags").add(method.getService().getName());
    boolean hasBody = route.verb() != HttpMethod.GET && route.verb() != HttpMethod.DELETE;
    ArrayNode parameters = operation.putArray("parameters");
    for (FieldDescriptor field : method.getInputType().getFields()) {
      boolean isInPath = field.getName().equals(route.pathField());
      if (isInPath || !hasBody) {
        addComment(parameters.addObject(), field)
            .put("name", field.getName())
            .put("in", isInPath ? "path" : "query")
            .put("required", isInPath)
            .set("schema", describeType(field));
      }
    }
    if (FenceToken.isWriteMethod(route.method())) {
      parameters
          .addObject()
          .put("name", FenceToken.HEADER.name())
          .put("in", "header")
          .put(
              "description",
              "From GET /v1/fence. It keeps a delayed write from undoing a later one.")
          .putObject("schema")
          .put("type", "string");
    }
    if (hasBody) {
      setContent(operation.putObject("requestBody"), referToMessage(method.getInputType()));
    }
    ObjectNode responses = operation.putObject("responses");
    setContent(
        responses.putObject("200").put("description", "Success"),
        referToMessage(method.getOutputType()));
    setContent(
        responses.putObject("default").put("description", "Failure"), createReference(ERROR_NAME));
  }

  private static void setContent(ObjectNode body, ObjectNode schema) {
    body.putObject("content").putObject("application/json").set("schema", schema);
  }

  private ObjectNode describeMessage(Descriptor message) {
    ObjectNode schema = addComment(root.objectNode(), message).put("type", "object");
    ObjectNode properties = schema.putObject("properties");
    for (FieldDescriptor field : message.getFields()) {
      properties.set(field.getName(), addComment(describeType(field), field));
    }
    return schema;
  }

  private ObjectNode describeType(FieldDescriptor field) {
    ObjectNode type = root.objectNode();
    ObjectNode element =
        switch (field.getType()) {
          case MESSAGE, GROUP -> referToMessage(field.getMessageType());
          case ENUM -> referToEnum(field.getEnumType());
          case STRING -> type.put("type", "string");
          case BYTES -> type.put("type", "string").put("contentEncoding", "base64");
          case BOOL -> type.put("type", "boolean");
          case FLOAT, DOUBLE -> type.put("type", "number").put("format", "double");
          case INT32, SINT32, SFIXED32 -> type.put("type", "integer").put("format", "int32");
          case INT64, SINT64, SFIXED64, UINT32, FIXED32 ->
              type.put("type", "integer").put("format", "int64");
          case UINT64, FIXED64 -> type.put("type", "integer").put("format", "uint64");
        };
    return field.isRepeated()
        ? root.objectNode().put("type", "array").set("items", element)
        : element;
  }

  private ObjectNode referToMessage(Descriptor message) {
    String name = getSchemaName(message);
    if (!schemas.has(name)) {
      // The entry exists before its fields are described, so that a recursive type ends.
      schemas.putObject(name).setAll(describeMessage(message));
    }
    return createReference(name);
  }

  private ObjectNode referToEnum(EnumDescriptor type) {
    String name = getSchemaName(type);
    ArrayNode values =
        addComment(schemas.putObject(name), type).put("type", "string").putArray("enum");
    type.getValues().forEach(value -> values.add(value.getName()));
    return createReference(name);
  }

  private static String getSchemaName(GenericDescriptor type) {
    return type.getFullName().substring(PACKAGE_PREFIX.length());
  }

  private ObjectNode createReference(String name) {
    return root.objectNode().put("$ref", "#/components/schemas/" + name);
  }

  private ObjectNode addComment(ObjectNode node, GenericDescriptor element) {
    String comment = comments.getComment(element);
    return comment.isEmpty() ? node : node.put("description", comment);
  }
}
