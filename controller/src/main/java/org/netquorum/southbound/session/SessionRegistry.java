package org.netquorum.southbound.session;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.ConnectionListener;
import org.netquorum.southbound.channel.SwitchChannel;
import org.netquorum.southbound.discovery.DiscoverySwitch;
import org.netquorum.southbound.openflow.SwitchConnection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All OpenFlow sessions, and their association with inventory switches. A switch may have several
 * sessions, as when it also reaches this controller through a shared address; the oldest is used,
 * and {@link DuplicateDetector} checks that they lead to the same switch.
 */
public final class SessionRegistry {
  private static final Logger LOG = LoggerFactory.getLogger(SessionRegistry.class);
  private static final int MAX_SESSIONS_PER_SWITCH = 4;
  private static final int MAX_LISTED_UNKNOWN_COUNT = 10;

  private final SessionContext context;
  private final OwnedSwitches ownedSwitches;
  private final List<ConnectionListener> listeners = new ArrayList<>();
  private final Executor toStateThread;
  private final Set<SwitchSession> sessions = new LinkedHashSet<>();
  private final Long2ObjectOpenHashMap<List<SwitchSession>> sessionsByDpid =
      new Long2ObjectOpenHashMap<>();
  private final LongOpenHashSet unknownDpids = new LongOpenHashSet();
  private volatile List<String> unknownDescriptions = List.of();
  private BitSet distantSwitches = new BitSet();
  private boolean unknownSwitchesLogged;
  private boolean isolated;
  private boolean caughtUp;

  public SessionRegistry(
      SessionContext context, OwnedSwitches ownedSwitches, Executor toStateThread) {
    this.context = context;
    this.ownedSwitches = ownedSwitches;
    this.toStateThread = toStateThread;
  }

  /** Call it before {@link #start}. */
  public void addListener(ConnectionListener listener) {
    listeners.add(listener);
  }

  private void notifyListeners(Consumer<ConnectionListener> event) {
    toStateThread.execute(() -> listeners.forEach(event));
  }

  public void start() {
    context.duplicates().start(this::getSessions, ownedSwitches::onDuplicateFound);
    context.scheduler().repeat(TimeUnit.SECONDS.toNanos(1), this::onSecondElapsed);
  }

  /** Callable from any thread. */
  public List<String> describeUnknownSwitches() {
    return unknownDescriptions;
  }

  /** Returns the switches that this controller has fenced, and those that the inventory lacks. */
  public List<DiscoverySwitch> listDiscoverySwitches() {
    Inventory inventory = context.inventory().get();
    List<DiscoverySwitch> switches = new ArrayList<>();
    sessionsByDpid
        .long2ObjectEntrySet()
        .fastForEach(entry -> {
          SwitchSession session = entry.getValue().getFirst();
          MasterSession master = session.getMaster();
          long dpid = entry.getLongKey();
          int switchIndex = inventory.findSwitchByDpid(dpid);
          if (master == null ? switchIndex < 0 && caughtUp : master.isMaster()) {
            switches.add(new DiscoveryConnection(session, dpid, switchIndex));
          }
        });
    return switches;
  }

  private List<SwitchSession> getSessions(int switchIndex) {
    Inventory inventory = context.inventory().get();
    return switchIndex < 0 || switchIndex >= inventory.getSwitchCount()
        ? List.of()
        : sessionsByDpid.getOrDefault(inventory.getSwitch(switchIndex).dpid(), List.of());
  }

  private void onSecondElapsed() {
    sessions.forEach(SwitchSession::onSecondElapsed);
    context.duplicates().onSecondElapsed();
    Inventory inventory = context.inventory().get();
    var distant = new BitSet();
    sessionsByDpid
        .long2ObjectEntrySet()
        .fastForEach(entry -> {
          int switchIndex = inventory.findSwitchByDpid(entry.getLongKey());
          if (switchIndex >= 0) {
            distant.set(switchIndex, entry.getValue().getFirst().isDistant());
            context.duplicates().checkConnections(switchIndex, entry.getValue());
          }
        });
    if (!distant.equals(distantSwitches)) {
      distantSwitches = distant;
      notifyListeners(listener -> listener.onDistantSwitchesChanged(distant));
    }
    reportUnknownSwitches();
  }

  long getNanos() {
    return context.scheduler().getNanos();
  }

