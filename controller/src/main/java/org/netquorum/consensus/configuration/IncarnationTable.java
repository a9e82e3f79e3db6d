package org.netquorum.consensus.configuration;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.netquorum.consensus.log.EntryObserver;
import org.netquorum.consensus.log.LogPositions;
import org.netquorum.consensus.wire.EntryPayload;
import org.netquorum.consensus.wire.Incarnation;
import org.netquorum.consensus.wire.LogPosition;
import org.netquorum.consensus.wire.ReplicaStatus;
import org.netquorum.model.Member;

/**
 * The entries that name an unconfirmed boot. Each replaces the earlier boots of its controller as
 * soon as it is in the local log, committed or not.
 *
 * <p>The new boot is confirmed only once at least N - M + 1 other members hold the entry. Every
 * majority that includes the replaced process has M - 1 of the N - 1 other members, and so includes
 * one of those holders. Two processes of one member therefore never count in two disjoint quorums.
 */
public final class IncarnationTable implements EntryObserver {
  private final NavigableMap<Long, Incarnation> entriesByIndex = new TreeMap<>();
  private final LogPosition[] replacementsById = new LogPosition[Member.MAX_ID + 1];

  public IncarnationTable() {
    indexEntries();
  }

  /** Returns whether the entry at {@code replacement} replaces the process with {@code status}. */
  public static boolean isReplacedBy(ReplicaStatus status, LogPosition replacement) {
    return status.getConfirmed() && LogPositions.isAfter(replacement, status.getConfirmation());
  }

  public boolean isReplaced(int controllerId, ReplicaStatus status) {
    return isReplacedBy(status, replacementsById[controllerId]);
  }

  /** Returns the position of the controller's last entry, or the default instance. */
  public LogPosition getReplacement(int controllerId) {
    return replacementsById[controllerId];
  }

  public Iterable<Incarnation> getEntriesAfter(long index) {
    return entriesByIndex.tailMap(index, false).values();
  }

  /** Returns the last entry of each controller through {@code index}. */
  public List<Incarnation> listNewestThrough(long index) {
    Map<Integer, Incarnation> entriesById = new TreeMap<>();
    for (Incarnation entry : entriesByIndex.headMap(index, true).values()) {
      entriesById.put(entry.getControllerId(), entry);
    }
    return List.copyOf(entriesById.values());
  }

  /** Replaces the entries through {@code index} with those of a snapshot. */
  public void restore(long index, List<Incarnation> entries) {
    entriesByIndex.headMap(index, true).clear();
    entries.forEach(entry -> entriesByIndex.put(entry.getPosition().getIndex(), entry));
    indexEntries();
  }

  public void compactThrough(long index) {
    restore(index, listNewestThrough(index));
  }

  @Override
  public void onAppended(long index, EntryPayload payload) {
    Incarnation entry = payload.getConfirmation();
    if (entry.hasPosition()) {
      entriesByIndex.put(index, entry);
      replacementsById[entry.getControllerId()] = entry.getPosition();
    }
  }

  @Override
  public void onTruncated(long index) {
    entriesByIndex.tailMap(index, true).clear();
    indexEntries();
  }

  private void indexEntries() {
    Arrays.fill(replacementsById, LogPosition.getDefaultInstance());
    for (Incarnation entry : entriesByIndex.values()) {
      replacementsById[entry.getControllerId()] = entry.getPosition();
    }
  }
}
