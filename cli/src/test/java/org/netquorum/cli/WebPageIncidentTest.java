package org.netquorum.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.netquorum.api.Drain;
import org.netquorum.api.Event;
import org.netquorum.api.Event.Cause;
import org.netquorum.api.Event.Kind;
import org.netquorum.api.EventPage;
import org.netquorum.api.GetHistoryRequest;
import org.netquorum.api.GetReservationRequest;
import org.netquorum.api.Hop;
import org.netquorum.api.Link;
import org.netquorum.api.LinkBooking;
import org.netquorum.api.ListDrainsRequest;
import org.netquorum.api.ListDrainsResponse;
import org.netquorum.api.ListEventsRequest;
import org.netquorum.api.ListLinksRequest;
import org.netquorum.api.ListLinksResponse;
import org.netquorum.api.Node;
import org.netquorum.api.Protection;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationState;
import org.netquorum.api.Topology;
import org.netquorum.server.api.ApiServer;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;

/** What the web page says about an incident, on a network of a and b with two links, and leaves. */
@Timeout(120)
@Tag("cluster")
class WebPageIncidentTest extends BrowserFixture {
  private static final int LEAF_COUNT = 10;

  private final StubServices services = new StubServices();

  /** Oldest first. */
  private final List<Event> events = new ArrayList<>();

  private String eventTime = "2027-01-09T21:30:00.250Z";

  /** Returns the path from a to b across the link with that {@code port} at both ends. */
  private static List<Hop> createPath(int port) {
    return List.of(
        Hop.newBuilder().setSwitch("a").setOutPort(port).build(),
        Hop.newBuilder().setSwitch("b").setInPort(port).build());
  }

  private static Link createLink(String target, int port) {
    return Link.newBuilder()
        .setSource("a")
        .setSourcePort(port)
        .setTarget(target)
        .setTargetPort(port)
        .build();
  }

  private static Event.Link.Builder createEventLink(String target, int port) {
    return Event.Link.newBuilder()
        .setSource("a")
        .setSourcePort(port)
        .setTarget(target)
        .setTargetPort(port);
  }

  private static Event.Builder createEvent(String id, Kind kind, Cause cause) {
    return Event.newBuilder().setReservationId(id).setKind(kind).setCause(cause);
  }

  private void addEvent(Event.Builder event) {
    events.add(event.setNumber(events.size() + 1).setTime(eventTime).build());
  }

  private static EventPage createPage(Stream<Event> newestFirst, String token, int pageSize) {
    List<Event> remaining =
        newestFirst
            .filter(event -> token.isEmpty() || event.getNumber() <= Long.parseLong(token))
            .toList();
    return EventPage.newBuilder()
        .addAllEvents(remaining.stream().limit(pageSize).toList())
        .setNextPageToken(
            remaining.size() > pageSize ? Long.toString(remaining.get(pageSize).getNumber()) : "")
        .build();
  }

  private Object createReply(Object request) {
    return switch (request) {
      case ListEventsRequest list when !list.getNewestFirst() -> EventPage.getDefaultInstance();
      case ListEventsRequest list ->
          createPage(
              events.reversed().stream()
                  .filter(event -> list.getCauseValue() == 0 || event.getCause() == list.getCause())
                  .filter(event -> list.getKindValue() == 0 || event.getKind() == list.getKind())
                  .filter(event ->
                      list.getUntil().isEmpty() || event.getTime().compareTo(list.getUntil()) < 0)
                  .filter(
                      event -> !list.getOmitReservations() || event.getReservationId().isEmpty()),
              list.getPageToken(),
              list.getPageSize());
      case GetHistoryRequest get ->
          createPage(
              events.reversed().stream()
                  .filter(event -> event.getReservationId().equals(get.getId())),
              get.getPageToken(),
              get.getPageSize());
      case GetReservationRequest get ->
          Reservation.newBuilder()
              .setId(get.getId())
              .setState(ReservationState.INSTALLED)
              .setProtection(Protection.STANDBY)
              .addAllPath(createPath(2))
              .build();
      case ListDrainsRequest _ ->
          ListDrainsResponse.newBuilder().addDrains(Drain.newBuilder().setSwitch("b")).build();
      case ListLinksRequest _ ->
          ListLinksResponse.newBuilder()
              .addAllLinks(
                  IntStream.range(0, LEAF_COUNT)
                      .mapToObj(index ->
                          LinkBooking.newBuilder()
                              .setSource("a")
                              .setSourcePort(10 + index)
                              .setTarget("leaf" + index)
                              .setTargetPort(10 + index)
                              .setCapacityMbps(400_000)
                              .setReservedMbps(399_900)
                              .build())
                      .toList())
              .build();
      default -> null;
    };
  }

  private ApiServer openPage() throws Exception {
    Topology.Builder inventory =
        Topology.newBuilder()
            .addNodes(Node.newBuilder().setId("a"))
            .addNodes(Node.newBuilder().setId("b"))
            .addLinks(createLink("b", 1))
            .addLinks(createLink("b", 2));
    for (int index = 0; index < LEAF_COUNT; index++) {
      inventory
          .addNodes(Node.newBuilder().setId("leaf" + index))
          .addLinks(createLink("leaf" + index, 10 + index));
    }
    services.inventory = inventory.build();
    services.replyOverride = this::createReply;
    ApiServer server = services.startServer(null);
    browser.get("http://127.0.0.1:" + server.getPort());
    waitForMapLabels("edge.current", "a>b\ndrained");
    return server;
  }

