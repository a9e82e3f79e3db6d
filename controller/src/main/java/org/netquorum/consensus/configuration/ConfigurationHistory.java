package org.netquorum.consensus.configuration;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.netquorum.consensus.log.EntryObserver;
import org.netquorum.consensus.wire.ConfigurationRecord;
import org.netquorum.consensus.wire.EntryPayload;
import org.netquorum.model.Member;

/** The configuration at each index of the log. */
public final class ConfigurationHistory implements EntryObserver {
  private final NavigableMap<Long, Configuration> byIndex =
      new TreeMap<>(Map.of(0L, Configuration.NONE));

  public Configuration getNewest() {
    return getAt(Long.MAX_VALUE);
  }

  /** Returns the last configuration at or before {@code index}; none before the known history. */
  public Configuration getAt(long index) {
    Map.Entry<Long, Configuration> entry = byIndex.floorEntry(index);
    return entry == null ? Configuration.NONE : entry.getValue();
  }

  /**
   * Returns the voters of the newest configuration and the replicas of the one at {@code
   * commitIndex}. A joining member whose entry may be truncated must not learn the secrets, since
   * no later leader would know that they are exposed.
   */
  public List<Member> getReplicas(long commitIndex) {
    Configuration newest = getNewest();
    List<Member> voters =
        newest.replicas().stream().filter(member -> newest.voters().contains(member.id())).toList();
    return MemberCodec.mergeMembers(List.of(voters, getAt(commitIndex).replicas()));
  }

  /** Replaces the history through {@code index} with the configuration of a snapshot. */
  public void restore(long index, ConfigurationRecord stored) {
    byIndex.headMap(index, true).clear();
    byIndex.put(index, Configuration.decode(index, stored));
  }

  /** Discards the configurations that were replaced at or before {@code index}. */
  public void compactThrough(long index) {
    byIndex.headMap(getAt(index).index(), false).clear();
  }

  @Override
  public void onAppended(long index, EntryPayload payload) {
    if (payload.hasConfiguration()) {
      byIndex.put(index, Configuration.decode(index, payload.getConfiguration()));
    }
  }

  @Override
  public void onTruncated(long index) {
    byIndex.tailMap(index, true).clear();
  }
}
