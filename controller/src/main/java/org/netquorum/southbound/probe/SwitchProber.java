package org.netquorum.southbound.probe;

import static java.util.stream.Collectors.joining;

import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;

/** Probes the links of one switch, from the listing of its ports until {@link #stop}. */
public final class SwitchProber {
  /** The owner's connection to the switch. */
  public interface Connection {
    /** Returns whether the switch accepts frames from this connection. */
    boolean isMaster();

    boolean hasCarrier(int port);

    /** Returns whether the switch has answered a request that was sent at or after the time. */
    boolean hasAnsweredSince(long requestNanos);

    boolean hasRefusedRule();

    /** Returns whether a rule of a freed path may still output on the outgoing {@code link}. */
    boolean mayOutputUnbooked(int link);

    /**
     * Returns whether the port of the outgoing {@code link} accepts the labels of its verified
     * peer. If not, {@code retry} may run once it does.
     */
    boolean awaitSegmentEntry(int link, Runnable retry);

    void sendFrame(int port, byte[] frame);

    /** {@code detail} is a predicate whose subject is the switch; null if no port is miscabled. */
    void setMiscabling(@Nullable String detail);
  }

  private final LinkProbes probes;
  private final int switchIndex;
  private final long epoch;
  private final long dpid;
  private final Connection connection;
  private final ProbeWindow window;
  private final ProbeLosses losses = new ProbeLosses();
  private final Int2ObjectMap<PortProber> probersByPort = new Int2ObjectAVLTreeMap<>();
  private int[] preparedLinks = new int[0];

  public SwitchProber(LinkProbes probes, int switchIndex, long epoch, Connection connection) {
    this.probes = probes;
    this.switchIndex = switchIndex;
    this.epoch = epoch;
    this.connection = connection;
    window = new ProbeWindow(connection::hasAnsweredSince);
    dpid = probes.inventory.get().getSwitch(switchIndex).dpid();
  }

  /** Starts and stops the probers of ports, so that they agree with the inventory. */
  public void updateLinks() {
    Inventory inventory = probes.inventory.get();
    boolean hasRemoved =
        probersByPort
            .values()
            .removeIf(prober -> {
              boolean isRemoved = inventory.isLinkRemoved(prober.getLink());
              if (isRemoved) {
                preparedLinks =
                    Arrays.stream(preparedLinks).filter(link -> link != prober.getLink()).toArray();
                removeProber(prober);
              }
              return isRemoved;
            });
    if (hasRemoved) {
      onResultChanged();
      reportMiscabling();
    }
    for (int link : inventory.getOutgoingLinks(switchIndex)) {
      int port = inventory.getSourcePort(link);
      if (!probersByPort.containsKey(port)) {
        PortProber prober = new PortProber(probes, this, inventory, link);
        probersByPort.put(port, prober);
        probes.setProber(link, prober);
        prober.start(connection.hasCarrier(port));
      }
    }
    probersByPort.values().stream()
        .filter(prober -> Arrays.binarySearch(preparedLinks, prober.getLink()) >= 0)
        .forEach(PortProber::onRulesConfirmed);
  }

  /**
   * The switch holds the probe rules of the directed {@code links}, which are ascending. It takes
   * effect at the next {@link #updateLinks}.
   */
  public void setPreparedLinks(int[] links) {
    preparedLinks = links;
  }

  /** Must precede the report of the port's state, so that both are published together. */
  public void onPortChanged(int port, boolean hasCarrier) {
    PortProber prober = probersByPort.get(port);
    if (prober != null) {
      prober.setCarrier(hasCarrier);
    }
  }

  public void onFrame(int port, byte[] data) {
    PortProber prober = probersByPort.get(port);
    ProbeFrame frame = ProbeFrame.parse(data);
    if (prober != null && frame != null) {
      prober.onFrame(frame);
      if (!frame.isRequest()) {
        window.recordReturn(frame.mtuBytes());
      }
    }
  }

  public void stop() {
    probersByPort.values().forEach(this::removeProber);
    probersByPort.clear();
    connection.setMiscabling(null);
  }

  private void removeProber(PortProber prober) {
    prober.stop();
    probes.setProber(prober.getLink(), null);
  }

  Connection getConnection() {
    return connection;
  }

  ProbeLosses getLosses() {
    return losses;
  }

  ProbeWindow getWindow() {
    return window;
  }

  long createNonce() {
    return probes.createNonce(epoch);
  }

  void sendProbe(int port, long nonce, int mtuBytes) {
    window.recordProbe(mtuBytes, probes.scheduler.getNanos());
    connection.sendFrame(port, ProbeFrame.createRequest(nonce, dpid, port, mtuBytes).encode());
  }

  void onResultChanged() {
    probes.observer.onProbeResultChanged(switchIndex);
  }

  void reportMiscabling() {
    Inventory inventory = probes.inventory.get();
    String ports =
        probersByPort.values().stream()
            .map(prober -> prober.describeMiscabling(inventory))
            .filter(Objects::nonNull)
            .collect(joining("; "));
    connection.setMiscabling(ports.isEmpty() ? null : "is miscabled: " + ports);
  }
}
