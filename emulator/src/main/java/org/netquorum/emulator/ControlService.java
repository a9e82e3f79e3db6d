package org.netquorum.emulator;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.netty.channel.EventLoop;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.netquorum.emulator.wire.CableChange;
import org.netquorum.emulator.wire.DumpPage;
import org.netquorum.emulator.wire.DumpRequest;
import org.netquorum.emulator.wire.Empty;
import org.netquorum.emulator.wire.EmulatorServiceGrpc;
import org.netquorum.emulator.wire.EmulatorStatus;
import org.netquorum.emulator.wire.EventPage;
import org.netquorum.emulator.wire.EventRequest;
import org.netquorum.emulator.wire.FailureBatch;
import org.netquorum.emulator.wire.FailureResult;
import org.netquorum.emulator.wire.FlapStorm;
import org.netquorum.emulator.wire.FrameBatch;
import org.netquorum.emulator.wire.PacketBatch;
import org.netquorum.emulator.wire.RuleLimit;
import org.netquorum.emulator.wire.SwitchChange;
import org.netquorum.emulator.wire.TraceBatch;
import org.netquorum.emulator.wire.TrafficBatch;

/** The gRPC control service of one process. Each call runs on the switch thread. */
final class ControlService extends EmulatorServiceGrpc.EmulatorServiceImplBase {
  private final EmulatedNetwork network;
  private final EventLoop switchThread;
  private final Executor controlThread;

  ControlService(EmulatedNetwork network, EventLoop switchThread, Executor controlThread) {
    this.network = network;
    this.switchThread = switchThread;
    this.controlThread = controlThread;
  }

  @Override
  public void getStatus(Empty request, StreamObserver<EmulatorStatus> observer) {
    sendResult(observer, network::getStatus);
  }

  @Override
  public void applyFailures(FailureBatch request, StreamObserver<FailureResult> observer) {
    sendResult(
        observer,
        () ->
            FailureResult.newBuilder()
                .setTimeUs(network.applyFailures(request.getFailuresList()))
                .build());
  }

  @Override
  public void startFlapStorm(FlapStorm request, StreamObserver<Empty> observer) {
    runCommand(observer, () -> new FlapStormTask(network, switchThread, request).run());
  }

  @Override
  public void tracePackets(PacketBatch request, StreamObserver<TraceBatch> observer) {
    sendResult(
        observer,
        () ->
            TraceBatch.newBuilder()
                .addAllTraces(
                    request.getPacketsList().stream()
                        .map(packet -> PacketTracer.tracePacket(network, packet))
                        .toList())
                .build());
  }

  @Override
  public void dumpTables(DumpRequest request, StreamObserver<DumpPage> observer) {
    sendResult(observer, () -> network.dumpTables(request.getOffset()));
  }

  @Override
  public void readEvents(EventRequest request, StreamObserver<EventPage> observer) {
    sendResult(
        observer,
        () ->
            network
                .recorder
                .getLog(request.getLog())
                .readPage(request.getSequence(), network.inventory, network.controllerIds));
  }

  @Override
  public void setRuleLimit(RuleLimit request, StreamObserver<Empty> observer) {
    runCommand(observer, () -> network.setRuleLimit(request.getChangesPerSecond()));
  }

  @Override
  public void changeSwitch(SwitchChange request, StreamObserver<Empty> observer) {
    runCommand(
        observer,
        () ->
            network
                .getHostedSwitch(
                    NetworkLayout.resolveSwitch(network.inventory, request.getSwitch()))
                .applyChange(request));
  }

  @Override
  public void changeCable(CableChange request, StreamObserver<Empty> observer) {
    runCommand(observer, () -> network.cables.applyChange(request));
  }

  @Override
  public void deliverFrames(FrameBatch request, StreamObserver<Empty> observer) {
    runCommand(observer, () -> request.getFramesList().forEach(network.cables::receiveFrame));
  }

  @Override
  public void offerTraffic(TrafficBatch request, StreamObserver<Empty> observer) {
    runCommand(
        observer,
        () -> {
          for (int index = 0; index < request.getKeysCount(); index++) {
            network.traffic.setRemoteFlowRate(request.getKeys(index), request.getRatesKbps(index));
          }
        });
  }

  private void runCommand(StreamObserver<Empty> observer, Runnable command) {
    sendResult(
        observer,
        () -> {
          command.run();
          return Empty.getDefaultInstance();
        });
  }

  private <R> void sendResult(StreamObserver<R> observer, Supplier<R> operation) {
    CompletableFuture.supplyAsync(operation, switchThread)
        .whenCompleteAsync(
            (result, failure) -> {
              if (failure == null) {
                observer.onNext(result);
                observer.onCompleted();
              } else {
                Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
                observer.onError(
                    (cause instanceof IllegalArgumentException
                            ? Status.INVALID_ARGUMENT.withDescription(cause.getMessage())
                            : Status.INTERNAL.withDescription(cause.toString()))
                        .asException());
              }
            },
            controlThread);
  }
}
