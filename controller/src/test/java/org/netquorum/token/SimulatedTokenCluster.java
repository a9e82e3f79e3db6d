package org.netquorum.token;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.netquorum.client.NetquorumException;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.model.ManualScheduler;
import org.netquorum.model.PeerChannel;
import org.netquorum.model.PeerHealth;
import org.netquorum.security.TokenFile;
import org.netquorum.token.wire.TokenCommand;
import org.netquorum.token.wire.TokenRecord;

/** The token classes of three controllers around one ideal log, in virtual time. */
final class SimulatedTokenCluster {
  static final List<Integer> IDS = List.of(1, 2, 3);

  private static final long DELAY_NANOS = 50_000_000;

  final List<TokenCommand> entries = new ArrayList<>();
  final Map<Integer, Node> nodes = new TreeMap<>();
  final Map<Integer, TokenTable> disks = new TreeMap<>();
  boolean hasLeader = true;
  List<Integer> voterIds = IDS;

  /** Is checked after each step of time. */
  Runnable invariant = () -> {};

  private final ManualScheduler scheduler = new ManualScheduler();
  private final Random random = new Random(1);

  /** Starts or restarts controllers on their {@link #disks}; a missing disk is empty. */
  void startNodes(Integer... ids) {
    for (int id : ids) {
      nodes.put(id, new Node(id));
    }
  }

  void advanceMillis(int millis) {
    for (int elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += 10) {
      scheduler.advanceMillis(10);
      invariant.run();
    }
  }

  /** One controller process and its adapters. */
  final class Node implements TokenLog, TokenStore, PeerChannel, PeerHealth {
    final TokenManager manager;
    final TokenStateMachine stateMachine = new TokenStateMachine();
    boolean isolated;
    boolean lagging;
    private final int id;
    private final TokenTable initialTable;
    private final TokenReplica replica;
    private Receiver receiver;
    private int appliedIndex;
    private boolean caughtUp;

    Node(int id) {
      this.id = id;
      initialTable = disks.get(id);
      replica = new TokenReplica(id, scheduler, this, stateMachine, this, this, this, random);
      manager = new TokenManager(scheduler, this, stateMachine, replica, this, random);
      replica.start();
      scheduler.repeat(
          3 * DELAY_NANOS,
          () -> {
            if (!lagging) {
              applyEntries();
            }
          });
    }

    /** Returns the role of {@code secret}, or the reason for which it is refused. */
    String authenticateSecret(String secret, boolean needsQuorum) {
      try {
        TokenRecord token = replica.getTable(needsQuorum).findToken(TokenFile.computeHash(secret));
        return token == null ? "UNAUTHENTICATED" : TokenTable.getRole(token).getName();
      } catch (NetquorumException refusal) {
        return refusal.getReason().name();
      }
    }

    private boolean isConnected() {
      return !isolated && equals(nodes.get(id));
    }

    private void applyEntries() {
      if (hasLeader && isConnected()) {
        while (appliedIndex < entries.size()) {
          TokenCommand command = entries.get(appliedIndex++);
          stateMachine.applyCommand(appliedIndex, command);
        }
        caughtUp = true;
        replica.onLogProgress();
      }
    }

    @Override
    public boolean isReady() {
      return caughtUp && hasLeader && isConnected();
    }

    @Override
    public List<Integer> getVoterIds() {
      return voterIds;
    }

    @Override
    public ReplicatedLog.Admission proposeCommand(TokenCommand command) {
      if (isReady()) {
        scheduler.schedule(DELAY_NANOS, () -> entries.add(command));
      }
      return ReplicatedLog.Admission.ACCEPTED;
    }

    @Override
    public void readTokens(ReplicatedLog.ReadCallback callback) {
      scheduler.schedule(
          DELAY_NANOS,
          () -> {
            applyEntries();
            callback.onComplete(isReady());
          });
    }

    @Override
    public boolean isVisible(long index) {
      return index <= appliedIndex;
    }

    @Override
    public TokenTable getInitialTable() {
      return initialTable;
    }

    @Override
    public void saveTable(TokenTable table, Runnable onDurable) {
      if (equals(nodes.get(id))) {
        disks.put(id, table);
        scheduler.execute(onDurable);
      }
    }

    @Override
    public void pollRecoveryCommand(Consumer<TokenCommand> consumer) {}

    @Override
    public boolean isAlive(int peerId) {
      return peerId == id
          || (isConnected() && nodes.containsKey(peerId) && nodes.get(peerId).isConnected());
    }

    @Override
    public long getRoundTripNanos(int peerId) {
      return 2 * DELAY_NANOS;
    }

    @Override
    public void send(int peerId, byte[] message) {
      if (isAlive(peerId)) {
        Node peer = nodes.get(peerId);
        scheduler.schedule(DELAY_NANOS, () -> peer.deliverMessage(id, message));
      }
    }

    private void deliverMessage(int senderId, byte[] message) {
      try {
        receiver.receive(senderId, message);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }

    @Override
    public void setReceiver(Receiver receiver) {
      this.receiver = receiver;
    }
  }
}
