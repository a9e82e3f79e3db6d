package org.netquorum.simulation;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.consensus.simulation.MutantLoader;

/** Breaks the safety rules that few simulator seeds exercise, and requires a named test to fail. */
@Tag("mutation")
class SafetyRuleMutationTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          ignore session tokens ~ view/read/SessionGate \
          ~ if (isSatisfied.getAsBoolean()) ~ if (true) \
          ~ view.SessionSimulationTest ~ everySessionFollowsTheTrueHistory ~ SESSION_REGRESSION
          apply an abandoned write ~ reservation/admission/RequestRules \
          ~ case RESIZE -> isSuperseded ~ case RESIZE -> false \
          ~ reservation.PipelinedWriteTest ~ timedOutWriteDoesNotUndoTheNextRequest ~ but was: <200>
          read a record before it is visible ~ reservation/request/ReservationReader \
          ~ record.modifiedIndex() ~ 0 \
          ~ reservation.ReadVisibilityTest ~ readAndListingWaitUntilTheRecordIsVisible ~ the read did not wait
          list a record before it is visible ~ reservation/request/ReservationReader \
          ~ log.getAppliedIndex(), reply, () -> reply.complete(result) ~ 0, reply, () -> reply.complete(result) \
          ~ reservation.ReadVisibilityTest ~ readAndListingWaitUntilTheRecordIsVisible ~ the listing did not wait
          read a release before it is visible ~ reservation/request/ReservationReader \
          ~ state.getLastWriteIndex(id) ~ 0 \
          ~ reservation.ReadVisibilityTest ~ readWaitsUntilTheReleaseIsVisible ~ the read did not wait
          accept a report for another gate number ~ model/Gate \
          ~ number == reportedNumber ~ true \
          ~ reservation.GateScenariosTest ~ reportOfAnEarlierClosingHasNoEffect ~ the gate
          close a gate on a link that is up ~ reservation/admission/GateDecider \
          ~ pathSearch.areLinksUp(new int[] {firstLink}) ~ false \
          ~ reservation.GateScenariosTest ~ gateDoesNotCloseOnALinkThatIsUp ~ the gate
          use a link before its opening is confirmed ~ model/PortGates \
          ~ if (blockedLink >= 0) ~ if (blockedLink >= 0 && gates.get(link).needsRule()) \
          ~ reservation.GateScenariosTest ~ linkIsUnusableUntilItsOpeningIsConfirmed ~ the phase
          leave a current path on a gated link ~ reservation/GatedLinkStates \
          ~ (view, gates, LinkState.DOWN) ~ (view, gates, LinkState.UP) \
          ~ reservation.GateScenariosTest ~ closedGateBreaksACurrentPathAndFreesItWhenItIsRetired ~ the phase
          free no path that is retired after its gate closed ~ reservation/state/DecisionApplier \
          ~ if (!state.gates.isEmpty()) ~ if (false) \
          ~ reservation.GateScenariosTest ~ closedGateBreaksACurrentPathAndFreesItWhenItIsRetired ~ bookings
          free no path at the report of the ingress ~ reservation/state/DecisionApplier \
          ~ firstLink == unusedLink ~ false \
          ~ reservation.GateScenariosTest ~ reportOfTheIngressFreesThePathAndOpensAnUnconfirmedGate ~ bookings
          free the paths of a removed switch without a gate ~ reservation/inventory/InventoryLoader \
          ~ setAwaitsGates(true) ~ setAwaitsGates(false) \
          ~ reservation.GateScenariosTest ~ removalOfADeadIngressRepliesAfterItsGate ~ the reply
          report a gate before the ingress rule is dropped ~ southbound/rules/GateTracker \
          ~ unstoppedEntries.isEmpty() ~ true \
          ~ southbound.UnreachableSwitchTest ~ slowSourceReportsAGateOnlyAfterItsLastRule ~ a rule forwards
          keep an ingress rule that outputs on a gated link ~ southbound/rules/GateTracker \
          ~ rule.withInstructions(List.of()) ~ rule \
          ~ southbound.UnreachableSwitchTest ~ sourceDropsARuleOnAGatedLinkUntilTheGateOpens ~ the rule forwards
          write a gate after the rules of paths ~ southbound/rules/FixedEntry \
          ~ return EntryPriority.STATIC; ~ return GateRules.isGateKey(key) ? EntryPriority.NEW : EntryPriority.STATIC; \
          ~ simulation.PortGateTest ~ restartedNeighborGetsItsGateBeforeAnyRuleOfAPath ~ the gate is missing
          fence after a failed ownership read ~ southbound/session/FencingReads \
          ~ confirmed && isLocal ~ isLocal \
          ~ southbound.FencingTest ~ deposedOwnerDoesNotFenceARestartedSwitch ~ is violated|expected: <-1>
          """)
  void brokenRuleFailsItsTest(
      String bug,
      String className,
      String original,
      String replacement,
      String testClassName,
      String methodName,
      String expectedMessagePattern,
      @TempDir Path outputDirectory)
      throws IOException, ReflectiveOperationException {
    new MutantLoader(
            SeededBugTest.RELOADED_CLASSES, className, original, replacement, outputDirectory)
        .assertTestFails("org.netquorum." + testClassName, methodName, expectedMessagePattern);
  }
}
