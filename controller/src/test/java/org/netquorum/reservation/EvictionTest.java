package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.model.DownReason;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.model.LegRole;
import org.netquorum.model.LinkState;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.TableKind;

/**
 * A move teaches the limit of a switch that declares none. The reservation "r" is installed on
 * a-x-b, and a-x has a slower, wider twin. The test confirms the ingress only if the rules fit.
 */
class EvictionTest {
  private ScriptedCluster cluster;

  @ParameterizedTest
  @ValueSource(strings = {"x", "b"})
  void brokenPathIsDeletedFromAFullTableThatRefusesItsReplacement(String fullSwitch) {
    installPath(FlowCacheLag.NONE);
    breakPath();
    learnLimit(fullSwitch, /* refusedCount= */ 1);
    cluster.advanceMillis(4000);
    assertEquals(DownReason.NO_CAPACITY, getRecord().downReason());

    cluster.confirmsIngress = true;
    cluster.advanceMillis(1000);
    assertEquals(Phase.ACTIVE, getRecord().phase());
    assertEquals(List.of(0L, 1L), List.of(cluster.getBookedMbps(0), cluster.getBookedMbps(1)));
  }

  @Test
  void workingPathStaysAlthoughAFullTableRefusesItsReplacement() {
    installPath(FlowCacheLag.NONE);
    cluster.resize("r", 50);
    cluster.advanceMillis(100);
    learnLimit("b", /* refusedCount= */ 1);
    cluster.advanceMillis(10_000);
    assertEquals(Phase.ACTIVE, getRecord().phase());
    assertEquals(2, getRecord().paths().size());
  }

  /** The log does not say whether the ingress uses the second path, so that path does not stay. */
  @Test
  void unconfirmedEarlierPathIsEvictedAndTheResizeIsRestored() {
    cluster = new ScriptedCluster("a b 10 1", "a b 10 2", "a b 100 3");
    cluster.await(cluster.reserve(1, "r", "a", "b", 1));
    cluster.confirmsIngress = false;
    breakPath();
    cluster.resize("r", 50);
    cluster.advanceMillis(100);
    learnLimit("b", /* refusedCount= */ 1);
    cluster.advanceMillis(10_000);
    assertEquals(Phase.DOWN, getRecord().phase());

    cluster.confirmsIngress = true;
    cluster.advanceMillis(1000);
    assertEquals(Phase.ACTIVE, getRecord().phase());
    assertEquals(
        List.of(0L, 0L, 50L),
        List.of(cluster.getBookedMbps(0), cluster.getBookedMbps(1), cluster.getBookedMbps(2)));
  }

