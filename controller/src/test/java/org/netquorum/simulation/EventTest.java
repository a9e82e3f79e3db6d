package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.netquorum.api.DrainElementRequest;
import org.netquorum.api.Event;
import org.netquorum.api.EventPage;
import org.netquorum.api.EventServiceGrpc;
import org.netquorum.api.Exclusions;
import org.netquorum.api.GetHistoryRequest;
import org.netquorum.api.Hop;
import org.netquorum.api.InventoryServiceGrpc;
import org.netquorum.api.ListEventsRequest;
import org.netquorum.api.Protection;
import org.netquorum.api.Reason;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.RemoveSwitchRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.ResizeRequest;
import org.netquorum.api.Tenant;
import org.netquorum.api.TenantServiceGrpc;
import org.netquorum.api.Topology;
import org.netquorum.model.DecisionCause;
import org.netquorum.model.DemandOptions;
import org.netquorum.model.Grant;
import org.netquorum.reservation.event.EventKind;

/** The events that the API shows after writes, failures and operators' changes. */
class EventTest extends ThreeRouteFixture {
  private List<Event> listEvents(ListEventsRequest.Builder request) {
    return call(EventServiceGrpc.getListEventsMethod(), request.build()).getEventsList();
  }

  private List<String> describeEvents(ListEventsRequest.Builder request) {
    return listEvents(request).stream().map(EventTest::describeEvent).toList();
  }

  private List<Event> readHistory(String id) {
    return call(
            EventServiceGrpc.getGetHistoryMethod(),
            GetHistoryRequest.newBuilder().setId(id).build())
        .getEventsList();
  }

  /** Returns a text such as "MOVED r LINK_DOWN a-x axb>ayb". */
  private static String describeEvent(Event event) {
    return String.join(
            " ",
            event.getKind().name(),
            event.getReservationId() + event.getSwitch(),
            event.getCause().name(),
            event.hasLink() ? event.getLink().getSource() + "-" + event.getLink().getTarget() : "",
            event.getReservationId().isEmpty()
                ? ""
                : formatPath(event.getOldPathList()) + ">" + formatPath(event.getNewPathList()),
            event.getChangesList().stream()
                .map(change ->
                    change.getField() + "=" + change.getOldValue() + ">" + change.getNewValue())
                .collect(Collectors.joining(" ")))
        .replaceAll(" +", " ")
        .strip();
  }

  private static String formatPath(List<Hop> path) {
    return path.stream().map(Hop::getSwitch).collect(Collectors.joining());
  }

  private void setLinkCut(int link, boolean isCut, long waitMillis) {
    deployment.getDataPlane().setLinkCut(link, isCut);
    deployment.getEvents().runFor(waitMillis);
  }

  @Test
  void historyHasEachRevisionWithItsCauseAndPathsAfterTheRelease() {
    startCluster();
    Reservation reserved = reserve(createRequest("r", 10, 4000));
    ResizeRequest resize = ResizeRequest.newBuilder().setId("r").build();
    call(ReservationServiceGrpc.getResizeMethod(), resize.toBuilder().setBandwidthMbps(20).build());
    call(ReservationServiceGrpc.getResizeMethod(), resize.toBuilder().setPriority(6).build());
    setLinkCut(FIRST_LINK_OF_X, true, 3000);
    setLinkCut(FIRST_LINK_OF_Y, true, 3000);
    setLinkCut(FIRST_LINK_OF_Y, false, 10_000);
    setLinkCut(FIRST_LINK_OF_X, false, TWO_MINUTES_MILLIS);
    call(ReservationServiceGrpc.getReleaseMethod(), ReleaseRequest.newBuilder().setId("r").build());

    List<Event> history = readHistory("r");
    assertEquals(
        List.of(
            "RESERVED r REQUEST >axb",
            "RESIZED r REQUEST axb>axb bandwidth_mbps=10>20",
            "REVISED r REQUEST axb>axb priority=4>6",
            "MOVED r LINK_DOWN a-x axb>ayb",
            "DOWN r LINK_DOWN a-y ayb>",
            "RESTORED r RESTORATION_RETRY >ayb",
            "MOVED r REOPTIMIZATION ayb>axb",
            "RELEASED r REQUEST axb>"),
        history.stream().map(EventTest::describeEvent).toList());
    assertEquals(reserved.getChangedAt(), history.getFirst().getTime());
    assertEquals(reserved.getRevision(), history.getFirst().getRevision());
    assertEquals(reserved.getPathList(), history.getFirst().getNewPathList());
    assertEquals("anonymous", history.getFirst().getActor());
    assertEquals(history.get(3).getController(), history.get(3).getActor());
    assertEquals(Reservation.DownReason.NO_PATH, history.get(4).getDownReason());
  }

