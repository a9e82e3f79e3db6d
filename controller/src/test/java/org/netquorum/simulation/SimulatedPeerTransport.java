package org.netquorum.simulation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import org.netquorum.consensus.simulation.InvariantViolation;
import org.netquorum.model.EventQueue;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.model.Member;
import org.netquorum.model.VersionRange;
import org.netquorum.runtime.ControllerThread;
import org.netquorum.runtime.PeerChannel;
import org.netquorum.runtime.PeerHealth;
import org.netquorum.runtime.PeerTransport;
import org.netquorum.runtime.Scheduler;
import org.netquorum.transport.SimulatedFailureDetector;

/**
 * The peer connections of one boot. As in production, each thread has its own connection to a peer,
 * and the failure detector observes that of the switch thread.
 */
final class SimulatedPeerTransport implements PeerTransport {
  private static final int HEARTBEAT_TOPIC = 0;
  private static final long MAX_DIAL_PERIOD_NANOS = 500 * EventQueue.MILLISECOND;

  private final SimulatedDeployment deployment;
  private final int localId;
  private final Map<ControllerThread, ThreadEndpoint> endpoints =
      new EnumMap<>(ControllerThread.class);
  private final SimulatedFailureDetector detector;
  private List<Member> members = List.of();
  private List<Member> removedMembers = List.of();

  SimulatedPeerTransport(
      SimulatedDeployment deployment,
      int localId,
      Map<ControllerThread, SimulatedProcess.ProcessThread> threads) {
    this.deployment = deployment;
    this.localId = localId;
    threads.forEach((name, thread) -> endpoints.put(name, new ThreadEndpoint(name, thread)));
    Scheduler switchThread = threads.get(ControllerThread.SWITCH);
    detector =
        new SimulatedFailureDetector(
            localId,
            switchThread,
            openChannel(switchThread, HEARTBEAT_TOPIC),
            this::closeConnections);
  }

  @Override
  public PeerChannel openChannel(Scheduler scheduler, int topic) {
    ThreadEndpoint endpoint =
        endpoints.values().stream()
            .filter(candidate -> candidate.thread.equals(scheduler))
            .findFirst()
            .orElseThrow();
    endpoint.startDialing();
    return new PeerChannel() {
      @Override
      public void send(int controllerId, byte[] message) {
        InvariantViolation.check(
            message.length <= MAX_MESSAGE_BYTES,
            SimulatedPeerTransport.this,
            () -> "a message on topic " + topic + " has " + message.length + " bytes");
        endpoint.sendMessage(controllerId, topic, message);
      }

      @Override
      public void setReceiver(PeerChannel.Receiver receiver) {
        endpoint.receivers.put(topic, receiver);
      }
    };
  }

  @Override
  public PeerHealth getHealth() {
    return detector.getHealth();
  }

  @Override
  public void setMembers(List<Member> newMembers) {
    members = List.copyOf(newMembers);
    endpoints.values().stream()
        .filter(endpoint -> endpoint.dialing)
        .forEach(endpoint -> endpoint.thread.execute(endpoint::dialMembers));
  }

  @Override
  public void setRemovedMembers(List<Member> newMembers) {
    removedMembers = List.copyOf(newMembers);
  }

  @Override
  public VersionRange findSupportedVersions(int peerId) {
    return VersionRange.SUPPORTED;
  }

  @Override
  public boolean isReleaseOutdated() {
    return false;
  }

  @Override
  public List<String> getProblems() {
    return List.of();
  }

  @Override
  public Member findConfiguredMember(int peerId) {
    return getHealth().isAlive(peerId) ? deployment.getSettings().createMember(peerId) : null;
  }

  @Override
  public FlowCacheLag getConfiguredLag(int peerId) {
    return deployment.getSettings().flowCacheLag();
  }

  /** Closes the connections of all threads to {@code peerId}, with the messages in transit. */
  void closeConnections(int peerId) {
    for (ThreadEndpoint endpoint : endpoints.values()) {
      PeerSocket socket = endpoint.sockets.get(peerId);
      if (socket != null) {
        endpoint.thread.execute(socket::close);
      }
    }
  }

  /** Resets all connections, as the kernel does when the process ends. */
  void resetConnections() {
    endpoints
        .values()
        .forEach(endpoint -> endpoint.sockets.values().forEach(PeerSocket::sendReset));
  }

