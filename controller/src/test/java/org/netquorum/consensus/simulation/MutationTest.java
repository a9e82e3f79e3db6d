package org.netquorum.consensus.simulation;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Shows that the checks can fail: each protocol bug is compiled in, and a named test catches it.
 */
class MutationTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          commit below majority ~ AckTable \
          ~ getConfirmedMatchIndex, QuorumRules::getMajority ~ getConfirmedMatchIndex, n -> n / 2 \
          ~ SimulationTest.fixedSeedsKeepEveryInvariantAndRecover ~ MajorityDurability
          acknowledge before fsync ~ Replica \
          ~ Math.min(verifiedIndex, log.getDurableIndex()) ~ verifiedIndex \
          ~ SimulationTest.fixedSeedsKeepEveryInvariantAndRecover ~ MajorityDurability
          acknowledge a write before W holds it ~ AckTable \
          ~ configuration.getWriteQuorum(stateClass, groupSize) ~ groupSize / 2 + 1 \
          ~ SimulationTest.fixedSeedsKeepEveryInvariantAndRecover ~ LeaseIntersection
          skip the lease wait ~ QuorumResizer \
          ~ !leases.areLeasesEnded(request.getStateClass()) ~ false \
          ~ SimulationTest.fixedSeedsKeepEveryInvariantAndRecover ~ LeaseIntersection
          read one replica too few ~ ReadRound \
          ~ _ -> getReadQuorum() ~ _ -> Math.max(1, getReadQuorum() - 1) \
          ~ SimulationTest.fixedSeedsKeepEveryInvariantAndRecover ~ LinearizableRegisters
          ignore a command that touches all keys ~ KeyIndex \
          ~ allKeysIndex[stateClass] = index; ~ ; \
          ~ SimulationTest.fixedSeedsKeepEveryInvariantAndRecover ~ LinearizableRegisters
          vote for an older log ~ RoleManager \
          ~ return termOrder != 0 ~ return true ? 1 : termOrder != 0 \
          ~ SimulationTest.fixedSeedsKeepEveryInvariantAndRecover ~ CommittedLogAgreement|Liveness
          keep a lease for ever ~ ReadLease \
          ~ scheduler.getNanos() < expiryNanos ~ true \
          ~ ResizingScenarioTest.readerLosesItsSmallQuorumWithItsLease ~ LeaseIntersection
          lower at once as a new leader ~ LeaseGrantor \
          ~ tickCount >= untrackedExpiryTick ~ true \
          ~ ResizingScenarioTest.newLeaderWaitsOneLeaseDurationBeforeLowering ~ LeaseIntersection
          lease before the raise is visible ~ LeaseGrantor \
          ~ needed && visible ~ needed \
          ~ ResizingScenarioTest.noLeaseIsGrantedBeforeOldEntriesReachTheNewQuorum ~ LeaseIntersection
          lease before own-term commit ~ LeaseGrantor \
          ~ replica.hasCommittedInTerm() ~ true \
          ~ ResizingScenarioTest.noLeaseIsGrantedBeforeTheLeaderCommitsInItsTerm ~ request_nanos
          use a lease of other members ~ ReadLease \
          ~ return sameMembers && ~ return \
          ~ MembershipScenarioTest.laggingReaderDoesNotApplyANewLeaseToItsOldMembers ~ LinearizableRegisters
          count copies of an earlier term ~ AckTable \
          ~ replica.log().getTermAt(index) == replica.log().getCurrentTerm() ~ true \
          ~ ResizingScenarioTest.copiesOfAnEarlierTermsEntryDoNotCommitIt ~ CommittedLogAgreement|LinearizableRegisters
          count an unconfirmed vote ~ CandidateRole \
          ~ Confirmation.getParticipation(status) ~ Participation.CONFIRMED \
          ~ DiskScenarioTest.restoredBackupNeitherVotesNorAnswersForTheWriteItLost ~ but was: <true>
          answer reads while unconfirmed ~ QuorumReader \
          ~ if (!replica.confirmation().isConfirmed()) ~ if (false) \
          ~ DiskScenarioTest.restoredBackupNeitherVotesNorAnswersForTheWriteItLost ~ LinearizableRegisters
          count a vote that is older than its voter ~ CandidateRole \
          ~ || bootedBefore ~ || true \
          ~ DiskScenarioTest.voteOfAnIncarnationThatBootedDuringTheElectionIsNotCounted ~ but was: <true>
          count an acknowledgement of an older entry ~ AckTable \
          ~ || createdAfterBoot ~ || true \
          ~ DiskScenarioTest.ackOfAnIncarnationThatBootedAfterTheEntryIsNotCounted ~ CommittedLogAgreement
          vote twice in a term ~ RoleManager \
          ~ log.getVote().candidateId() == 0 ~ true \
          ~ ElectionScenarioTest.onlyOneOfTwoConcurrentCandidatesWinsATerm ~ SingleLeader
          move a visible index backward ~ Frontiers \
          ~ index > knownVisibleIndexes[stateClass] ~ index > 0 \
          ~ SimulationTest.fixedSeedsKeepEveryInvariantAndRecover ~ MonotonicFrontiers
          never confirm after a snapshot ~ LeaderRole \
          ~ ack.getVerifiedIndex() >= peer.confirmationIndex ~ peer.confirmationIndex == 0 \
          ~ SimulationTest.fixedSeedsKeepEveryInvariantAndRecover ~ Liveness
          """)
  void protocolBugIsCaught(
      String bug,
      String className,
      String original,
      String replacement,
      String testName,
      String expectedMessagePattern,
      @TempDir Path outputDirectory)
      throws IOException, ReflectiveOperationException {
    String[] nameParts = testName.split("\\.", 2);
    new MutantLoader("consensus/" + className, original, replacement, outputDirectory)
        .assertTestFails(
            getClass().getPackageName() + "." + nameParts[0], nameParts[1], expectedMessagePattern);
  }
}
