package org.netquorum.runtime;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.model.Member;
import org.netquorum.model.VersionRange;

/** The connections of one controller to the others. Callable from any thread. */
public interface PeerTransport {
  /** Returns the channel of {@code topic}, 1 to 127, on the thread of {@code scheduler}. */
  PeerChannel openChannel(Scheduler scheduler, int topic);

  PeerHealth getHealth();

  /** Sets the controllers to dial. Any other controller of this cluster may still connect. */
  void setMembers(List<Member> members);

  /** Sets further controllers to dial, whose absence or refusal is no problem to report. */
  void setRemovedMembers(List<Member> removedMembers);

  /** Returns why handshakes with peers were recently refused, as sentences for the status. */
  List<String> getProblems();

  /** Returns a connected peer as its own configuration file describes it, or null. */
  @Nullable Member findConfiguredMember(int peerId);

  /** Returns the range in the peer's last handshake, even a refused one, or null. */
  @Nullable VersionRange findSupportedVersions(int peerId);

  /** Returns whether a handshake has shown a cluster version above this release's range. */
  boolean isReleaseOutdated();

  /** Returns the setting of the peer's last connected process, or 0 ms if none has connected. */
  FlowCacheLag getConfiguredLag(int peerId);
}
