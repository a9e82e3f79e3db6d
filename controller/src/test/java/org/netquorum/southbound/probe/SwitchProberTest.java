package org.netquorum.southbound.probe;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.EventQueue;
import org.netquorum.model.PathOverhead;
import org.netquorum.model.ProbeResult;
import org.netquorum.model.ProbeResult.State;
import org.netquorum.model.SwitchObserver;
import org.netquorum.runtime.Scheduler;

/** Link {@code i} connects the ports {@code i + 1} of two switches; the first one is probed. */
class SwitchProberTest implements SwitchProber.Connection, Scheduler {
  private static final int LINK_COUNT = 2000;
  private static final long FAR_DPID = 0xfedc_ba98_7654_3210L;

  private final EventQueue events = new EventQueue();
  private final Inventory inventory =
      new Inventory(
          1,
          List.of(
              new Inventory.Switch("a", 1, "west"), new Inventory.Switch("b", FAR_DPID, "west")),
          IntStream.range(0, 2 * LINK_COUNT).map(link -> link % 2).toArray(),
          IntStream.range(0, 2 * LINK_COUNT).map(link -> link / 2 + 1).toArray(),
          new long[LINK_COUNT],
          new int[LINK_COUNT]);
  private final LinkProbes probes = new LinkProbes(this, () -> inventory, createObserver());
  private final SwitchProber prober = new SwitchProber(probes, 0, 1, this);
  private final List<ProbeFrame> sentFrames = new ArrayList<>();
  private boolean returnsProbes = true;
  private boolean answersRequests = true;
  private int linkMtuBytes = PathOverhead.MAX_MTU_BYTES;
  private ProbeResult reportedResult = new ProbeResult(State.PENDING, 0);
  private boolean areReportsRecent = true;
  private boolean isFeedLate;
  private int limitedPortCount;
  private long limitNanos;

  @BeforeEach
  void verifyAllLinks() {
    probes.start();
    prober.setPreparedLinks(inventory.getOutgoingLinks(0));
    prober.updateLinks();
    events.runFor(1000);
    assertEquals(LINK_COUNT, countLinks(State.VERIFIED));
    sentFrames.clear();
  }

  @Test
  void idlePortSendsOneFullSizeProbeAboutOnceAMinuteAtAnEvenRate() {
    events.runFor(10_000);
    sentFrames.clear();
    for (int interval = 0; interval < 60; interval++) {
      int previousCount = sentFrames.size();
      events.runFor(10_000);
      assertTrue(sentFrames.size() - previousCount < 0.35 * LINK_COUNT, "interval " + interval);
    }

    assertEquals(12, sentFrames.size() / (double) LINK_COUNT, 1);
    assertEquals(
        Set.of(1526, PathOverhead.MAX_MTU_BYTES),
        sentFrames.stream().map(ProbeFrame::mtuBytes).collect(Collectors.toSet()));
    long largeCount = sentFrames.stream().filter(frame -> frame.mtuBytes() != 1526).count();
    assertEquals(sentFrames.size() / 4.0, (double) largeCount, 0.01 * sentFrames.size());
    assertEquals(LINK_COUNT, countLinks(State.VERIFIED));
  }

  /** LOSS-640. */
  @Test
  void loweredLargestMtuIsMeasuredWithinFourRoundsOfACurrentFeed() {
    events.runFor(10_000);
    sentFrames.clear();
    linkMtuBytes = 9004;
    isFeedLate = true;
    events.runFor(250_000);
    assertTrue(sentFrames.stream().allMatch(frame -> frame.mtuBytes() == 1526));

    isFeedLate = false;
    events.runFor(60_000);
    assertEquals(LINK_COUNT, countResults(new ProbeResult(State.VERIFIED, 9004)));
  }

  /** WRONG-880. */
  @Test
  void linkWhosePaddedProbesAreLostIsPendingUntilItHasAnMtu() {
    linkMtuBytes = 0;
    restartProber();
    for (int millis = 0; millis < 3000; millis += 10) {
      linkMtuBytes = millis < 1000 ? 0 : PathOverhead.MAX_MTU_BYTES;
      events.runFor(10);
      assertEquals(0, countResults(new ProbeResult(State.VERIFIED, 0)));
    }
    events.runFor(2000);
    assertEquals(LINK_COUNT, countResults(ProbeResult.FULLY_VERIFIED));
  }