  @Test
  void failureCountsItsReservationsAndEitherEndOfTheLinkFindsThem() {
    startCluster();
    reserve(createRequest("flexible", 1, 10_000));
    reserve(createRequest("urgent", 1, 2000));
    deployment.getEvents().runFor(1000);
    setLinkCut(FIRST_LINK_OF_X, true, 3000);

    List<Event> failures =
        listEvents(ListEventsRequest.newBuilder().setKind(Event.Kind.LINK_FAILED));
    assertEquals(1, failures.size());
    Event failure = failures.getFirst();
    assertEquals(List.of(1, 1), List.of(failure.getMovedCount(), failure.getDownCount()));
    List<String> expected =
        List.of(
            "DOWN urgent LINK_DOWN a-x axb>",
            "LINK_FAILED LINK_DOWN a-x",
            "MOVED flexible LINK_DOWN a-x axb>ayb");
    ListEventsRequest.Builder since = ListEventsRequest.newBuilder().setSince(failure.getTime());
    assertEquals(
        expected, describeEvents(since.setSwitch("a").setPort(1)).stream().sorted().toList());
    assertEquals(
        expected, describeEvents(since.setSwitch("x").setPort(1)).stream().sorted().toList());
    assertEquals(List.of(expected.getLast()), describeEvents(since.setSwitch("y").setPort(0)));
    assertEquals(List.of(), describeEvents(since.setSwitch("a").setPort(3)));
    assertEquals(
        List.of("RESERVED urgent REQUEST >axb", "RESERVED flexible REQUEST >axb"),
        describeEvents(
            ListEventsRequest.newBuilder()
                .setUntil(failure.getTime())
                .setCause(Event.Cause.REQUEST)
                .setNewestFirst(true)));
  }

  @Test
  void operatorsChangesAreListedAlsoForARemovedSwitch() {
    startCluster();
    reserve(createRequest("r", 1, 10_000));
    DrainElementRequest drain = DrainElementRequest.newBuilder().setSwitch("x").setPort(2).build();
    call(InventoryServiceGrpc.getStartDrainMethod(), drain);
    deployment.getEvents().runFor(3000);
    Topology.Builder topology = deployment.getSettings().topology().toBuilder();
    topology.getLinksBuilder(FIRST_LINK_OF_X).setCapacityMbps(500);
    topology.getNodesBuilder(2).setMaxRules(1000);
    call(InventoryServiceGrpc.getLoadTopologyMethod(), topology.build());
    call(InventoryServiceGrpc.getEndDrainMethod(), drain);
    call(
        InventoryServiceGrpc.getRemoveSwitchMethod(),
        RemoveSwitchRequest.newBuilder().setId("x").build());

    assertEquals(
        List.of(
            Event.Kind.RESERVED,
            Event.Kind.DRAIN_STARTED,
            Event.Kind.MOVED,
            Event.Kind.SWITCH_CHANGED,
            Event.Kind.LINK_CHANGED,
            Event.Kind.DRAIN_ENDED,
            Event.Kind.SWITCH_REMOVED,
            Event.Kind.LINK_REMOVED,
            Event.Kind.LINK_REMOVED),
        listEvents(ListEventsRequest.newBuilder().setSwitch("x")).stream()
            .map(Event::getKind)
            .toList());
    assertEquals(
        List.of(
            "INVENTORY_LOADED INVENTORY_CHANGE switch_count=0>5 link_count=0>6",
            "DRAIN_STARTED x INVENTORY_CHANGE x-b",
            "SWITCH_CHANGED x INVENTORY_CHANGE max_rules=>1000",
            "LINK_CHANGED INVENTORY_CHANGE a-x capacity_mbps=1000>500"),
        describeEvents(ListEventsRequest.newBuilder().setOmitReservations(true).setPageSize(4)));
    assertEquals("MOVED r DRAIN axb>ayb", describeEvent(readHistory("r").getLast()));
  }

  @Test
  void tenantSeesOnlyTheEventsOfItsOwnReservations() {
    startCluster();
    call(
        TenantServiceGrpc.getPutTenantMethod(),
        Tenant.newBuilder().setName("red").setMaxMbps(50).build());
    reserve(createRequest("red:r", 1, 10_000));
    reserve(createRequest("r", 1, 10_000));
    ListEventsRequest.Builder all = ListEventsRequest.newBuilder();
    assertEquals(
        List.of("", "red", "red", "default"),
        listEvents(all).stream().map(Event::getTenant).toList());
    assertEquals("TENANT_ADDED INVENTORY_CHANGE max_mbps=>50", describeEvents(all).get(1));
    assertEquals(
        List.of("RESERVED r REQUEST >axb"), describeEvents(all.clone().setTenant("default")));

    deployment.setGrant(new Grant("red", DemandOptions.DEFAULT_PRIORITY));
    assertEquals(List.of("RESERVED r REQUEST >axb"), describeEvents(all));
    assertEquals(List.of("red"), readHistory("r").stream().map(Event::getTenant).toList());

    deployment.setGrant(new Grant(Grant.DEFAULT_TENANT, DemandOptions.DEFAULT_PRIORITY));
    assertEquals(List.of("", "default"), listEvents(all).stream().map(Event::getTenant).toList());
    assertEquals(Reason.NOT_FOUND, readHistoryRefusal("red:r"));
  }

