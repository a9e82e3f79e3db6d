package org.netquorum.server;

import java.util.List;
import java.util.function.Supplier;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.model.Member;
import org.netquorum.runtime.PeerTransport;

/**
 * Supplies the longest lag that a member is known to be configured with. The lag is a property of
 * the switches, so a confirmation must not depend on which member owns one. Thread-safe.
 */
record ClusterFlowCacheLag(
    FlowCacheLag localLag, Supplier<List<Member>> members, PeerTransport transport)
    implements Supplier<FlowCacheLag> {
  @Override
  public FlowCacheLag get() {
    FlowCacheLag longest = localLag;
    for (Member member : members.get()) {
      FlowCacheLag lag = transport.getConfiguredLag(member.id());
      longest = lag.millis() > longest.millis() ? lag : longest;
    }
    return longest;
  }
}
