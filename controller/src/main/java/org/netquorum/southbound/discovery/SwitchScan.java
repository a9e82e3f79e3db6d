package org.netquorum.southbound.discovery;

import com.google.common.collect.Iterables;
import it.unimi.dsi.fastutil.ints.Int2IntAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.netquorum.southbound.discovery.wire.SwitchArrivals;
import org.netquorum.southbound.openflow.ControllerMessage.Request;
import org.netquorum.southbound.openflow.SwitchMessage;
import org.netquorum.southbound.probe.ProbeFrame;

/** The part of one switch in one run: it sends frames from its ports, and records the arrivals. */
final class SwitchScan {
  private static final int FRAME_COPY_COUNT = 2;

  /** A host that has seen a frame can send more. Beyond this limit, the rule is deleted. */
  private static final int MAX_FRAMES_PER_PORT = 16;

  private record Arrival(int port, long senderDpid, int senderPort) {}

  private final DiscoverySwitch target;
  private final long runId;

  /** Of the ports that have a carrier and no verified link. */
  private final Int2IntMap speedsMbpsByPort = new Int2IntAVLTreeMap();

  private final Set<Arrival> arrivals = new LinkedHashSet<>();
  private int reportedCount;
  private int frameCount;

  /** The ports whose frame has arrived at a switch. */
  private final IntSet deliveredPorts = new IntOpenHashSet(0);

  SwitchScan(DiscoverySwitch target, long runId) {
    this.target = target;
    this.runId = runId;
  }

  /** A random unicast address, so the rule's match is not that of another writer's rule. */
  private long getAddress() {
    return 0x06L << 40 | runId >>> 24;
  }

  void prepare(IntPredicate isVerifiedPort, Runnable onDone) {
    target.sendRequest(
        Request.PORTS,
        message -> {
          if (message instanceof SwitchMessage.Ports part) {
            part.ports().stream()
                .filter(
                    port -> port.up() && !port.isReserved() && !isVerifiedPort.test(port.number()))
                .forEach(port -> speedsMbpsByPort.put(port.number(), port.speedMbps()));
            if (part.last() && speedsMbpsByPort.isEmpty()) {
              onDone.run();
            } else if (part.last()) {
              target.open(getAddress(), this::onFrame, onDone);
            }
          }
        });
  }

  /** Sends from the ports whose frame has not arrived, which excludes {@code newDeliveredPorts}. */
  void sendFrames(Collection<Integer> newDeliveredPorts, Runnable onDone) {
    deliveredPorts.addAll(newDeliveredPorts);
    if (deliveredPorts.containsAll(speedsMbpsByPort.keySet())) {
      onDone.run();
      return;
    }
    for (int copy = 0; copy < FRAME_COPY_COUNT; copy++) {
      for (int port : speedsMbpsByPort.keySet()) {
        if (!deliveredPorts.contains(port)) {
          target.sendFrame(
              port, ProbeFrame.create(getAddress(), runId, target.getDpid(), port, 0).encode());
        }
      }
    }
    awaitBarrier(onDone);
  }

  /** Runs {@code onDone} after the messages that the switch has queued so far. */
  void awaitBarrier(Runnable onDone) {
    if (speedsMbpsByPort.isEmpty() || !target.isOpen()) {
      onDone.run();
    } else {
      target.sendRequest(Request.BARRIER, _ -> onDone.run());
    }
  }

  private void onFrame(SwitchMessage.PacketIn packet) {
    ProbeFrame frame = ProbeFrame.parse(packet.data());
    if (frame == null || frame.destinationAddress() != getAddress()) {
      return;
    }
    if (++frameCount > MAX_FRAMES_PER_PORT * speedsMbpsByPort.size()) {
      close();
    } else if (frame.nonce() == runId && speedsMbpsByPort.containsKey(packet.inPort())) {
      arrivals.add(new Arrival(packet.inPort(), frame.senderDpid(), frame.senderPort()));
    }
  }

  /** Returns null if frames may have been missed. */
  @Nullable SwitchArrivals getArrivals() {
    if (!speedsMbpsByPort.isEmpty() && !target.isOpen()) {
      return null;
    }
    return encodeArrivals(0);
  }

  /** Returns the arrivals since the previous call, or null if there are none. */
  @Nullable SwitchArrivals takeNewArrivals() {
    int skippedCount = reportedCount;
    reportedCount = arrivals.size();
    return skippedCount == reportedCount ? null : encodeArrivals(skippedCount);
  }

  private SwitchArrivals encodeArrivals(int skippedCount) {
    SwitchArrivals.Builder result = SwitchArrivals.newBuilder().setDpid(target.getDpid());
    for (Arrival arrival : Iterables.skip(arrivals, skippedCount)) {
      result
          .addPorts(arrival.port())
          .addSpeedsMbps(speedsMbpsByPort.get(arrival.port()))
          .addSenderDpids(arrival.senderDpid())
          .addSenderPorts(arrival.senderPort());
    }
    return result.build();
  }

  DiscoverySwitch getTarget() {
    return target;
  }

  void close() {
    target.close();
  }
}
