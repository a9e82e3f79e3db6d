package org.netquorum.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.netquorum.api.ViewRequest;
import org.netquorum.client.wire.Session;

/** A reply or watch message is its token. */
class ViewSessionTest {
  private final ViewSession<String> session = new ViewSession<>(token -> token);
  private ViewRequest lastRequest;
  private Consumer<String> watchStream;

  @Test
  void readCoversTheWatchMessageThatIsBeingDelivered() throws IOException {
    startRead().complete(createToken(Map.of(1L, 5L, 2L, 9L)));
    startWatch(_ -> startRead());
    assertEquals(Map.of(1L, 5L, 2L, 9L), getSentSequences());
    watchStream.accept(createToken(Map.of(1L, 6L, 2L, 3L, 3L, 1L)));
    assertEquals(Map.of(1L, 6L, 2L, 9L, 3L, 1L), getSentSequences());
  }

  @Test
  void replyReplacesEarlierWatchTokensButNotConcurrentOnes() throws IOException {
    startWatch(_ -> {});
    watchStream.accept(createToken(Map.of(1L, 1L)));
    CompletableFuture<String> reply = startRead();
    watchStream.accept(createToken(Map.of(2L, 8L)));
    reply.complete(createToken(Map.of(2L, 7L)));
    startRead().completeExceptionally(new IOException("scripted"));
    startRead();
    assertEquals(Map.of(2L, 8L), getSentSequences());
  }

  @Test
  void longWatchKeepsOnlyTheNewestPositions() throws IOException {
    startWatch(_ -> {});
    for (long stream = 1; stream <= 1000; stream++) {
      watchStream.accept(createToken(Map.of(stream, 1L)));
    }
    startRead();
    assertEquals(256, getSentSequences().size());
    assertEquals(1L, getSentSequences().get(1000L));
  }

  private CompletableFuture<String> startRead() {
    CompletableFuture<String> reply = new CompletableFuture<>();
    session.enqueueAttempt(() -> {
      lastRequest = session.startRead(ViewRequest.getDefaultInstance());
      reply.thenAccept(session::recordReply).whenComplete((_, _) -> session.endAttempt());
    });
    return reply;
  }

  private void startWatch(Consumer<String> consumer) {
    session.watchView(
        ViewRequest.getDefaultInstance(),
        consumer,
        (request, stream) -> {
          lastRequest = request;
          watchStream = stream;
          return null;
        });
  }

  private Session getSentSession() throws IOException {
    return Session.parseFrom(Base64.getUrlDecoder().decode(lastRequest.getSessionToken()));
  }

  private Map<Long, Long> getSentSequences() throws IOException {
    return getSentSession().getPositionsList().stream()
        .collect(
            Collectors.toMap(Session.Position::getStream, Session.Position::getTopologySequence));
  }

  private static String createToken(Map<Long, Long> sequencesByStream) {
    Session.Builder token = Session.newBuilder();
    sequencesByStream.forEach((stream, sequence) ->
        token.addPositionsBuilder().setStream(stream).setTopologySequence(sequence));
    return Base64.getUrlEncoder().encodeToString(token.build().toByteArray());
  }
}
