package org.netquorum.switchmodel;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The cables of a network: the declared ones, and the faults by which the real ones differ. It
 * stores only the differences. Carriers are not its concern, so no fault here changes a port state.
 */
public final class Cabling {
  /** The cables as an inventory declares them. */
  public interface Declaration {
    @Nullable PortId findPeer(PortId end);
  }

  /** Ends a packet in a forwarding loop. */
  private static final int MAX_HOP_COUNT = 10_000;

  private final Declaration declaration;
  private final Map<PortId, @Nullable PortId> changedPeers = new HashMap<>();
  private final Set<PortId> droppingPorts = new HashSet<>();
  private final Map<PortId, Integer> mtus = new HashMap<>();

  public Cabling(Declaration declaration) {
    this.declaration = declaration;
  }

  /** Returns the far end of the cable in {@code end}, or null if it has none. */
  public @Nullable PortId findPeer(PortId end) {
    return changedPeers.containsKey(end) ? changedPeers.get(end) : declaration.findPeer(end);
  }

  /** Returns whether a packet that {@code sender} transmits reaches the far end of its cable. */
  public boolean carriesPacket(PortId sender, Packet packet) {
    PortId receiver = findPeer(sender);
    return receiver != null
        && packet.getHopCount() < MAX_HOP_COUNT
        && !droppingPorts.contains(sender)
        && packet.getPayloadLength() <= Math.min(getMtu(sender), getMtu(receiver));
  }

  /** Exchanges the plugs in two ports. A second call undoes the first. */
  public void swapCables(PortId first, PortId second) {
    PortId firstPeer = getPeer(first);
    PortId secondPeer = getPeer(second);
    if (first.equals(second) || firstPeer.equals(second)) {
      throw new IllegalArgumentException("the two ports belong to the same cable");
    }
    joinPorts(first, secondPeer);
    joinPorts(second, firstPeer);
  }

  /** Connects two ports that have no cable. */
  public void addCable(PortId first, PortId second) {
    if (first.equals(second) || findPeer(first) != null || findPeer(second) != null) {
      throw new IllegalArgumentException("a new cable needs two different ports without a cable");
    }
    joinPorts(first, second);
  }

  public void removeCable(PortId end) {
    changedPeers.put(getPeer(end), null);
    changedPeers.put(end, null);
  }

  /** Sets whether all packets that {@code sender} transmits are lost; the other direction stays. */
  public void setDropping(PortId sender, boolean isDropping) {
    if (isDropping) {
      droppingPorts.add(sender);
    } else {
      droppingPorts.remove(sender);
    }
  }

  /**
   * Limits the payload that {@code end} sends and receives, with its labels; 0 removes the limit.
   */
  public void setMtu(PortId end, int mtuBytes) {
    if (mtuBytes == 0) {
      mtus.remove(end);
    } else {
      mtus.put(end, mtuBytes);
    }
  }

  /** Returns the far end, or throws {@link IllegalArgumentException} if there is no cable. */
  public PortId getPeer(PortId end) {
    PortId peer = findPeer(end);
    if (peer == null) {
      throw new IllegalArgumentException("port " + end.port() + " has no cable");
    }
    return peer;
  }

  private int getMtu(PortId end) {
    return mtus.getOrDefault(end, Integer.MAX_VALUE);
  }

  private void joinPorts(PortId first, PortId second) {
    changedPeers.put(first, second);
    changedPeers.put(second, first);
  }
}
