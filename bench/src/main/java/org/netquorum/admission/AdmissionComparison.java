package org.netquorum.admission;

import java.util.HashMap;
import java.util.Map;
import org.netquorum.bench.Operation;
import org.netquorum.history.History;
import org.netquorum.history.NetworkIndex;
import org.netquorum.history.wire.Call;
import org.netquorum.history.wire.Entry;
import org.netquorum.history.wire.ReservationValue;

/**
 * The bandwidth that a cluster accepted in a history, against that of {@link SequentialAdmission}
 * on the same writes in order of their start. Accepted bandwidth is the sum over new reservations
 * and over the growth of resized ones.
 */
public record AdmissionComparison(long writeCount, long clusterMbps, long sequentialMbps) {
  /** Sums accepted bandwidth from a sequence of successful writes. */
  private static final class Counts {
    private final Map<String, Long> bandwidthsMbps = new HashMap<>();
    private long acceptedMbps;

    void addWrite(Call call) {
      // The bandwidth of a release is 0.
      Long previous = bandwidthsMbps.put(call.getId(), call.getBandwidthMbps());
      acceptedMbps += Math.max(0, call.getBandwidthMbps() - (previous == null ? 0 : previous));
    }
  }

  public static AdmissionComparison compareHistory(History history) {
    NetworkIndex network = history.getNetwork();
    SequentialAdmission reference = new SequentialAdmission(network);
    Counts cluster = new Counts();
    Counts sequential = new Counts();
    long writeCount = 0;
    for (Entry entry : history.getEntries(Entry.EventCase.CALL)) {
      Call call = entry.getCall();
      if (call.getProtected() || call.getReply().getProtected()) {
        throw new IllegalArgumentException(
            "reservation "
                + call.getId()
                + " is protected, and the reference books no standby paths");
      }
      if (call.getKind() == Call.Kind.INITIAL) {
        ReservationValue value = call.getReply();
        reference.addBooking(
            call.getId(),
            new SequentialAdmission.Demand(
                value.getSource(),
                value.getDestination(),
                value.getMaxDelayUs(),
                value.getBidirectional()),
            value.getBandwidthMbps(),
            network.getDirections(value));
        cluster.bandwidthsMbps.put(call.getId(), value.getBandwidthMbps());
        sequential.bandwidthsMbps.put(call.getId(), value.getBandwidthMbps());
      } else if (History.isWrite(call)) {
        writeCount++;
        if (History.isSuccess(call)) {
          cluster.addWrite(call);
        }
        if (reference.applyWrite(toOperation(network, call)) != null) {
          sequential.addWrite(call);
        }
      }
    }
    return new AdmissionComparison(writeCount, cluster.acceptedMbps, sequential.acceptedMbps);
  }

  private static Operation toOperation(NetworkIndex network, Call call) {
    return new Operation(
        0,
        Operation.Kind.valueOf(call.getKind().name()),
        "",
        call.getId(),
        network.getSwitchId(call.getSource()),
        0,
        network.getSwitchId(call.getDestination()),
        call.getBandwidthMbps(),
        call.getMaxDelayUs(),
        new Operation.Options(call.getBidirectional(), call.getProtected(), call.getPriority()));
  }
}