  /** WRONG-950. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void packetInLimitGivesNoLinkALowerMtu(boolean isTakeover) {
    linkMtuBytes = 1530;
    limitedPortCount = 80;
    var expected = new ProbeResult(State.VERIFIED, PathOverhead.STANDARD_MTU_BYTES);
    reportedResult = isTakeover ? expected : reportedResult;
    restartProber();
    for (int millis = 0; millis < 30_000; millis += 50) {
      events.runFor(50);
      assertEquals(countLinks(State.VERIFIED), countResults(expected), millis + " ms");
    }
    assertEquals(LINK_COUNT, countResults(expected));
  }

  @Test
  void stormOf40000EventsPerSecondGets50ProbesPerSecond() {
    for (int cycle = 0; cycle < 100; cycle++) {
      if (cycle == 20) {
        sentFrames.clear();
      }
      for (boolean isUp : List.of(false, true)) {
        IntStream.rangeClosed(1, LINK_COUNT).forEach(port -> prober.onPortChanged(port, isUp));
        events.runFor(50);
      }
    }

    assertTrue(sentFrames.size() <= 8 * 50 + 10, sentFrames.size() + " probes in 8 s");
    events.runFor(1300);
    assertEquals(LINK_COUNT, countLinks(State.VERIFIED));
  }

  @Test
  void probeFromBeforeACarrierLossVerifiesNothing() {
    returnsProbes = false;
    prober.onPortChanged(1, false);
    prober.onPortChanged(1, true);
    ProbeFrame early = sentFrames.getLast();
    prober.onPortChanged(1, false);
    prober.onPortChanged(1, true);

    returnProbe(early);
    assertEquals(State.PENDING, probes.getResult(0).state());
    returnProbe(sentFrames.getLast());
    assertEquals(State.VERIFIED, probes.getResult(0).state());
  }

  @Test
  void silentSwitchIsNoEvidenceOfLoss() {
    returnsProbes = false;
    answersRequests = false;
    events.runFor(120_000);
    assertEquals(LINK_COUNT, countLinks(State.VERIFIED));

    answersRequests = true;
    events.runFor(1000);
    assertEquals(LINK_COUNT, countLinks(State.LOST));
  }

  /** OUTAGE-800. */
  @Test
  void switchThatDoesNotReadGetsOneWindowOfProbes() {
    returnsProbes = false;
    answersRequests = false;
    restartProber();
    events.runFor(10_000);

    int sentBytes = sentFrames.stream().mapToInt(ProbeFrame::mtuBytes).sum();
    assertEquals(ProbeWindow.MAX_BYTES, sentBytes, 4000);
    returnsProbes = true;
    answersRequests = true;
    events.runFor(5000);
    assertEquals(LINK_COUNT, countResults(ProbeResult.FULLY_VERIFIED));
  }

  @Test
  void lostProbesFreeTheWindowOnceTheSwitchAnswers() {
    linkMtuBytes = 9004;
    restartProber();
    events.runFor(9000);

    assertEquals(LINK_COUNT, countResults(new ProbeResult(State.VERIFIED, 9004)));
  }

  @Test
  void newOwnerSendsOneShortProbeAfterItsTakeoverAndMeasuresInTheNextRound() {
    reportedResult = ProbeResult.FULLY_VERIFIED;
    linkMtuBytes = 9004;
    restartProber();
    events.runFor(900);
    assertEquals(List.of(), sentFrames);

    for (int millis = 900; millis < 9000 && sentFrames.isEmpty(); millis += 100) {
      events.runFor(100);
    }
    events.runFor(500);
    assertEquals(LINK_COUNT, sentFrames.size());
    assertTrue(sentFrames.stream().allMatch(frame -> frame.mtuBytes() == 0));
    events.runFor(60_000);
    assertEquals(LINK_COUNT, countResults(new ProbeResult(State.VERIFIED, 9004)));
  }

  @Test
  void newOwnerChecksAnOldResultAtOnce() {
    reportedResult = ProbeResult.FULLY_VERIFIED;
    areReportsRecent = false;
    restartProber();
    events.runFor(120);

    assertEquals(LINK_COUNT, sentFrames.stream().filter(frame -> frame.mtuBytes() == 0).count());
  }

  @Test
  void lateFeedSlowsNewLinksButNotTheMeasurementOfAVerifiedOne() {
    isFeedLate = true;
    events.runFor(20);
    restartProber();
    events.runFor(1000);
    assertEquals(100, (double) countLinks(State.VERIFIED), 5);
    assertEquals(100, (double) countResults(ProbeResult.FULLY_VERIFIED), 5);

    isFeedLate = false;
    events.runFor(1000);
    assertEquals(LINK_COUNT, countResults(ProbeResult.FULLY_VERIFIED));
  }

  @Test
  void lateFeedSlowsRepeatedMeasurementsButNoVerification() {
    reportedResult = new ProbeResult(State.PENDING, PathOverhead.MAX_MTU_BYTES);
    isFeedLate = true;
    events.runFor(20);
    restartProber();
    events.runFor(1000);

    assertEquals(LINK_COUNT, countLinks(State.VERIFIED));
    assertEquals(
        100, (double) sentFrames.stream().filter(frame -> frame.mtuBytes() > 1526).count(), 5);
  }

