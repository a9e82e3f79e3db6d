package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.consensus.simulation.MutantLoader;

/**
 * Shows that each checker can fail: a bug is compiled into the controller, and the checker finds
 * it.
 */
@Tag("mutation")
class SeededBugTest {
  private static final int MAX_SEED = 20;

  /** All but the generated protobuf classes. */
  static final Pattern RELOADED_CLASSES =
      Pattern.compile("org\\.netquorum\\.(?!api\\.|.*\\.wire\\.).*");

  @ParameterizedTest(name = "{0}: {2}")
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          Linearizability ~ LAGGING_REPLICA ~ read without a quorum ~ policy/CountingLog \
            ~ log.read(stateClass, key, needsCommitted, callback); ~ callback.onComplete(true);
          MonotonicRevisions ~ LINK_FAILURE ~ read every record as not installed ~ reservation/request/ReservationReader \
            ~ view = new ReservationView(record, state.getInventory(), record.isConfirmed()) ~ view = new ReservationView(record, state.getInventory(), false)
          LinkCapacity ~ LINK_FAILURE ~ meter twice the booked rate ~ southbound/rules/IngressState \
            ~ record.bandwidthMbps() * 1000 ~ record.bandwidthMbps() * 2000
          BookedForwarding ~ ISOLATED_INGRESS ~ open a gate without its ingress ~ reservation/admission/GateDecider \
            ~ statesByLink.put(report.link(), report.state()); ~ statesByLink.put(report.link(), report.state() == Gate.State.CLOSED ? Gate.State.OPENING : report.state());
          BookedForwarding ~ ISOLATED_INGRESS ~ free a path before its gate is confirmed ~ model/PortGates \
            ~ gate.state() == Gate.State.CLOSED ~ true
          BookedForwarding ~ ISOLATED_INGRESS ~ report a gate before the flow cache is revalidated ~ southbound/rules/GateTracker \
            ~ table.runWhenRevalidated( ~ ((java.util.concurrent.Executor) Runnable::run).execute(
          Convergence ~ ISOLATED_INGRESS ~ never answer a gate at its source ~ southbound/rules/GateTracker \
            ~ case OPENING -> hasStoppedOutput; ~ case OPENING -> false;
          ReadyStandbys ~ SLOW_SWITCH ~ confirm a standby path by the hops of the primary one ~ southbound/rules/IngressState \
            ~ leg.role().isStandby() ? standbyHops : hops ~ hops
          SingleOwner ~ KILL_PROCESS ~ keep the epoch at a change of owner ~ ownership/OwnershipStateMachine \
            ~ Math.max(previous.epoch(), Math.max(epochLowerBound, switchEpochLowerBound)) + 1 ~ epochLowerBound + 1
          BoundedViews ~ LINK_FAILURE ~ label every view as new ~ view/read/ReplyLabel \
            ~ return ageMillis; ~ return 0;
          MinorityRefusal ~ PARTITION ~ refuse definitely without a quorum ~ reservation/ReservationLog \
            ~ Reason.NO_QUORUM ~ Reason.NO_CAPACITY
          CatchUpFirst ~ ROLL_BACK_DISK ~ report an empty state as current ~ server/status/Readiness \
            ~ !caughtUp && log.isReady() ~ true
          StoppableMinority ~ DRAIN ~ count drained members as working ~ consensus/reconfiguration/DrainManager \
            ~ !newest.stored().containsDrains(id) ~ true
          TimelyAnswers ~ LINK_FAILURE ~ never answer a failed call ~ server/service/Replies \
            ~ sendError(observer, failure); ~ ;
          TruthfulRefusals ~ SWITCH_PAUSE ~ treat a stale link as down ~ routing/LinkFilter \
            ~ excludedUncertain |= stale; ~ ;
          CorrectEgress ~ LINK_FAILURE ~ deliver to the next port ~ southbound/rules/HopRule \
            ~ : deliver.egressPort(); ~ : deliver.egressPort() + 1;
          InstalledDelivery ~ LINK_FAILURE ~ forward with the label of arrival ~ southbound/rules/HopRule \
            ~ int outPort = inventory.getSourcePort(outLink); ~ int outPort = inventory.getSourcePort(outLink); nextLabel = label;
          InstalledDelivery ~ LINK_FAILURE ~ write the ingress rule first ~ southbound/confirmation/HopConfirmationTracker \
            ~ if (awaited.missingCount == 0) ~ if (true)
          InstalledDelivery ~ SLOW_SWITCH ~ write the ingress rule first ~ southbound/confirmation/HopConfirmationTracker \
            ~ if (awaited.missingCount == 0) ~ if (true)
          InstalledDelivery ~ LINK_FAILURE ~ delete a shared rule with the path that allocated it ~ southbound/feed/HopRuleFeed \
            ~ !before.hasSegments(path) ~ true
          InstalledDelivery ~ SLOW_SWITCH ~ wait for no rule of the egress ~ southbound/confirmation/HopConfirmationTracker \
            ~ .source(), decision, rules) ~ .source(), decision, rules.stream().filter(rule -> !rule.isShared() || rule.switchIndex() != record.demand().destination()).toList())
          InstalledDelivery ~ LINK_FAILURE ~ confirm before the flow cache is revalidated ~ southbound/confirmation/RevalidationTracker \
            ~ cache.runWhenRevalidated( ~ ((FlowCache) Runnable::run).runWhenRevalidated(
          Convergence ~ LINK_FAILURE ~ keep the rules of old paths ~ southbound/rules/Reconciler \
            ~ GRACE_PERIOD_NANOS = TimeUnit.SECONDS ~ GRACE_PERIOD_NANOS = TimeUnit.DAYS
          ExactAdmission ~ LINK_FAILURE ~ leave the last Mbit/s unused ~ reservation/state/LinkBookings \
            ~ long freeMbps = getFreeMbps(link); ~ long freeMbps = getFreeMbps(link) - 1;
          Durability ~ LINK_FAILURE ~ omit the fsync ~ consensus/log/LocalLog \
            ~ sync(() -> { syncing = false; ~ readEntries(1, 0, 1, _ -> { syncing = false;
          """)
  void checkerFindsItsBug(
      String checkerName,
      String faultName,
      String bug,
      String className,
      String original,
      String replacement,
      @TempDir Path outputDirectory)
      throws IOException, ReflectiveOperationException {
    var search =
        new MutantLoader(RELOADED_CLASSES, className, original, replacement, outputDirectory)
            .loadClass(getClass().getName())
            .getDeclaredMethod("findViolation", String.class, String.class);
    search.setAccessible(true);
    assertEquals(
        true,
        search.invoke(null, checkerName, faultName),
        "no seed up to " + MAX_SEED + " reveals the bug");
  }

  /** Runs on the mutated classes. */
  static boolean findViolation(String checkerName, String faultName) {
    for (long seed = 1; seed <= MAX_SEED; seed++) {
      try {
        ControllerSimulation.runSeedWithChecker(
            seed, checkerName, FaultInjector.Fault.valueOf(faultName));
      } catch (AssertionError | RuntimeException failure) {
        // The bug may first break an assertion of the controller, or another checker.
        if (String.valueOf(failure.getMessage()).startsWith(checkerName + ": ")) {
          return true;
        }
      }
    }
    return false;
  }
}
