package org.netquorum.consensus;

import java.util.List;
import org.netquorum.consensus.wire.EntryPayload;
import org.netquorum.model.Member;

/** The entry at index 1 with which release 0.1.0 creates a cluster. */
public final class FirstEntries {
  private FirstEntries() {}

  public static LogEntry createEntry(List<Member> members) {
    return new LogEntry(
        1,
        1,
        EntryPayload.newBuilder()
            .setConfiguration(Configuration.createRecord(members))
            .build()
            .toByteString());
  }
}