  @Test
  void pageNamesEveryKindOfHitAndOnlyTheElementsThatWereHit() throws Exception {
    addEvent(createEvent("r0", Kind.RELEASED, Cause.REQUEST).addAllOldPath(createPath(1)));
    addEvent(createEvent("r0", Kind.RESERVED, Cause.REQUEST).addAllNewPath(createPath(2)));
    for (Cause cause : List.of(Cause.SWITCH_FAULT, Cause.PREEMPTION, Cause.LINK_SUSPECT)) {
      addEvent(createEvent("hit-" + cause, Kind.DOWN, cause).addAllOldPath(createPath(1)));
    }
    addEvent(
        createEvent("unprotected", Kind.STANDBY_CHANGED, Cause.LINK_DOWN)
            .addAllOldPath(createPath(2))
            .addAllNewPath(createPath(2))
            .addAllOldStandbyPath(createPath(1)));
    try (ApiServer _ = openPage()) {
      assertEquals("INSTALLED, UNPROTECTED", getText("#path strong.bad"));
      assertFalse(getText("#path").contains("Previous path"));
      waitForText("links", "99.9%");
      waitForText("totals", "0 unreachable");
      waitForText("regions", "unreachable");
      assertEquals(LEAF_COUNT, listMapLabels("node.failed").size());

      browser.findElement(By.id("switch-id")).sendKeys("unknown", Keys.ENTER);
      waitForText("map-note", "The map has no switch");
      clickButton("#path .hops button");
      assertEquals("", getText("#map-note"));

      clickMap("edge.current");
      waitForText("impact-table", "None.");
      assertEquals("a:2 \u2013 b:2", getText("#impact-subject"));

      selectOption("impact-links", 0);
      waitForText("impact-table", "unprotected standby lost INSTALLED, UNPROTECTED");
      assertTrue(
          getText("#impact-table")
              .matches(".*hit-LINK_SUSPECT.*hit-PREEMPTION.*hit-SWITCH_FAULT.*"));
      assertNoScriptErrors();
    }
  }

  /** WRONG-943. */
  @Test
  void failureListsNoVictimsOfALaterFailureOfAnotherLink() throws Exception {
    addEvent(createEvent("", Kind.LINK_FAILED, Cause.LINK_DOWN).setLink(createEventLink("b", 1)));
    for (String id : List.of("first", "later")) {
      addEvent(
          createEvent(id + "-hit", Kind.MOVED, Cause.LINK_DOWN)
              .setLink(id.equals("first") ? createEventLink("b", 1) : createEventLink("leaf0", 10))
              .addAllOldPath(createPath(1))
              .addAllNewPath(createPath(2)));
      addEvent(createEvent(id + "-preempted", Kind.DOWN, Cause.PREEMPTION));
      eventTime = "2027-01-09T21:35:00.250Z";
    }
    try (ApiServer _ = openPage()) {
      waitForText("events", "link failed");
      clickButton("#event-table td button");
      waitForText("impact-table", "first-hit");
      waitForText("preemption-table", "first-preempted");
      assertFalse(getText("#impact-table").contains("later-hit"));
      assertFalse(getText("#preemption-table").contains("later-preempted"));
      assertNoScriptErrors();
    }
  }

  @Test
  void longTablesHaveFurtherPagesAndAFilterKeepsNoOldRows() throws Exception {
    for (int index = 0; index < 25; index++) {
      addEvent(Event.newBuilder().setKind(Kind.TOKEN_CREATED).setToken("token-" + index + "."));
      addEvent(
          createEvent(
                  "hit-" + index + ".",
                  Kind.MOVED,
                  index % 3 == 0 ? Cause.LINK_SUSPECT : Cause.LINK_DOWN)
              .addAllOldPath(createPath(2))
              .addAllNewPath(createPath(1)));
    }
    try (ApiServer _ = openPage()) {
      waitForText("failures", "leaf7");
      clickButton("#failures .pager button");
      waitForText("failures", "leaf9");
      waitForText("events", "token-24.");
      clickButton("#events .pager button");
      waitForText("events", "token-12.");
      waitForText("reservations", "r7");
      clickButton("#reservations .pager button");
      waitForText("reservations", "r15");

      clickMap("edge.current");
      waitForText("impact-table", "hit-15.");
      browser.executeScript(
          "const button = document.querySelector('#impact-table .pager button'); button.click(); button.click()");
      waitForText("impact-table", "hit-14.");
      assertEquals(11, countElements("#impact-table tr"));
      assertTrue(getText("#impact-table").contains("hit-5."));
      clickButton("#impact-table .pager button");
      waitForText("impact-table", "hit-24.");
    }
    selectOption("reservation-state", 1);
    waitForText("reservations", "does not answer");
    assertEquals(0, countElements("#reservations td"));
    assertNoScriptErrors();
  }
}
