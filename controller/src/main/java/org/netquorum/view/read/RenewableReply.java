package org.netquorum.view.read;

import com.google.protobuf.Message;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.netquorum.api.ApiException;
import org.netquorum.inventory.Inventory;
import org.netquorum.view.peer.ViewClock;

/**
 * A reply that is read again if it has aged in the queue of its encoder. A burst of reads takes its
 * snapshots much faster than they can be encoded, and the last would otherwise be refused as stale.
 */
public final class RenewableReply implements ViewReply {
  /** After a shorter wait, a new read would be about as old. */
  private static final long MINIMUM_WAIT_NANOS = 25 * ViewClock.MILLISECOND_NANOS;

  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private record Source(
      Supplier<CompletableFuture<? extends ViewReply>> reader,
      LongSupplier clock,
      long startNanos) {
    CompletableFuture<ViewReply> readReply() {
      return reader.get().thenApply(reply -> new RenewableReply(this, reply));
    }
  }

  private final Source source;
  private final ViewReply reply;
  private final long readNanos;

  private RenewableReply(Source source, ViewReply reply) {
    this.source = source;
    this.reply = reply;
    readNanos = source.clock().getAsLong();
  }

  /** {@code reader} must be callable from any thread. */
  public static CompletableFuture<ViewReply> readReply(
      Supplier<CompletableFuture<? extends ViewReply>> reader, LongSupplier clock) {
    return new Source(reader, clock, clock.getAsLong()).readReply();
  }

  @Override
  public <T> CompletableFuture<T> encodeAsync(Function<ViewReply, T> encoder, Executor executor) {
    return CompletableFuture.completedFuture(this)
        .thenComposeAsync(
            _ ->
                needsRenewal()
                    ? source.readReply().thenCompose(next -> next.encodeAsync(encoder, executor))
                    : CompletableFuture.completedFuture(encoder.apply(this)),
            executor);
  }

  private boolean needsRenewal() {
    long nowNanos = source.clock().getAsLong();
    if (nowNanos - readNanos < MINIMUM_WAIT_NANOS
        || nowNanos - source.startNanos() > TIMEOUT_NANOS) {
      return false;
    }
    try {
      return reply.checkAgeMillis() * ViewClock.MILLISECOND_NANOS > ViewClock.RECENT_AGE_NANOS;
    } catch (ApiException _) {
      return true;
    }
  }

  @Override
  public Inventory getInventory() {
    return reply.getInventory();
  }

  @Override
  public int getLinkCount() {
    return reply.getLinkCount();
  }

  @Override
  public void writeLinks(LinkWriter writer) throws IOException {
    reply.writeLinks(writer);
  }

  @Override
  public Message buildOtherFields() {
    return reply.buildOtherFields();
  }

  @Override
  public double checkAgeMillis() {
    return reply.checkAgeMillis();
  }

  @Override
  public double getInventoryAgeMillis() {
    return reply.getInventoryAgeMillis();
  }

  @Override
  public String getSessionToken() {
    return reply.getSessionToken();
  }
}