  public SwitchSession accept(SwitchConnection connection) {
    SwitchSession session =
        new SwitchSession(new SwitchChannel(connection, context.handoffTable()), this);
    sessions.add(session);
    if (isolated) {
      session.closeUnlessFenced();
    } else {
      session.start();
    }
    return session;
  }

  public void setIsolated(boolean isolated) {
    this.isolated = isolated;
    if (isolated) {
      sessions.forEach(SwitchSession::closeUnlessFenced);
    }
  }

  public void closeSessions() {
    sessions.forEach(session -> session.getChannel().closeQuietly());
  }

  void onIdentified(SwitchSession session, long dpid) {
    List<SwitchSession> siblings = sessionsByDpid.computeIfAbsent(dpid, _ -> new ArrayList<>(1));
    // A restarted switch resets its half-open connections when they carry data.
    siblings.forEach(SwitchSession::probe);
    siblings.add(session);
    if (siblings.size() > MAX_SESSIONS_PER_SWITCH) {
      session
          .getChannel()
          .close("dpid " + Long.toUnsignedString(dpid) + " has too many connections");
    } else if (siblings.size() == 1 && !adopt(dpid)) {
      unknownDpids.add(dpid);
    } else if (siblings.getFirst().wasFenced()) {
      context
          .duplicates()
          .compareLocalConnections(context.inventory().get().findSwitchByDpid(dpid), () -> {});
    }
  }

  /** Until the first call, the local inventory may lack switches that the cluster knows. */
  public void onCaughtUp() {
    if (!caughtUp) {
      caughtUp = true;
      onInventoryChanged();
    }
  }

  /** Logs one line for all unknown switches, and none before an inventory is loaded. */
  private void reportUnknownSwitches() {
    if (!caughtUp) {
      return;
    }
    List<String> descriptions = new ArrayList<>();
    unknownDpids
        .longStream()
        .limit(MAX_LISTED_UNKNOWN_COUNT)
        .sorted()
        .forEach(dpid ->
            descriptions.add(
                "the switch with dpid %s (0x%016x) is connected but is not in the inventory"
                    .formatted(Long.toUnsignedString(dpid), dpid)));
    if (unknownDpids.size() > MAX_LISTED_UNKNOWN_COUNT) {
      descriptions.add(
          (unknownDpids.size() - MAX_LISTED_UNKNOWN_COUNT)
              + " more switches are connected but are not in the inventory");
    }
    unknownDescriptions = descriptions;
    boolean unexpected = !descriptions.isEmpty() && context.inventory().get().getSwitchCount() > 0;
    if (unexpected && !unknownSwitchesLogged) {
      LOG.warn("Unknown switches: {}; {}", unknownDpids.size(), descriptions.getFirst());
    }
    unknownSwitchesLogged = unexpected;
  }

  public void onInventoryChanged() {
    for (long dpid : unknownDpids.toLongArray()) {
      if (adopt(dpid)) {
        unknownDpids.remove(dpid);
      }
    }
    reportUnknownSwitches();
  }

  void onClosed(SwitchSession session, long dpid) {
    sessions.remove(session);
    List<SwitchSession> siblings = sessionsByDpid.get(dpid);
    int position = siblings == null ? -1 : siblings.indexOf(session);
    if (siblings == null || position < 0) {
      return;
    }
    siblings.remove(position);
    if (siblings.isEmpty()) {
      sessionsByDpid.remove(dpid);
    }
    if (unknownDpids.contains(dpid)) {
      if (siblings.isEmpty()) {
        unknownDpids.remove(dpid);
      }
    } else if (position == 0) {
      int switchIndex = context.inventory().get().findSwitchByDpid(dpid);
      ownedSwitches.setSession(switchIndex, siblings.isEmpty() ? null : siblings.getFirst());
      if (siblings.isEmpty()) {
        notifyListeners(listener -> listener.onSwitchDisconnected(switchIndex));
      }
    }
  }

  void reportStaleGeneration(int switchIndex, long generation) {
    notifyListeners(listener -> listener.onStaleGeneration(switchIndex, generation));
  }

  /** Returns false if the inventory does not list {@code dpid}. */
  private boolean adopt(long dpid) {
    int switchIndex = context.inventory().get().findSwitchByDpid(dpid);
    if (switchIndex < 0) {
      return false;
    }
    ownedSwitches.setSession(
        switchIndex, Objects.requireNonNull(sessionsByDpid.get(dpid)).getFirst());
    notifyListeners(listener -> listener.onSwitchConnected(switchIndex));
    return true;
  }
}
