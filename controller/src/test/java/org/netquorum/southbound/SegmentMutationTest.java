package org.netquorum.southbound;

import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.consensus.simulation.MutantLoader;

/** Removes each safety rule of shared segments, and requires a named test to fail. */
@Tag("mutation")
class SegmentMutationTest {
  private static final Pattern RELOADED_CLASSES =
      Pattern.compile("org\\.netquorum\\.(?!api\\.|.*\\.wire\\.).*");

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          accept any rule with the label ~ confirmation/Confirmation \
          ~ revision == rule.revision() && actionCode == encodeAction(rule.action()) ~ true \
          ~ SharedSegmentTest ~ confirmationOfAnEarlierRuleWithTheSameLabelDoesNotCount ~ IngressLast|NoMisrouting
          accept a confirmation of an earlier epoch ~ confirmation/ConfirmationStore \
          ~ connection.epoch() == owners.getOwner(connection.switchIndex()).epoch() ~ true \
          ~ SharedSegmentTest ~ confirmationEndsWithItsEpoch ~ did not wait
          accept a confirmation of an ended connection ~ confirmation/HopConfirmationTracker \
          ~ confirmations.endConnectionsBefore(connection.getNext()); ~ ; \
          ~ SharedSegmentTest ~ confirmationEndsWithItsConnection ~ did not wait
          accept a confirmation that is older than the path ~ confirmation/Confirmation \
          ~ position.sequence() >= decision.sequence() ~ true \
          ~ SharedSegmentTest ~ confirmationForAnEarlierPathDoesNotCountAfterAnUnreportedRestart ~ did not wait|IngressLast
          accept an early rule of an earlier term ~ confirmation/Confirmation \
          ~ position.term() >= decision.term() ~ true \
          ~ rules.EarlyRuleTest ~ confirmationOfATruncatedEntryIsNotAcceptedForAnEqualEntryOfALaterTerm ~ IngressLast
          confirm without the static rules ~ rules/HopEntry \
          ~ target.needsSegmentRules() ~ false \
          ~ SharedSegmentTest ~ pathWaitsForTheStaticRulesOfEachSwitchInItsCurrentConnection ~ IngressLast
          do not wait for the service rule ~ confirmation/HopConfirmationTracker \
          ~ .source(), decision, rules) ~ .source(), decision, rules.subList(0, rules.size() - 1)) \
          ~ SharedSegmentTest ~ pathWaitsForItsServiceRule ~ IngressLast
          confirm beside the pop rule of an earlier allocation ~ rules/HopEntry \
          ~ && getSupersededRule() == null ~ && true \
          ~ SharedSegmentTest ~ labelThatEndedASegmentIsConfirmedOnlyAfterItsPopRuleIsDeleted ~ NoMisrouting
          write an early rule over a label in use ~ rules/RuleTable \
          ~ && !hops.containsKey(key) ~ && true \
          ~ SharedSegmentTest ~ confirmationOfAnEarlierRuleWithTheSameLabelDoesNotCount ~ took a label in use
          remove an early rule before its sequence number is applied ~ feed/EarlyRuleFeed \
          ~ .revision() <= sequence ~ .revision() <= sequence + 1 \
          ~ rules.EarlyRuleTest ~ ruleOutlivesItsLogIndexUntilItsSequenceNumberIsApplied ~ but was
          wait again after a logged confirmation ~ confirmation/HopConfirmationTracker \
          ~ if (!awaitsConfirmation(leg)) ~ if (false) \
          ~ SharedSegmentTest ~ loggedConfirmationLetsARestartedIngressWriteItsRuleWithoutMessages ~ Convergence
          delete a shared rule with the path that allocated it ~ feed/HopRuleFeed \
          ~ !before.hasSegments(path) ~ true \
          ~ SharedSegmentTest ~ ruleIsDeletedOneGracePeriodAfterItsLastPath ~ NoValidRuleRemoved
          raise the meter of a retiring path ~ rules/IngressState \
          ~ if (isOnPath && installedRateKbps != ABSENT) ~ if (installedRateKbps != ABSENT && (isOnPath || !isReady)) \
          ~ SharedSegmentTest ~ meterDoesNotRiseWhileTheIngressUsesARetiringPath ~ BookedIngress|but was
          switch over to an unconfirmed standby ~ rules/IngressState \
          ~ isStandbyReady = standbyHops == HopStatus.CONFIRMED ~ isStandbyReady = true \
          ~ SwitchoverTest ~ unconfirmedStandbyTakesNoTrafficAndDelaysOnlyItsOwnLeg ~ IngressLast
          return on a stale view ~ rules/PathCondition \
          ~ LinkState state = linkStates.getState(link); ~ LinkState state = linkStates.getReportedState(link); \
          ~ SwitchoverTest ~ lastReportsSufficeToLeaveThePrimaryButNotToReturn ~ but was
          return by the logged confirmation ~ rules/PathPair \
          ~ PathCondition.UP && !isReturnDelayed ~ PathCondition.UP \
          ~ SwitchoverTest ~ returnWaitsUntilARestartedSwitchHoldsTheRulesOfThePrimary ~ but was
          queue a switchover behind other changes ~ rules/Reconciler \
          ~ phase == EntryPriority.NEW && entry.isUrgent() ~ false \
          ~ SwitchoverTest ~ switchoverPrecedesTheBacklogOfItsSwitch ~ but was
          confirm a leg by the hops of its partner ~ rules/IngressState \
          ~ leg.role().isStandby() ? standbyHops : hops ~ hops \
          ~ SwitchoverTest ~ unconfirmedStandbyTakesNoTrafficAndDelaysOnlyItsOwnLeg ~ but was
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
            RELOADED_CLASSES, "southbound/" + className, original, replacement, outputDirectory)
        .assertTestFails(
            "org.netquorum.southbound." + testClassName, methodName, expectedMessagePattern);
  }
}
