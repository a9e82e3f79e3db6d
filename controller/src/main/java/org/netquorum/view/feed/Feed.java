package org.netquorum.view.feed;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import org.netquorum.model.Member;
import org.netquorum.view.peer.ViewClock;
import org.netquorum.view.wire.FeedCursor;
import org.netquorum.view.wire.FeedDelta;

/**
 * A gap-free replica of what one owner process has published: the newest report of each switch, and
 * the watermark. Any replica can therefore serve a delta from any earlier sequence.
 */
public final class Feed {
  private static final long UNKNOWN = -1;

  public final long stream;
  public long sequence;

  /**
   * The local time by which every switch that is not excluded had been verified. An owner includes
   * a switch only if it was verified after all earlier watermarks, so a watermark stays valid for
   * later sequences.
   */
  public long lastVerifiedNanos = ViewClock.NEVER;

  /** Whether the topology table currently treats the watermark as fresh. */
  public boolean fresh;

  /** Identifies the feed in the topology table; 0 once the feed is removed. */
  public int slot;

  public long changedTick;
  long refreshedTick;

  /** When an overlapping report of this feed last lost to a later epoch, which may be behind it. */
  public long supersededTick = ViewClock.NEVER;

  public int loadWriteQuorum = 1;

  public ReportLog reports = new ReportLog();

  private final long[] peerSequences = new long[Member.MAX_ID + 1];

  Feed(long stream, long tick) {
    this.stream = stream;
    changedTick = tick;
    refreshedTick = tick;
    Arrays.fill(peerSequences, UNKNOWN);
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

  /** Returns an encoded {@link FeedDelta}. */
  ByteString createDelta(long fromSequence, long ageReferenceNanos) {
    ByteString header =
        FeedDelta.newBuilder()
            .setStream(stream)
            .setFromSequence(Math.min(fromSequence, sequence))
            .setToSequence(sequence)
            .setAgeMicros(ViewClock.encodeAgeMicros(ageReferenceNanos, lastVerifiedNanos))
            .setLoadWriteQuorum(loadWriteQuorum)
            .build()
            .toByteString();
    return fromSequence < sequence ? header.concat(reports.getReportsAfter(fromSequence)) : header;
  }
}
