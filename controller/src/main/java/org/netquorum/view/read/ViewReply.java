package org.netquorum.view.read;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Message;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.netquorum.inventory.Inventory;

/**
 * A {@code TopologyView} or {@code LoadView} that is not yet encoded. Its links go from the
 * snapshot straight to the encoder, which takes the age last (journal/wide-reads.md). Usable on any
 * thread.
 */
public interface ViewReply {
  Inventory getInventory();

  /** Returns an upper bound on the number of links that {@link #writeLinks} writes. */
  int getLinkCount();

  void writeLinks(LinkWriter writer) throws IOException;

  /** Returns the message without {@code links} and the two ages. */
  Message buildOtherFields();

  /** Returns the age now, or throws {@code STALE_VIEW} if it exceeds the bound. */
  double checkAgeMillis();

  /** Returns the age of the inventory now, which has no bound. */
  double getInventoryAgeMillis();

  String getSessionToken();

  /** Passes {@code encoder} this reply, or a newer one for the same request. */
  default <T> CompletableFuture<T> encodeAsync(Function<ViewReply, T> encoder, Executor executor) {
    return CompletableFuture.supplyAsync(() -> encoder.apply(this), executor);
  }

  /** Returns the protobuf encoding of all fields but the two ages. */
  default ByteString encodeWithoutAge() {
    ByteString.Output output = ByteString.newOutput();
    CodedOutputStream coded = CodedOutputStream.newInstance(output);
    try {
      writeLinks(new ProtobufLinkWriter(getInventory(), coded));
      buildOtherFields().writeTo(coded);
      coded.flush();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return output.toByteString();
  }
}