  /** The symptom of OUTAGE-57: the earlier path has no failed link, but has lost a rule. */
  @Test
  void moveIsEvictedIfItsEarlierPathLacksARuleToo() {
    installPath(FlowCacheLag.NONE);
    cluster
        .replicas
        .getLast()
        .manager
        .getMissingRuleListener()
        .onRuleMissing(0, getRecord().revision());
    cluster.advanceMillis(100);
    cluster.resize("r", 50);
    cluster.advanceMillis(100);
    learnLimit("x", /* refusedCount= */ 1);
    cluster.advanceMillis(4000);
    assertEquals(Phase.DOWN, getRecord().phase());

    cluster.confirmsIngress = true;
    cluster.advanceMillis(1000);
    assertEquals(50, cluster.getBookedMbps(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 3000})
  void pathThatIsConfirmedWithinTheFlowCacheLagStays(int lagMillis) {
    installPath(new FlowCacheLag(lagMillis));
    breakPath();
    long expectedRevision = getRecord().revision();
    learnLimit("b", /* refusedCount= */ 2);
    cluster.advanceMillis(lagMillis + 1000);
    cluster.confirmsIngress = true;
    cluster.advanceMillis(10_000);
    assertEquals(expectedRevision, getRecord().revision());
  }

  /** The symptom of MINOR-17. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delayedEvictionHasNoEffectOnceThePathFitsOrIsConfirmed(boolean isConfirmed) {
    installPath(FlowCacheLag.NONE);
    breakPath();
    long expectedRevision = getRecord().revision();
    learnLimit("b", /* refusedCount= */ 2);
    cluster.replicas.getFirst().withholdsProposals = true;
    for (int count = 0; count < 40 && cluster.withheldProposals.isEmpty(); count++) {
      cluster.advanceMillis(100);
    }
    if (isConfirmed) {
      cluster.confirmsIngress = true;
      cluster.advanceMillis(50);
    } else {
      reportLimit("b", TableKind.NO_LIMIT);
    }
    ScriptedCluster.SentProposal eviction = cluster.withheldProposals.getFirst();
    assertTrue(eviction.proposal().getRestore().getChanges(0).getIsEviction());
    cluster.commit(eviction);
    cluster.advanceMillis(100);
    assertEquals(expectedRevision, getRecord().revision());
  }

  /** The symptom of MINOR-24: the destination has no entry, and each transit switch has two. */
  @Test
  void recordsThatNoTableAcceptsStopChanging() {
    cluster = new ScriptedCluster("a x 100 20", "x b 100 20", "a y 100 30", "y b 100 30");
    cluster.confirmsIngress = false;
    int staticCount =
        cluster
            .getState()
            .getBookings()
            .getTables()
            .getBookedCount(findSwitch("b"), TableKind.RULES);
    for (int index = 0; index < 6; index++) {
      cluster.reserve(1, "r" + index, "a", "b", 10);
    }
    cluster.advanceMillis(100);
    reportLimit("x", staticCount + 2);
    cluster.advanceMillis(2000);
    reportLimit("y", staticCount + 2);
    reportLimit("b", staticCount);
    confirmOnlyDownRecords(15_000);
    long expectedSequence = cluster.getState().getLastSequence();
    confirmOnlyDownRecords(30_000);
    assertEquals(expectedSequence, cluster.getState().getLastSequence());

    List.of("x", "y", "b").forEach(id -> reportLimit(id, TableKind.NO_LIMIT));
    cluster.confirmsIngress = true;
    cluster.advanceMillis(1000);
    assertEquals(60, cluster.getBookedMbps(0) + cluster.getBookedMbps(2));
  }

  private void confirmOnlyDownRecords(int durationMillis) {
    for (int millis = 0; millis < durationMillis; millis += 100) {
      for (ReservationRecord record : cluster.getState().copyRecords().toList()) {
        if (record.phase() == Phase.DOWN) {
          cluster
              .replicas
              .getLast()
              .manager
              .getInstallListener()
              .onIngressConfirmed(record.slot(), LegRole.FORWARD_PRIMARY, record.revision());
        }
      }
      cluster.advanceMillis(100);
    }
  }

  private void installPath(FlowCacheLag lag) {
    cluster = new ScriptedCluster(lag, "a x 10 1", "a x 100 2", "x b 100 1");
    cluster.await(cluster.reserve(1, "r", "a", "b", 1));
    cluster.confirmsIngress = false;
  }

  private void breakPath() {
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(100);
  }

  private void learnLimit(String switchId, int refusedCount) {
    int bookedCount =
        cluster
            .getState()
            .getBookings()
            .getTables()
            .getBookedCount(findSwitch(switchId), TableKind.RULES);
    reportLimit(switchId, bookedCount - refusedCount);
  }

  private void reportLimit(String switchId, int limit) {
    cluster
        .replicas
        .getLast()
        .manager
        .getTableLimitListener()
        .onTableLimitLearned(findSwitch(switchId), TableKind.RULES, limit);
    cluster.advanceMillis(50);
  }

  private int findSwitch(String id) {
    return cluster.getState().getInventory().findSwitch(id);
  }

  private ReservationRecord getRecord() {
    return cluster.getState().findRecord("r");
  }
}
