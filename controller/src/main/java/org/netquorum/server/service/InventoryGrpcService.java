package org.netquorum.server.service;

import io.grpc.stub.StreamObserver;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.netquorum.api.DiscoverLinksRequest;
import org.netquorum.api.DiscoveredLinks;
import org.netquorum.api.DrainElementRequest;
import org.netquorum.api.GetInventoryRequest;
import org.netquorum.api.InventoryServiceGrpc;
import org.netquorum.api.Link;
import org.netquorum.api.LinkBooking;
import org.netquorum.api.ListDrainsRequest;
import org.netquorum.api.ListDrainsResponse;
import org.netquorum.api.ListLinksRequest;
import org.netquorum.api.ListLinksResponse;
import org.netquorum.api.LoadTopologyResponse;
import org.netquorum.api.Node;
import org.netquorum.api.RemoveLinkRequest;
import org.netquorum.api.RemoveSwitchRequest;
import org.netquorum.api.Topology;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.LinkState;
import org.netquorum.model.LinkStateTable;
import org.netquorum.reservation.Arguments;
import org.netquorum.reservation.inventory.ApiAttributes;
import org.netquorum.reservation.inventory.InventoryUpdate;
import org.netquorum.reservation.manager.ReservationManager;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.runtime.Caller;
import org.netquorum.runtime.Scheduler;
import org.netquorum.runtime.WriteFence;
import org.netquorum.server.api.ApiCall;
import org.netquorum.server.api.CallFences;
import org.netquorum.server.api.Callers;
import org.netquorum.southbound.discovery.LinkDiscovery;

/** The API of the inventory and its bookings. Large replies are built off the state thread. */
public final class InventoryGrpcService extends InventoryServiceGrpc.InventoryServiceImplBase {
  /** The approximate size of one link or switch of a reply, as an object and as JSON. */
  private static final long ELEMENT_BYTES = 256;

  private final Scheduler stateThread;
  private final ReservationManager manager;
  private final LinkStateTable linkStates;
  private final LinkDiscovery discovery;
  private final Executor backgroundPool;
  private final DrainCalls drains;

  public InventoryGrpcService(
      Scheduler stateThread,
      ReservationManager manager,
      LinkStateTable linkStates,
      LinkDiscovery discovery,
      Executor backgroundPool) {
    this.stateThread = stateThread;
    this.manager = manager;
    this.linkStates = linkStates;
    this.discovery = discovery;
    this.backgroundPool = backgroundPool;
    drains = new DrainCalls(stateThread, manager.getInventoryLoader(), manager.getDrainReader());
  }

  @Override
  public void loadTopology(Topology topology, StreamObserver<LoadTopologyResponse> observer) {
    changeInventory(
        observer,
        (fence, reply) -> manager.getInventoryLoader().loadTopology(topology, fence, reply));
  }

  @Override
  public void removeLink(RemoveLinkRequest request, StreamObserver<LoadTopologyResponse> observer) {
    Arguments.checkName("switch", request.getSwitch());
    Arguments.checkRange("port", Integer.toUnsignedLong(request.getPort()), 1, Arguments.MAX_PORT);
    changeInventory(
        observer, (fence, reply) -> manager.getInventoryLoader().removeLink(request, fence, reply));
  }

  @Override
  public void removeSwitch(
      RemoveSwitchRequest request, StreamObserver<LoadTopologyResponse> observer) {
    Arguments.checkName("id", request.getId());
    changeInventory(
        observer,
        (fence, reply) -> manager.getInventoryLoader().removeSwitch(request, fence, reply));
  }

  @Override
  public void startDrain(DrainElementRequest request, StreamObserver<ListDrainsResponse> observer) {
    drains.setDrained(request, /* isDrained= */ true, observer);
  }

  @Override
  public void endDrain(DrainElementRequest request, StreamObserver<ListDrainsResponse> observer) {
    drains.setDrained(request, /* isDrained= */ false, observer);
  }

