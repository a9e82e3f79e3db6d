package org.netquorum.server.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;

/**
 * Builds a page of a listing whose elements are serialized as they are added. Their objects then
 * survive no garbage collection, and the event loop only copies bytes (journal/large-listings.md).
 */
public final class EncodedPage {
  private final UnknownFieldSet.Field.Builder elements = UnknownFieldSet.Field.newBuilder();
  private final int elementFieldNumber;

  public EncodedPage(int elementFieldNumber) {
    this.elementFieldNumber = elementFieldNumber;
  }

  public void addElement(Message element) {
    elements.addLengthDelimited(element.toByteString());
  }

  /**
   * Returns a message of the type of {@code prototype} that is only for serialization, as protobuf
   * or by {@link JsonMessageWriter}. Its getters return default values.
   */
  @SuppressWarnings("unchecked") // The builder of an M builds an M.
  public <M extends Message> M buildMessage(M prototype, String nextPageToken) {
    UnknownFieldSet.Builder fields =
        UnknownFieldSet.newBuilder().addField(elementFieldNumber, elements.build());
    if (!nextPageToken.isEmpty()) {
      fields.mergeLengthDelimitedField(
          prototype.getDescriptorForType().findFieldByName("next_page_token").getNumber(),
          ByteString.copyFromUtf8(nextPageToken));
    }
    return (M) prototype.newBuilderForType().setUnknownFields(fields.build()).build();
  }
}