  private Reason readHistoryRefusal(String id) {
    GetHistoryRequest request = GetHistoryRequest.newBuilder().setId(id).build();
    return deployment
        .retryCall(MEMBER_IDS, EventServiceGrpc.getGetHistoryMethod(), request)
        .awaitCompletion()
        .getReason();
  }

  @Test
  void controllerWithAWipedDiskHasTheSameEvents() {
    startCluster();
    reserve(createRequest("r", 1, 10_000));
    setLinkCut(FIRST_LINK_OF_X, true, 3000);
    List<Event> expected = listEvents(ListEventsRequest.newBuilder());
    ControllerHost host = deployment.getHost(2);
    host.killProcess();
    host.wipeDisk();
    host.startProcess();
    for (int id : MEMBER_IDS) {
      EventPage page =
          deployment
              .retryCall(
                  List.of(id),
                  EventServiceGrpc.getListEventsMethod(),
                  ListEventsRequest.getDefaultInstance())
              .awaitResponse();
      assertEquals(expected, page.getEventsList());
    }
    assertEquals(4, expected.size());
  }

  @Test
  void invalidRequestsAreRefused() {
    startCluster();
    ListEventsRequest all = ListEventsRequest.getDefaultInstance();
    for (ListEventsRequest.Builder request :
        List.of(
            all.toBuilder().setPort(1),
            all.toBuilder().setSince("yesterday"),
            all.toBuilder().setUntil("+999999999-01-01T00:00:00Z"),
            all.toBuilder().setPageToken("-1"),
            all.toBuilder().setPageSize(10_001),
            all.toBuilder().setKindValue(999),
            all.toBuilder().setSwitch("absent"))) {
      assertEquals(
          request.getSwitch().isEmpty() ? Reason.INVALID_ARGUMENT : Reason.NOT_FOUND,
          deployment
              .retryCall(MEMBER_IDS, EventServiceGrpc.getListEventsMethod(), request.build())
              .awaitCompletion()
              .getReason());
    }
    assertEquals(Reason.NOT_FOUND, readHistoryRefusal("absent"));
  }

  /** The API converts both enums by name. */
  @Test
  void apiHasEveryKindAndCause() {
    assertEquals(
        listNames(EventKind.values(), "KIND_UNSPECIFIED", "UNRECOGNIZED"),
        listNames(Event.Kind.values()));
    assertEquals(
        listNames(DecisionCause.values(), "CAUSE_UNSPECIFIED", "UNRECOGNIZED"),
        listNames(Event.Cause.values(), "UNKNOWN"));
  }

  private static Set<String> listNames(Enum<?>[] values, String... furtherNames) {
    return Stream.concat(Stream.of(values).map(Enum::name), Stream.of(furtherNames))
        .collect(Collectors.toSet());
  }

  private static ReserveRequest createProtectedRequest(String id) {
    return createRequest(id, 1, 10_000).toBuilder().setProtection(Protection.STANDBY).build();
  }

  @Test
  void failureCountsNoChangeOfAStandbyPath() {
    startCluster();
    reserve(createProtectedRequest("protected"));
    reserve(
        createRequest("hit", 1, 10_000).toBuilder()
            .setExclude(Exclusions.newBuilder().addSwitches("x"))
            .build());
    setLinkCut(FIRST_LINK_OF_Y, true, 3000);

    assertEquals(Event.Kind.STANDBY_CHANGED, readHistory("protected").getLast().getKind());
    assertEquals(
        List.of(1),
        listEvents(ListEventsRequest.newBuilder().setKind(Event.Kind.LINK_FAILED)).stream()
            .map(Event::getMovedCount)
            .toList());
  }

  @Test
  void removalOfAStandbyPathsSwitchIsNoLinkFailure() {
    startCluster();
    reserve(createProtectedRequest("r"));
    call(
        InventoryServiceGrpc.getRemoveSwitchMethod(),
        RemoveSwitchRequest.newBuilder().setId("y").build());
    deployment.getEvents().runFor(3000);

    Event change = readHistory("r").getLast();
    assertEquals("STANDBY_CHANGED r INVENTORY_CHANGE a-y axb>axb", describeEvent(change));
    assertEquals("anonymous", change.getActor());
    assertEquals(
        List.of(), listEvents(ListEventsRequest.newBuilder().setKind(Event.Kind.LINK_FAILED)));
  }
}
