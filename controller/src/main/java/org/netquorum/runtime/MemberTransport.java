package org.netquorum.runtime;

import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.model.Member;
import org.netquorum.model.VersionRange;

/** A transport whose channels discard every message from or to a controller that is no member. */
public final class MemberTransport implements PeerTransport {
  private final PeerTransport transport;
  private final IntPredicate admittedPeer;

  /** {@code admittedPeer} is called on the thread of each channel. */
  public MemberTransport(PeerTransport transport, IntPredicate admittedPeer) {
    this.transport = transport;
    this.admittedPeer = admittedPeer;
  }

  @Override
  public PeerChannel openChannel(Scheduler scheduler, int topic) {
    PeerChannel channel = transport.openChannel(scheduler, topic);
    return new PeerChannel() {
      @Override
      public void send(int controllerId, byte[] message) {
        if (admittedPeer.test(controllerId)) {
          channel.send(controllerId, message);
        }
      }

      @Override
      public int getIncompleteMessageBytes(int controllerId) {
        return channel.getIncompleteMessageBytes(controllerId);
      }

      @Override
      public void setReceiver(Receiver receiver) {
        channel.setReceiver((senderId, message) -> {
          if (admittedPeer.test(senderId)) {
            receiver.receive(senderId, message);
          }
        });
      }
    };
  }

  @Override
  public PeerHealth getHealth() {
    return transport.getHealth();
  }

  @Override
  public void setMembers(List<Member> members) {
    transport.setMembers(members);
  }

  @Override
  public void setRemovedMembers(List<Member> removedMembers) {
    transport.setRemovedMembers(removedMembers);
  }

  @Override
  public boolean isReleaseOutdated() {
    return transport.isReleaseOutdated();
  }

  @Override
  public List<String> getProblems() {
    return transport.getProblems();
  }

  @Override
  public @Nullable Member findConfiguredMember(int peerId) {
    return transport.findConfiguredMember(peerId);
  }

  @Override
  public @Nullable VersionRange findSupportedVersions(int peerId) {
    return transport.findSupportedVersions(peerId);
  }

  @Override
  public FlowCacheLag getConfiguredLag(int peerId) {
    return transport.getConfiguredLag(peerId);
  }
}