  @Override
  public void listDrains(ListDrainsRequest request, StreamObserver<ListDrainsResponse> observer) {
    Replies.reply(
        observer,
        () -> drains.reader().listDrains(Callers.getCurrent(), ApiCall.getCurrent().getGrant()));
  }

  private void changeInventory(
      StreamObserver<LoadTopologyResponse> observer,
      BiConsumer<WriteFence, CompletableFuture<InventoryUpdate>> change) {
    WriteFence fence = CallFences.getCurrent();
    Replies.reply(
        observer,
        () ->
            Replies.<InventoryUpdate>submit(stateThread, reply -> change.accept(fence, reply))
                .thenApplyAsync(InventoryUpdate::encodeResponse, backgroundPool));
  }

  @Override
  public void getInventory(GetInventoryRequest request, StreamObserver<Topology> observer) {
    Inventory inventory = manager.getReader().getLocalInventory();
    Caller caller = Callers.getCurrent();
    int elementCount = inventory.getPresentSwitchCount() + inventory.getPresentLinkCount();
    Replies.reply(
        observer,
        () ->
            ApiCall.getCurrent()
                .startLargeReply(
                    ELEMENT_BYTES * elementCount,
                    () ->
                        readAndEncode(
                            caller,
                            LinkBookings::getInventory,
                            InventoryGrpcService::encodeInventory)));
  }

  @Override
  public void discoverLinks(
      DiscoverLinksRequest request, StreamObserver<DiscoveredLinks> observer) {
    Caller caller = Callers.getCurrent();
    Replies.reply(
        observer,
        () ->
            discovery
                .discoverLinks()
                .thenCompose(findings ->
                    readAndEncode(caller, LinkBookings::getInventory, findings::compareWith)));
  }

  @Override
  public void listLinks(ListLinksRequest request, StreamObserver<ListLinksResponse> observer) {
    Caller caller = Callers.getCurrent();
    Replies.reply(
        observer,
        () -> {
          int offset = RequestParser.parsePageToken(request.getPageToken());
          int pageSize = RequestParser.parsePageSize(request.getPageSize(), 10_000, 50_000);
          Function<LinkBookings, ListLinksResponse> encode =
              bookings -> {
                ListLinksResponse.Builder page =
                    encodePage(
                        bookings,
                        selectLinks(bookings, request),
                        request.getDown(),
                        offset,
                        pageSize);
                if (offset == 0 && !request.getSwitch().isEmpty()) {
                  int switchIndex = bookings.getInventory().findSwitch(request.getSwitch());
                  SwitchBookingEncoder.addBookings(bookings, switchIndex, request.getPort(), page);
                }
                return page.build();
              };
          // The reply is built from a copy of the bookings of all links.
          int linkCount = manager.getReader().getLocalInventory().getDirectedLinkCount();
          long replyBytes =
              ELEMENT_BYTES * Math.min(pageSize, linkCount) + 2L * Long.BYTES * linkCount;
          return request.getSwitch().isEmpty()
              ? ApiCall.getCurrent()
                  .startLargeReply(
                      replyBytes, () -> readAndEncode(caller, LinkBookings::copy, encode))
              : readBookings(caller, encode);
        });
  }

  private <T, R> CompletableFuture<R> readAndEncode(
      Caller caller, Function<LinkBookings, T> query, Function<T, R> encoder) {
    return readBookings(caller, query)
        .thenCompose(result -> manager.getReplyPool().submit(caller, () -> encoder.apply(result)));
  }

  private <T> CompletableFuture<T> readBookings(Caller caller, Function<LinkBookings, T> query) {
    return Replies.submit(
        stateThread, reply -> manager.getReader().readBookings(caller, query, reply));
  }

  private static int[] addReverseLinks(int[] links) {
    return Arrays.stream(links).flatMap(link -> IntStream.of(link, link ^ 1)).toArray();
  }

