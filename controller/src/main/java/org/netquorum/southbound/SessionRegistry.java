package org.netquorum.southbound;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.netquorum.model.ConnectionListener;
import org.netquorum.southbound.openflow.SwitchConnection;

/**
 * All OpenFlow sessions, and their association with inventory switches. A switch may have several
 * sessions, as when it also reaches this controller through a shared address; the oldest is used.
 */
final class SessionRegistry {
  private static final int MAX_SESSIONS_PER_SWITCH = 4;

  private final SwitchContext context;
  private final OwnedSwitches ownedSwitches;
  private final ConnectionListener listener;
  private final Executor toLogThread;
  private final Set<SwitchSession> sessions = new LinkedHashSet<>();
  private final Long2ObjectOpenHashMap<List<SwitchSession>> sessionsByDpid =
      new Long2ObjectOpenHashMap<>();
  private final LongOpenHashSet unknownDpids = new LongOpenHashSet();
  private boolean isolated;
  private boolean caughtUp;

  SessionRegistry(
      SwitchContext context,
      OwnedSwitches ownedSwitches,
      ConnectionListener listener,
      Executor toLogThread) {
    this.context = context;
    this.ownedSwitches = ownedSwitches;
    this.listener = listener;
    this.toLogThread = toLogThread;
  }

  void start() {
    context
        .scheduler()
        .repeat(
            TimeUnit.SECONDS.toNanos(1), () -> sessions.forEach(SwitchSession::onSecondElapsed));
  }

  SwitchSession accept(SwitchConnection connection) {
    SwitchSession session = new SwitchSession(connection, this);
    sessions.add(session);
    if (isolated) {
      session.closeUnlessFenced();
    } else {
      session.start();
    }
    return session;
  }

  void setIsolated(boolean isolated) {
    this.isolated = isolated;
    if (isolated) {
      sessions.forEach(SwitchSession::closeUnlessFenced);
    }
  }

  void onIdentified(SwitchSession session, long dpid) {
    List<SwitchSession> siblings = sessionsByDpid.computeIfAbsent(dpid, _ -> new ArrayList<>(1));
    // A restarted switch resets its half-open connections when they carry data.
    siblings.forEach(SwitchSession::probe);
    siblings.add(session);
    if (siblings.size() > MAX_SESSIONS_PER_SWITCH) {
      session.close("dpid " + Long.toUnsignedString(dpid) + " has too many connections");
    } else if (siblings.size() == 1 && !adopt(dpid)) {
      unknownDpids.add(dpid);
      if (caughtUp) {
        reportUnknown(dpid);
      }
    }
  }

  /** Until the first call, the local inventory may lack switches that the cluster knows. */
  void onCaughtUp() {
    if (!caughtUp) {
      caughtUp = true;
      onInventoryChanged();
      unknownDpids.forEach(this::reportUnknown);
    }
  }

  private void reportUnknown(long dpid) {
    context
        .problems()
        .report(
            dpid,
            Problems.Kind.UNKNOWN_SWITCH,
            "the switch with dpid %s (0x%016x) is connected but is not in the inventory"
                .formatted(Long.toUnsignedString(dpid), dpid));
  }

  void onInventoryChanged() {
    for (long dpid : unknownDpids.toLongArray()) {
      if (adopt(dpid)) {
        removeUnknown(dpid);
      }
    }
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
        removeUnknown(dpid);
      }
    } else if (position == 0) {
      int switchIndex = context.inventory().get().findSwitchByDpid(dpid);
      ownedSwitches.setSession(switchIndex, siblings.isEmpty() ? null : siblings.getFirst());
      if (siblings.isEmpty()) {
        toLogThread.execute(() -> listener.onSwitchDisconnected(switchIndex));
      }
    }
  }

  /** Returns false if the inventory does not list {@code dpid}. */
  private boolean adopt(long dpid) {
    int switchIndex = context.inventory().get().findSwitchByDpid(dpid);
    if (switchIndex < 0) {
      return false;
    }
    ownedSwitches.setSession(
        switchIndex, Objects.requireNonNull(sessionsByDpid.get(dpid)).getFirst());
    toLogThread.execute(() -> listener.onSwitchConnected(switchIndex));
    return true;
  }

  private void removeUnknown(long dpid) {
    unknownDpids.remove(dpid);
    context.problems().clear(dpid, Problems.Kind.UNKNOWN_SWITCH);
  }
}
