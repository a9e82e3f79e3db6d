package org.netquorum.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.netquorum.model.ManualScheduler;

class ProposalTrackerTest {
  private final ManualScheduler scheduler = new ManualScheduler();
  private final ProposalTracker tracker = new ProposalTracker(scheduler);
  private final List<String> events = new ArrayList<>();

  private class Sender implements ProposalTracker.Proposer {
    final String name;
    final WorkClass workClass;
    long proposalId;
    boolean isDecided;
    boolean isAbandoned;
    boolean resends;

    Sender(String name, WorkClass workClass) {
      this.name = name;
      this.workClass = workClass;
      proposalId = tracker.trackProposal(workClass, this);
    }

    @Override
    public boolean isAwaited(long trackedId) {
      return !isDecided && !isAbandoned && trackedId == proposalId;
    }

    @Override
    public boolean isAbandoned(long trackedId) {
      return isAbandoned;
    }

    @Override
    public void onLost() {
      events.add("lost " + name);
      if (resends) {
        proposalId = tracker.trackProposal(workClass, this);
      }
    }

    @Override
    public void onShed() {
      events.add("shed " + name);
    }
  }

  private Sender sendRequest(String name) {
    return new Sender(name, WorkClass.REQUEST);
  }

  private List<Sender> sendBacklog() {
    return IntStream.range(0, 10).mapToObj(index -> sendRequest("r" + index)).toList();
  }

  private void decideSlowly(List<Sender> backlog) {
    for (Sender sender : backlog) {
      scheduler.advanceMillis(400);
      sender.isDecided = true;
    }
  }

  @Test
  void proposalIsLostOnceIfNothingIsDecided() {
    sendRequest("only");
    scheduler.advanceMillis(500);
    assertEquals(List.of(), events);
    scheduler.advanceMillis(5000);
    assertEquals(List.of("lost only"), events);
  }

  @Test
  void backlogThatAdvancesIsNotResentAlthoughAnotherClassOvertakesIt() {
    List<Sender> backlog = sendBacklog();
    new Sender("release", WorkClass.RELEASE).isDecided = true;
    decideSlowly(backlog);
    assertEquals(List.of(), events);
  }

  @Test
  void overtakenProposalIsLostAndTheDecisionOfItsCopyOvertakesNothing() {
    Sender overtaken = sendRequest("overtaken");
    overtaken.resends = true;
    List<Sender> backlog = sendBacklog();
    decideSlowly(backlog.subList(0, 2));
    overtaken.isDecided = true;
    decideSlowly(backlog.subList(2, 10));
    assertEquals(List.of("lost overtaken"), events);
  }

  @Test
  void writeThatTimesOutOvertakesNoBacklog() {
    List<Sender> backlog = sendBacklog();
    sendRequest("timed out").isAbandoned = true;
    decideSlowly(backlog);
    assertEquals(List.of(), events);
  }

  @Test
  void lateProposalThatIsBrieflyOvertakenIsNotResent() {
    List<Sender> backlog = sendBacklog();
    decideSlowly(backlog.subList(0, 8));
    backlog.get(9).isDecided = true;
    scheduler.advanceMillis(150);
    backlog.get(8).isDecided = true;
    scheduler.advanceMillis(5000);
    assertEquals(List.of(), events);
  }

  private void decideAfterMillis(Sender sender, int latencyMillis) {
    sender.resends = true;
    scheduler.advanceMillis(latencyMillis);
    sender.isDecided = true;
    scheduler.advanceMillis(100);
  }

  @Test
  void slowCommitsAreResentOnlyUntilTheFirstIsMeasured() {
    for (int index = 0; index < 10; index++) {
      decideAfterMillis(sendRequest("r" + index), 900);
    }
    decideAfterMillis(new Sender("move", WorkClass.RESTORATION), 1500);
    assertEquals(List.of("lost r0"), events);
  }

  @Test
  void deferredProposalIsSampledOnlyUntilItsNotice() {
    Sender sender = sendRequest("deferred");
    sender.resends = true;
    scheduler.advanceMillis(200);
    tracker.onProposalDeferred(sender.proposalId);
    assertEquals(200_000_000L, tracker.getDecisionLatencyNanos());

    scheduler.advanceMillis(550);
    assertEquals(List.of("lost deferred"), events);
    tracker.onProposalDeferred(sender.proposalId);
    decideAfterMillis(sender, 400);
    assertTrue(tracker.getDecisionLatencyNanos() < 200_000_000L);
  }

  @Test
  void timeoutIsBoundedAndReturnsToItsMinimum() {
    decideAfterMillis(sendRequest("slow"), 60_000);
    events.clear();
    sendRequest("first");
    scheduler.advanceMillis(2800);
    assertEquals(List.of("lost first"), events);
    scheduler.advanceMillis(20_000);
    sendRequest("second");
    scheduler.advanceMillis(750);
    assertEquals(List.of("lost first", "lost second"), events);
  }

  @Test
  void proposerMayExtendItsTimeout() {
    Sender chunk =
        new Sender("chunk", WorkClass.REQUEST) {
          @Override
          public long getTimeoutNanos() {
            return 3_500_000_000L;
          }
        };
    scheduler.advanceMillis(3000);
    assertEquals(List.of(), events);
    scheduler.advanceMillis(1000);
    assertEquals(List.of("lost " + chunk.name), events);
  }

  @Test
  void newLeaderLosesEveryUndecidedProposalAtOnce() {
    sendRequest("first");
    sendRequest("decided").isDecided = true;
    sendRequest("last");
    tracker.onLeaderChanged();
    assertEquals(List.of("lost first", "lost last"), events);
  }

  @Test
  void shedNoticeCountsOnceAndOnlyForTheLatestCopy() {
    Sender sender = sendRequest("r");
    sender.resends = true;
    long firstId = sender.proposalId;
    tracker.onLeaderChanged();
    tracker.onProposalShed(firstId);
    assertEquals(List.of("lost r"), events);
    tracker.onProposalShed(sender.proposalId);
    tracker.onProposalShed(sender.proposalId);
    scheduler.advanceMillis(5000);
    assertEquals(List.of("lost r", "shed r"), events);
  }
}