  private static int[] selectLinks(LinkBookings bookings, ListLinksRequest request) {
    Inventory inventory = bookings.getInventory();
    int[] links =
        request.getSwitch().isEmpty() && request.getPort() == 0
            ? IntStream.range(0, inventory.getDirectedLinkCount()).toArray()
            : addReverseLinks(findOutgoingLinks(inventory, request));
    if (request.getFullest()) {
      int[] sortKeys = new int[links.length];
      Arrays.setAll(
          sortKeys,
          position ->
              (int)
                  (-1_000_000
                      * bookings.getBookedMbps(links[position])
                      / Math.max(1, inventory.getCapacityMbps(links[position]))));
      IntArrays.radixSort(sortKeys, links);
    }
    return links;
  }

  private static int[] findOutgoingLinks(Inventory inventory, ListLinksRequest request) {
    if (request.getSwitch().isEmpty()) {
      throw Arguments.createError(
          "port " + Integer.toUnsignedString(request.getPort()) + " needs a switch");
    }
    String id = Arguments.checkName("switch", request.getSwitch());
    int switchIndex = Arguments.resolveSwitch(inventory, id);
    if (inventory
        .getSwitchAttributes(switchIndex)
        .accessCapacitiesMbps()
        .containsKey(request.getPort())) {
      return IntArrays.EMPTY_ARRAY;
    }
    return request.getPort() == 0
        ? inventory.getAllOutgoingLinks(switchIndex)
        : new int[] {Arguments.resolveLink(inventory, id, request.getPort())};
  }

  /** {@code links} includes removed links, so that a removal does not shift the following pages. */
  private ListLinksResponse.Builder encodePage(
      LinkBookings bookings, int[] links, boolean requiresDown, int offset, int pageSize) {
    Inventory inventory = bookings.getInventory();
    ListLinksResponse.Builder response = ListLinksResponse.newBuilder();
    for (int position = offset; position < links.length; position++) {
      int link = links[position];
      boolean isDown = linkStates.getReportedState(link) == LinkState.DOWN;
      if (inventory.isLinkRemoved(link) || (requiresDown && !isDown)) {
        continue;
      }
      if (response.getLinksCount() == pageSize) {
        response.setNextPageToken(Integer.toString(position));
        break;
      }
      response.addLinks(
          LinkBooking.newBuilder()
              .setSource(inventory.getSwitch(inventory.getSource(link)).id())
              .setTarget(inventory.getSwitch(inventory.getTarget(link)).id())
              .setSourcePort(inventory.getSourcePort(link))
              .setTargetPort(inventory.getTargetPort(link))
              .setCapacityMbps(inventory.getCapacityMbps(link))
              .setDelayUs(inventory.getDelayMicros(link))
              .setDown(isDown)
              .setReservedMbps(bookings.getReservedMbps(link))
              .setRetiringMbps(bookings.getBookedMbps(link) - bookings.getReservedMbps(link)));
    }
    return response;
  }

  private static Topology encodeInventory(Inventory inventory) {
    Topology.Builder topology = Topology.newBuilder();
    for (int index = 0; index < inventory.getSwitchCount(); index++) {
      Inventory.Switch value = inventory.getSwitch(index);
      Node node =
          ApiAttributes.encodeSwitch(inventory.getSwitchAttributes(index))
              .setId(value.id())
              .setDpid(value.dpid())
              .setRegion(value.region())
              .build();
      if (inventory.isSwitchRemoved(index)) {
        topology.addRemovedNodes(node);
      } else {
        topology.addNodes(node);
      }
    }
    for (int link = 0; link < inventory.getDirectedLinkCount(); link += 2) {
      if (inventory.isLinkRemoved(link)) {
        continue;
      }
      topology.addLinks(
          Link.newBuilder()
              .setSource(inventory.getSwitch(inventory.getSource(link)).id())
              .setTarget(inventory.getSwitch(inventory.getTarget(link)).id())
              .setSourcePort(inventory.getSourcePort(link))
              .setTargetPort(inventory.getTargetPort(link))
              .setCapacityMbps(inventory.getCapacityMbps(link))
              .setDelayUs(inventory.getDelayMicros(link))
              .addAllRiskGroups(inventory.getLinkAttributes(link).riskGroups()));
    }
    return topology.build();
  }
}
