package org.netquorum.simulation;

import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.netquorum.api.DrainElementRequest;
import org.netquorum.api.Exclusions;
import org.netquorum.api.InventoryServiceGrpc;
import org.netquorum.api.Link;
import org.netquorum.api.Payload;
import org.netquorum.api.Protection;
import org.netquorum.api.Reason;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.RemoveLinkRequest;
import org.netquorum.api.RerouteRequest;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.ResizeRequest;
import org.netquorum.api.Topology;
import org.netquorum.model.EventQueue;

/**
 * Customers with priorities, exclusions and standby paths, an operator who drains, removes and
 * changes links, and link faults that last until a later draw ends them.
 */
final class MaintenanceWorkload {
  private static final int DELAY_UNIT_MICROS = 1000;
  private static final int BANDWIDTH_UNIT_MBPS = 10;
  private static final List<String> RISK_GROUPS = List.of("g0", "g1", "g2");
  private static final List<Integer> PRIORITIES = List.of(1, 4, 6, 7);

  private final SimulatedDeployment deployment;
  private final RandomGenerator random;
  private final DataPlane dataPlane;
  private final Consumer<String> trace;
  private final int idCount;

  /** What the clients know, which may be outdated. */
  private final Set<String> reservedIds = new HashSet<>();

  /** These are undone in the order in which they were made, so that few are active at a time. */
  private final List<DrainElementRequest> drains = new ArrayList<>();

  private final List<Integer> removedLinks = new ArrayList<>();
  private final List<Integer> failedLinks = new ArrayList<>();

  MaintenanceWorkload(SimulatedDeployment deployment, Consumer<String> trace) {
    this.deployment = deployment;
    this.trace = trace;
    random = deployment.getRandom();
    dataPlane = deployment.getDataPlane();
    idCount = random.nextInt(6, 25);
  }

  /** Returns a ring with chords, on whose links a few reservations fit. */
  static Topology drawTopology(RandomGenerator random) {
    Topology.Builder topology =
        Topologies.drawRingWithChords(random.nextInt(4, 8), random).toBuilder();
    for (int index = 0; index < topology.getLinksCount(); index++) {
      Link.Builder link = topology.getLinksBuilder(index);
      link.setCapacityMbps(drawCapacityMbps(random)).setDelayUs(drawDelayMicros(random));
      if (index < RISK_GROUPS.size()) {
        link.addRiskGroups(RISK_GROUPS.get(index));
      }
    }
    return topology.build();
  }

  private static int drawCapacityMbps(RandomGenerator random) {
    return random.nextInt(8, 30) * BANDWIDTH_UNIT_MBPS;
  }

  private static int drawDelayMicros(RandomGenerator random) {
    return random.nextInt(1, 6) * DELAY_UNIT_MICROS;
  }

  int getIdCount() {
    return idCount;
  }

  /** Starts a write or changes a link fault. */
  void startAction() {
    if (random.nextInt(8) == 0) {
      changeLinkFault();
    } else {
      startWrite();
    }
  }

  ClientCall<?, ?> startWrite() {
    String id = "r" + random.nextInt(idCount);
    return switch (random.nextInt(16)) {
      case 0, 1, 2, 3, 4, 5, 6, 7 -> reservedIds.contains(id) ? startEdit(id) : startReserve(id);
      case 8 ->
          startCall(
              ReservationServiceGrpc.getRerouteMethod(),
              RerouteRequest.newBuilder().setId(id).build());
      case 9 -> {
        reservedIds.remove(id);
        yield startCall(
            ReservationServiceGrpc.getReleaseMethod(),
            ReleaseRequest.newBuilder().setId(id).build());
      }
      case 10, 11 -> changeDrain();
      case 12, 13 -> changeLinkSet();
      case 14 -> addToRiskGroup();
      default -> changeLinkValues();
    };
  }

  ClientCall<?, ?> startReserve(String id) {
    int switchCount = dataPlane.getSwitches().size();
    int source = random.nextInt(switchCount);
    ReserveRequest.Builder request =
        ReserveRequest.newBuilder()
            .setId(id)
            .setSource(Topologies.formatSwitchId(source))
            .setDestination(
                Topologies.formatSwitchId((source + random.nextInt(1, switchCount)) % switchCount))
            .setBandwidthMbps(drawBandwidthMbps())
            .setMaxDelayUs(drawMaxDelayMicros())
            .setPriority(deployment.drawElement(PRIORITIES))
            .setBidirectional(random.nextInt(3) == 0)
            .setPayload(Payload.IPV4)
            .setProtection(drawProtection())
            .setExclude(drawExclusions());
    ClientCall<?, ?> call = startCall(ReservationServiceGrpc.getReserveMethod(), request.build());
    call.addCallback(() -> {
      if (call.isSuccessful() || call.getReason() == Reason.ALREADY_EXISTS) {
        reservedIds.add(id);
      }
    });
    return call;
  }

