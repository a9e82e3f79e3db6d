package org.netquorum.server.api;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import java.io.IOException;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.CallBatch;
import org.netquorum.api.ClusterStatus;
import org.netquorum.api.ListReservationsResponse;
import org.netquorum.api.Quorums;
import org.netquorum.api.Reservation;
import org.netquorum.api.SwitchOwner;
import org.netquorum.api.Topology;
import org.netquorum.api.TopologyView;
import org.netquorum.reservation.wire.SnapshotHeader;

class JsonMessageWriterTest {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final List<String> TEXTS =
      List.of("", "a", "\"\\\n\0", "é€\uD83D\uDE00", "é\"".repeat(5_000));

  private final Random random = new Random(1);

  /** The API's types, and those of a snapshot for their packed lists. */
  static Stream<Descriptor> getMessageTypes() {
    return Stream.of(
            CallBatch.getDescriptor(),
            ClusterStatus.getDescriptor(),
            Quorums.getDescriptor(),
            Reservation.getDescriptor(),
            SnapshotHeader.getDescriptor(),
            SwitchOwner.getDescriptor(),
            Topology.getDescriptor(),
            TopologyView.getDescriptor())
        .flatMap(type -> type.getFile().getMessageTypes().stream());
  }

  @ParameterizedTest
  @MethodSource("getMessageTypes")
  void printsWhatReflectionReads(Descriptor type) throws IOException {
    for (int count = 0; count < 50; count++) {
      Message message = createMessage(type);
      assertEquals(
          MAPPER.readTree(MAPPER.writeValueAsBytes(convertMessage(message))),
          MAPPER.readTree(JsonMessageWriter.toJson(message)));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 20})
  void encodedPageSerializesAsAnOrdinaryPage(int elementCount) throws IOException {
    String token = elementCount == 20 ? "20" : "";
    var expected = ListReservationsResponse.newBuilder().setNextPageToken(token);
    EncodedPage page = new EncodedPage(ListReservationsResponse.RESERVATIONS_FIELD_NUMBER);
    for (int count = 0; count < elementCount; count++) {
      Reservation element =
          Reservation.parseFrom(createMessage(Reservation.getDescriptor()).toByteString());
      expected.addReservations(element);
      page.addElement(element);
    }

    Message actual = page.buildMessage(ListReservationsResponse.getDefaultInstance(), token);

    assertEquals(expected.build().toByteString(), actual.toByteString());
    assertArrayEquals(JsonMessageWriter.toJson(expected.build()), JsonMessageWriter.toJson(actual));
  }

  /** Sets two thirds of the fields, and one that the schema lacks. */
  private Message createMessage(Descriptor type) {
    DynamicMessage.Builder message = DynamicMessage.newBuilder(type);
    for (FieldDescriptor field : type.getFields()) {
      for (int count = random.nextInt(3); count > 0; count--) {
        if (field.isRepeated()) {
          message.addRepeatedField(field, createValue(field));
        } else {
          message.setField(field, createValue(field));
        }
      }
    }
    return message
        .setUnknownFields(UnknownFieldSet.newBuilder().mergeVarintField(999, 1).build())
        .build();
  }

  private Object createValue(FieldDescriptor field) {
    return switch (field.getJavaType()) {
      case INT -> random.nextInt() >> random.nextInt(32);
      case LONG -> random.nextLong() >> random.nextInt(64);
      case FLOAT -> random.nextFloat();
      case DOUBLE -> random.nextGaussian();
      case BOOLEAN -> random.nextBoolean();
      case STRING -> TEXTS.get(random.nextInt(TEXTS.size()));
      case BYTE_STRING -> ByteString.copyFromUtf8(TEXTS.get(random.nextInt(TEXTS.size())));
      case ENUM -> field.getEnumType().findValueByNumberCreatingIfUnknown(random.nextInt(6));
      case MESSAGE -> createMessage(field.getMessageType());
    };
  }

  private static Map<String, Object> convertMessage(Message message) {
    Map<String, Object> values = new HashMap<>();
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      if (!field.hasPresence() || message.hasField(field)) {
        values.put(field.getName(), convertValue(field, message.getField(field)));
      }
    }
    return values;
  }

  private static Object convertValue(FieldDescriptor field, Object value) {
    if (value instanceof List<?> elements) {
      return elements.stream().map(element -> convertValue(field, element)).toList();
    }
    return switch (field.getType()) {
      case UINT32, FIXED32 -> Integer.toUnsignedLong((Integer) value);
      case UINT64, FIXED64 -> new BigInteger(Long.toUnsignedString((Long) value));
      case ENUM -> ((EnumValueDescriptor) value).getName();
      case MESSAGE -> convertMessage((Message) value);
      case BYTES -> ((ByteString) value).toByteArray();
      default -> value;
    };
  }
}
