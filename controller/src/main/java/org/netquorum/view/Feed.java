package org.netquorum.view;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntIterators;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.netquorum.model.Member;
import org.netquorum.view.wire.FeedCursor;
import org.netquorum.view.wire.FeedDelta;
import org.netquorum.view.wire.SwitchReport;

/**
 * A gap-free replica of what one owner process has published: the newest report of each switch, and
 * the watermark. Any replica can therefore serve a delta from any earlier sequence.
 */
final class Feed {
  private static final long UNKNOWN = -1;

  final long stream;
  long sequence;

  /**
   * The local time by which every switch that is not excluded had vouched. An owner includes a
   * switch only if it vouched after all earlier watermarks, so a watermark stays valid for later
   * sequences.
   */
  long vouchedNanos = ViewClock.NEVER;

  /** Whether the topology table currently treats the watermark as fresh. */
  boolean fresh;

  /** Identifies the feed in the topology table; 0 once the feed is removed. */
  int slot;

  long changedTick;
  long refreshedTick;

  /** When an overlapping report of this feed last lost to a later epoch, which may be behind it. */
  long supersededTick = ViewClock.NEVER;

  int topologyWriteQuorum = 1;
  int loadWriteQuorum = 1;

  /** In ascending order of sequence. */
  private final Int2ObjectLinkedOpenHashMap<SwitchReport> reports =
      new Int2ObjectLinkedOpenHashMap<>();

  private final long[] peerSequences = new long[Member.MAX_ID + 1];

  Feed(long stream, long tick) {
    this.stream = stream;
    changedTick = tick;
    refreshedTick = tick;
    Arrays.fill(peerSequences, UNKNOWN);
  }

  void putReport(SwitchReport report) {
    reports.putAndMoveToLast(report.getSwitchIndex(), report);
  }

  Collection<SwitchReport> getReports() {
    return reports.values();
  }

  /**
   * Returns the sequence that the peer is assumed to hold. A wrong assumption shows there as a gap,
   * which the peer answers with its cursor.
   */
  long getPeerSequence(int peerId) {
    return peerSequences[peerId] == UNKNOWN ? sequence : peerSequences[peerId];
  }

  void setPeerSequence(int peerId, long peerSequence) {
    peerSequences[peerId] = peerSequence;
  }

  void advancePeerSequence(int peerId, long peerSequence) {
    peerSequences[peerId] = Math.max(peerSequences[peerId], peerSequence);
  }

  FeedCursor createCursor() {
    return FeedCursor.newBuilder().setStream(stream).setSequence(sequence).build();
  }

  FeedDelta createDelta(long fromSequence, long nowNanos) {
    List<SwitchReport> changed = new ArrayList<>();
    if (fromSequence < sequence) {
      var newestFirst =
          reports.isEmpty()
              ? IntIterators.EMPTY_ITERATOR
              : reports.keySet().iterator(reports.lastIntKey());
      while (newestFirst.hasPrevious()) {
        SwitchReport report = reports.get(newestFirst.previousInt());
        if (report.getSequence() <= fromSequence) {
          break;
        }
        changed.add(report);
      }
    }
    return FeedDelta.newBuilder()
        .setStream(stream)
        .setFromSequence(Math.min(fromSequence, sequence))
        .setToSequence(sequence)
        .addAllReports(changed.reversed())
        .setAgeMicros(ViewClock.encodeAgeMicros(nowNanos, vouchedNanos))
        .setTopologyWriteQuorum(topologyWriteQuorum)
        .setLoadWriteQuorum(loadWriteQuorum)
        .build();
  }
}
