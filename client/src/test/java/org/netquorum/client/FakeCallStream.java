package org.netquorum.client;

import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.netquorum.api.Call;
import org.netquorum.api.CallBatch;
import org.netquorum.api.CallHeartbeats;
import org.netquorum.api.CallResult;
import org.netquorum.api.FenceToken;
import org.netquorum.api.Reason;
import org.netquorum.api.Reservation;
import org.netquorum.api.ResultBatch;

/** One MultiplexCalls stream with a state of its own, as behind an HTTP/2 proxy. */
final class FakeCallStream implements StreamObserver<CallBatch> {
  enum State {
    READY,
    DELAYING_RESULTS,
    UNREADY,
    PAUSED
  }

  final BlockingQueue<Call> calls = new LinkedBlockingQueue<>();
  volatile State state = State.READY;
  private final StreamObserver<ResultBatch> results;

  private FakeCallStream(StreamObserver<ResultBatch> results) {
    this.results = results;
    sendBatch(ResultBatch.newBuilder());
  }

  /** Returns a list that gets each new stream of {@code controller}. */
  static List<FakeCallStream> serveStreams(FakeController controller) {
    List<FakeCallStream> streams = new CopyOnWriteArrayList<>();
    controller.streamHandler =
        results -> {
          streams.add(new FakeCallStream(results));
          return streams.getLast();
        };
    return streams;
  }

  @Override
  public void onNext(CallBatch batch) {
    if (state == State.PAUSED) {
      return;
    }
    if (batch.getCallsCount() == 0) {
      sendBatch(ResultBatch.newBuilder());
    }
    for (Call call : batch.getCallsList()) {
      calls.add(call);
      if (state != State.DELAYING_RESULTS && !call.getCancel()) {
        sendResult(call);
      }
    }
  }

  void sendResult(Call call) {
    CallResult.Builder result = CallResult.newBuilder().setCallId(call.getCallId());
    if (state == State.UNREADY) {
      result.getFailureBuilder().setReason(Reason.NO_QUORUM);
    } else {
      result.setReservation(Reservation.getDefaultInstance());
    }
    sendBatch(ResultBatch.newBuilder().addResults(result).setUnready(state == State.UNREADY));
  }

  synchronized void sendHeartbeat() {
    results.onNext(CallHeartbeats.MESSAGE);
  }

  private synchronized void sendBatch(ResultBatch.Builder batch) {
    results.onNext(batch.setFence(new FenceToken(0, 0, 0, 0, 0, 0, 0, false).formatText()).build());
  }

  @Override
  public void onError(Throwable failure) {}

  @Override
  public void onCompleted() {}
}