  private final class ThreadEndpoint {
    final ControllerThread name;
    final SimulatedProcess.ProcessThread thread;
    final Map<Integer, PeerChannel.Receiver> receivers = new HashMap<>();
    final Map<Integer, PeerSocket> sockets = new TreeMap<>();
    private boolean dialing;

    ThreadEndpoint(ControllerThread name, SimulatedProcess.ProcessThread thread) {
      this.name = name;
      this.thread = thread;
    }

    void startDialing() {
      if (!dialing) {
        dialing = true;
        scheduleDialing();
      }
    }

    private void scheduleDialing() {
      thread.schedule(
          deployment.getRandom().nextLong(MAX_DIAL_PERIOD_NANOS),
          () -> {
            dialMembers();
            scheduleDialing();
          });
    }

    void dialMembers() {
      members.forEach(member -> dialPeer(member.id()));
      removedMembers.forEach(member -> dialPeer(member.id()));
    }

    private void dialPeer(int peerId) {
      if (peerId == localId
          || sockets.containsKey(peerId)
          || !deployment.getNetwork().canConnect(localId, peerId)) {
        return;
      }
      ThreadEndpoint remote = deployment.getHost(peerId).getTransport().endpoints.get(name);
      if (remote.thread.isRunning()) {
        PeerSocket localSocket = createSocket(peerId, remote);
        PeerSocket remoteSocket = remote.createSocket(localId, this);
        localSocket.remote = remoteSocket;
        remoteSocket.remote = localSocket;
        localSocket.output.execute(remoteSocket::accept);
        localSocket.establish();
      }
    }

    private PeerSocket createSocket(int peerId, ThreadEndpoint remote) {
      return new PeerSocket(
          this, peerId, deployment.getNetwork().openStream(localId, peerId, remote.thread));
    }

    void sendMessage(int peerId, int topic, byte[] message) {
      PeerSocket socket = sockets.get(peerId);
      if (socket == null) {
        return;
      }
      if (name == ControllerThread.SWITCH) {
        detector.onSent(peerId);
      }
      if (deployment.admitPeerMessage(localId, peerId, topic, message)) {
        socket.output.execute(() -> socket.remote.receiveMessage(topic, message));
      }
      // A rebooted host answers a segment of an unknown connection with a reset.
      if (socket.remote.isOfEarlierBoot() && !deployment.getNetwork().isBlocked(localId, peerId)) {
        socket.remote.sendReset();
      }
    }
  }

  /** The local end of one connection. */
  private final class PeerSocket {
    final ThreadEndpoint endpoint;
    final int peerId;
    final Executor output;
    PeerSocket remote;
    private boolean resetSent;

    PeerSocket(ThreadEndpoint endpoint, int peerId, Executor output) {
      this.endpoint = endpoint;
      this.peerId = peerId;
      this.output = output;
    }

    /** Of two connections that cross, the one that the lower id has dialed remains. */
    void accept() {
      PeerSocket existing = endpoint.sockets.get(peerId);
      if (localId < peerId && existing != null && !existing.remote.isOfEarlierBoot()) {
        sendReset();
      } else {
        establish();
      }
    }

    void establish() {
      PeerSocket previous = endpoint.sockets.put(peerId, this);
      if (previous != null) {
        previous.sendReset();
      }
      if (endpoint.name == ControllerThread.SWITCH) {
        detector.onConnected(peerId);
      }
    }

    void receiveMessage(int topic, byte[] message) {
      if (!equals(endpoint.sockets.get(peerId))) {
        return;
      }
      if (endpoint.name == ControllerThread.SWITCH) {
        detector.onReceived(peerId);
      }
      endpoint.thread.addCost(SimulatedCpu.Costs::peerByteNanos, message.length);
      PeerChannel.Receiver receiver = endpoint.receivers.get(topic);
      try {
        if (receiver != null) {
          receiver.receive(peerId, message);
        }
      } catch (IOException malformedMessage) {
        throw new UncheckedIOException(malformedMessage);
      }
    }

    void close() {
      if (endpoint.sockets.remove(peerId, this)) {
        sendReset();
        if (endpoint.name == ControllerThread.SWITCH) {
          detector.onDisconnected(peerId);
        }
      }
    }

    void sendReset() {
      if (!resetSent) {
        resetSent = true;
        output.execute(remote::close);
      }
    }

    boolean isOfEarlierBoot() {
      return !SimulatedPeerTransport.this.equals(deployment.getHost(localId).getTransport());
    }
  }
}