  /** WRONG-801. */
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void lateSwitchesDelayTheVerdictOnLostProbes(boolean isFarSwitchLate, boolean doesLossEnd) {
    events.runFor(3000);
    returnsProbes = false;
    areReportsRecent = !isFarSwitchLate;
    isFeedLate = !isFarSwitchLate;
    prober.onPortChanged(1, false);
    prober.onPortChanged(1, true);
    events.runFor(7000);
    assertEquals(State.PENDING, probes.getResult(0).state());

    returnsProbes = doesLossEnd;
    events.runFor(2000);
    assertEquals(
        doesLossEnd ? State.VERIFIED : State.LOST_AFTER_CARRIER_LOSS, probes.getResult(0).state());
  }

  /** WRONG-641. Equipment would pass 4 more bytes in a frame without a tag. */
  @Test
  void fullSizeProbeHasAPriorityTag() {
    ProbeFrame request = ProbeFrame.createRequest(1, 1, 1, 1512);
    byte[] frame = request.encode();
    assertEquals("81000000", HexFormat.of().formatHex(frame, 12, 16));
    assertEquals(1512 + 18, frame.length);
    assertEquals(request, ProbeFrame.parse(frame));
  }

  @Test
  void stampKeepsAllBitsOfTheDpidInUnicastAddresses() {
    PortStamp stamp = new PortStamp(-1, (1 << 22) - 1);

    assertEquals(stamp, PortStamp.decode(stamp.getDestinationAddress(), stamp.getSourceAddress()));
    assertEquals(
        0, (stamp.getDestinationAddress() | stamp.getSourceAddress()) & ProbeFrame.MULTICAST_BIT);
  }

  /** Passes 100 frames per second, in bursts of at most 25. */
  private boolean tryPassPacketInLimit() {
    long intervalNanos = 10 * EventQueue.MILLISECOND;
    long nextNanos = Math.max(limitNanos, getNanos() - 25 * intervalNanos) + intervalNanos;
    limitNanos = nextNanos <= getNanos() ? nextNanos : limitNanos;
    return nextNanos <= getNanos();
  }

  private void restartProber() {
    prober.stop();
    prober.updateLinks();
  }

  private long countResults(ProbeResult expected) {
    return IntStream.of(inventory.getOutgoingLinks(0))
        .filter(link -> probes.getResult(link).equals(expected))
        .count();
  }

  private long countLinks(State state) {
    return IntStream.of(inventory.getOutgoingLinks(0))
        .filter(link -> probes.getResult(link).state() == state)
        .count();
  }

  private void returnProbe(ProbeFrame request) {
    PortStamp stamp = new PortStamp(FAR_DPID, request.senderPort());
    prober.onFrame(
        request.senderPort(),
        new ProbeFrame(
                stamp.getDestinationAddress(),
                stamp.getSourceAddress(),
                request.nonce(),
                request.senderDpid(),
                request.senderPort(),
                request.mtuBytes())
            .encode());
  }

  /** Its view has every port as prepared. */
  private SwitchObserver createObserver() {
    return (SwitchObserver)
        Proxy.newProxyInstance(
            SwitchObserver.class.getClassLoader(),
            new Class<?>[] {SwitchObserver.class},
            (_, method, _) ->
                switch (method.getName()) {
                  case "getReportedProbeResult" -> reportedResult;
                  case "isVerifiedSince" -> areReportsRecent;
                  case "isFeedLate" -> isFeedLate;
                  default -> null;
                });
  }

  @Override
  public void sendFrame(int port, byte[] frame) {
    ProbeFrame request = ProbeFrame.parse(frame);
    sentFrames.add(request);
    if (returnsProbes
        && request.mtuBytes() <= linkMtuBytes
        && (port > limitedPortCount || tryPassPacketInLimit())) {
      schedule(EventQueue.MILLISECOND, () -> returnProbe(request));
    }
  }

  @Override
  public boolean isMaster() {
    return true;
  }

  @Override
  public boolean hasCarrier(int port) {
    return true;
  }

  @Override
  public boolean hasAnsweredSince(long requestNanos) {
    return answersRequests;
  }

  @Override
  public boolean hasRefusedRule() {
    return false;
  }

  @Override
  public boolean mayOutputUnbooked(int link) {
    return false;
  }

  @Override
  public boolean awaitSegmentEntry(int link, Runnable retry) {
    return true;
  }

  @Override
  public void setMiscabling(String detail) {}

  @Override
  public long getNanos() {
    return events.getNanos();
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    events.schedule(delayNanos, task);
  }
}
