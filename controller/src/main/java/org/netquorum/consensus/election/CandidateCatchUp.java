package org.netquorum.consensus.election;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.netquorum.consensus.log.LocalLog;
import org.netquorum.consensus.log.LogEntry;
import org.netquorum.consensus.log.WireCodec;
import org.netquorum.consensus.replica.Replica;
import org.netquorum.consensus.wire.EntryPayload;
import org.netquorum.consensus.wire.LogTail;
import org.netquorum.consensus.wire.VoteRequest;

/**
 * Gives a preferred candidate the last entries of a failed leader, which may have reached only
 * other controllers. Without them it would get no votes from those.
 *
 * <p>Only entries of the current term are passed on, and only to a log that ends in that term. Both
 * logs are then prefixes of that leader's, so the effect equals that of a delayed append.
 */
public final class CandidateCatchUp {
  private CandidateCatchUp() {}

  /** Returns the local entries that the sender of {@code request} lacks, if they fit in a batch. */
  public static Optional<LogTail> createTail(Replica replica, VoteRequest request) {
    LocalLog log = replica.log();
    long index = request.getLastIndex();
    int maxBytes = replica.options().limits().batchBytes();
    if (request.getLastTerm() != log.getCurrentTerm()
        || log.getTermAt(index) != request.getLastTerm()
        || log.getCache().getBytesAfter(index) > maxBytes
        || !replica.canVoteFor(log.getPosition(index))) {
      return Optional.empty();
    }
    LogTail.Builder tail = LogTail.newBuilder().setPrevious(log.getPosition(index));
    log.getCache()
        .getEntries(index + 1, log.getLastIndex(), maxBytes)
        .forEach(entry -> tail.addPayloads(entry.payload()));
    return Optional.of(tail.build());
  }

  /** Appends the missing entries of {@code tail}; returns false if it does not continue the log. */
  public static boolean appendTail(LocalLog log, LogTail tail) throws IOException {
    long term = log.getCurrentTerm();
    long index = tail.getPrevious().getIndex();
    if (tail.getPrevious().getTerm() != term
        || !log.matchesTerm(index, term, tail.getPrevious().getTermId())) {
      return false;
    }
    List<LogEntry> entries = new ArrayList<>();
    List<EntryPayload> payloads = new ArrayList<>();
    for (var payload : tail.getPayloadsList()) {
      if (++index > log.getLastIndex()) {
        entries.add(new LogEntry(index, term, payload));
        payloads.add(WireCodec.parsePayload(payload));
      }
    }
    if (!entries.isEmpty()) {
      log.append(entries, payloads);
    }
    return true;
  }
}