  /** Changes one to three values. */
  private ClientCall<?, ?> startEdit(String id) {
    ResizeRequest.Builder request = ResizeRequest.newBuilder().setId(id);
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      switch (random.nextInt(6)) {
        case 0 -> request.setPriority(deployment.drawElement(PRIORITIES));
        case 1 -> request.setMaxDelayUs(drawMaxDelayMicros());
        case 2 -> request.setExclude(drawExclusions());
        case 3 -> request.setProtection(drawProtection());
        default -> request.setBandwidthMbps(drawBandwidthMbps());
      }
    }
    return startCall(ReservationServiceGrpc.getResizeMethod(), request.build());
  }

  private ClientCall<?, ?> changeDrain() {
    if (random.nextInt(3) < drains.size()) {
      return startCall(InventoryServiceGrpc.getEndDrainMethod(), drains.removeFirst());
    }
    Link link = dataPlane.getLink(drawLinkIndex());
    drains.add(
        DrainElementRequest.newBuilder()
            .setSwitch(link.getSource())
            .setPort(random.nextInt(3) == 0 ? 0 : link.getSourcePort())
            .build());
    return startCall(InventoryServiceGrpc.getStartDrainMethod(), drains.getLast());
  }

  /**
   * Every undrain obliges the paths to return to better routes. Each controller takes part, so that
   * none has an abandoned change of the inventory in progress afterwards.
   */
  void drainAndUndrain() {
    var request = DrainElementRequest.newBuilder().setSwitch(Topologies.formatSwitchId(0)).build();
    for (ControllerHost host : deployment.getHosts()) {
      deployment
          .retryCall(List.of(host.getId()), InventoryServiceGrpc.getStartDrainMethod(), request)
          .awaitResponse();
    }
    deployment
        .retryCall(List.of(1), InventoryServiceGrpc.getEndDrainMethod(), request)
        .awaitResponse();
  }

  private ClientCall<?, ?> changeLinkSet() {
    if (random.nextInt(2) < removedLinks.size()) {
      return loadLink(dataPlane.getLink(removedLinks.removeFirst()));
    }
    removedLinks.add(drawLinkIndex());
    Link link = dataPlane.getLink(removedLinks.getLast());
    return startCall(
        InventoryServiceGrpc.getRemoveLinkMethod(),
        RemoveLinkRequest.newBuilder()
            .setSwitch(link.getSource())
            .setPort(link.getSourcePort())
            .setForce(random.nextInt(3) == 0)
            .build());
  }

  /** Puts up to three links into one group, as when a shared conduit is discovered. */
  private ClientCall<?, ?> addToRiskGroup() {
    String riskGroup = deployment.drawElement(RISK_GROUPS);
    Topology.Builder topology = Topology.newBuilder();
    random
        .ints(random.nextInt(1, 4), 0, dataPlane.getLinkCount())
        .distinct()
        .forEach(index ->
            topology.addLinks(
                dataPlane.getLink(index).toBuilder().clearRiskGroups().addRiskGroups(riskGroup)));
    return startCall(InventoryServiceGrpc.getLoadTopologyMethod(), topology.build());
  }

  /** Restores the original delay and capacity of a link, or draws one of them anew. */
  private ClientCall<?, ?> changeLinkValues() {
    Link.Builder link = dataPlane.getLink(drawLinkIndex()).toBuilder().clearRiskGroups();
    switch (random.nextInt(4)) {
      case 0 -> link.setDelayUs(drawDelayMicros(random));
      case 1 -> link.setCapacityMbps(drawCapacityMbps(random));
      default -> link.addClear("risk_groups");
    }
    return loadLink(link.build());
  }

  private ClientCall<?, ?> loadLink(Link link) {
    return startCall(
        InventoryServiceGrpc.getLoadTopologyMethod(),
        Topology.newBuilder().addLinks(link).setForce(random.nextInt(3) == 0).build());
  }

  /** Cuts a link, makes it drop all packets or flap, or repairs one. */
  private void changeLinkFault() {
    if (random.nextInt(3) < failedLinks.size()) {
      int linkIndex = failedLinks.removeFirst();
      trace.accept("repair of link " + linkIndex);
      dataPlane.setLinkCut(linkIndex, false);
      setDropping(linkIndex, false);
      return;
    }
    int linkIndex = drawLinkIndex();
    failedLinks.add(linkIndex);
    int kind = random.nextInt(4);
    trace.accept(
        "link %d %s".formatted(linkIndex, kind == 0 ? "drops" : kind == 1 ? "flaps" : "is cut"));
    switch (kind) {
      case 0 -> setDropping(linkIndex, true);
      case 1 -> {
        for (int step = 0; step < 8; step++) {
          boolean isCut = step % 2 == 0;
          deployment
              .getEvents()
              .schedule(
                  step * 150L * EventQueue.MILLISECOND,
                  () -> dataPlane.setLinkCut(linkIndex, isCut));
        }
      }
      default -> dataPlane.setLinkCut(linkIndex, true);
    }
  }

  private void setDropping(int linkIndex, boolean isDropping) {
    for (int direction : List.of(2 * linkIndex, 2 * linkIndex + 1)) {
      dataPlane.getCabling().setDropping(dataPlane.getSourcePort(direction), isDropping);
    }
  }

  private <Q extends Message> ClientCall<Q, ?> startCall(
      MethodDescriptor<Q, ? extends Message> method, Q request) {
    return deployment.startCall(
        deployment.drawElement(deployment.getHosts()).getId(), method, request);
  }

  private int drawLinkIndex() {
    return random.nextInt(dataPlane.getLinkCount());
  }

  private int drawBandwidthMbps() {
    return random.nextInt(1, 11) * BANDWIDTH_UNIT_MBPS;
  }

  private int drawMaxDelayMicros() {
    return random.nextInt(5, 25) * DELAY_UNIT_MICROS;
  }

  private Protection drawProtection() {
    return random.nextInt(5) < 2 ? Protection.STANDBY : Protection.NONE;
  }

  private Exclusions drawExclusions() {
    Exclusions.Builder exclusions = Exclusions.newBuilder();
    switch (random.nextInt(6)) {
      case 0 ->
          exclusions.addSwitches(
              Topologies.formatSwitchId(random.nextInt(dataPlane.getSwitches().size())));
      case 1, 2 -> exclusions.addRiskGroups(deployment.drawElement(RISK_GROUPS));
      default -> {}
    }
    return exclusions.build();
  }
}
