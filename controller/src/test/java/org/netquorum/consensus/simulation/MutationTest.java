package org.netquorum.consensus.simulation;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Shows that the checks can fail: each protocol bug is compiled in, and a named test catches it.
 */
@Tag("mutation")
class MutationTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          commit below majority ~ replication/AckTable \
          ~ getConfirmedMatchIndex, QuorumRules::getMajority ~ getConfirmedMatchIndex, n -> n / 2 \
          ~ SimulationTest.fixedSeedsKeepEveryInvariantAndRecover ~ MajorityDurability
          acknowledge before fsync ~ replica/Replica \
          ~ Math.min(verifiedIndex, log.getDurableIndex()) ~ verifiedIndex \
          ~ SimulationTest.fixedSeedsKeepEveryInvariantAndRecover ~ MajorityDurability|RecordedPromises
          acknowledge a write before W holds it ~ replication/AckTable \
          ~ configuration.getWriteQuorum(stateClass, groupSize) ~ groupSize / 2 + 1 \
          ~ SimulationTest.fixedSeedsKeepEveryInvariantAndRecover ~ LeaseIntersection|LinearizableRegisters
          skip the lease wait ~ reconfiguration/QuorumResizer \
          ~ !leases.areLeasesEnded(request.getStateClass()) ~ false \
          ~ SimulationTest.fixedSeedsKeepEveryInvariantAndRecover ~ LeaseIntersection
          read one replica too few ~ read/ReadRound \
          ~ _ -> getReadQuorum() ~ _ -> Math.max(1, getReadQuorum() - 1) \
          ~ SimulationTest.fixedSeedsKeepEveryInvariantAndRecover ~ LinearizableRegisters
          ignore a command that touches all keys ~ replica/KeyIndex \
          ~ allKeysIndex[stateClass] = index; ~ ; \
          ~ ReplicationScenarioTest.readAtALaggingFollowerWaitsForACommandThatTouchesAllKeys ~ but was: <0>
          ignore a command that touches all keys, under random faults ~ replica/KeyIndex \
          ~ allKeysIndex[stateClass] = index; ~ ; \
          ~ SimulationTest.fixedSeedsKeepEveryInvariantAndRecover ~ LinearizableRegisters
          vote for an older log ~ core/RoleManager \
          ~ LogPositions.comparePositions(lastEntry, replica.log().getLastPosition()) ~ 1 \
          ~ SimulationTest.fixedSeedsKeepEveryInvariantAndRecover ~ CommittedLogAgreement|RegisterMachine|Liveness|NoFalseAlarms
          omit the tail from the start of a producer ~ replication/BlockQueue \
          ~ listTail(appliedIndex), ~ List.of(), \
          ~ SimulationTest.fixedSeedsKeepEveryInvariantAndRecover ~ created for another state
          append a block after another predecessor ~ replication/BlockQueue \
          ~ block.predecessorId() == lastBlockId ~ true \
          ~ BlockScenarioTest.blockWithAnotherPredecessorIsRejectedAndRestartsTheProducer ~ created for another state
          start a producer after its leadership ~ replica/BlockChannel \
          ~ if (session > endedSession) ~ if (true) \
          ~ ThreadStallScenarioTest.producerIsNotStartedIfTheLeadershipEndsBeforeTheStateIsCopied ~ the producer was started
          complete a read on the consensus thread ~ core/ConsensusModule \
          ~ stateMailbox.execute( ~ consensusMailbox.execute( \
          ~ SimulationTest.fixedSeedsKeepEveryInvariantAndRecover ~ LinearizableRegisters
          capture a snapshot on the consensus thread ~ replica/StateChannel \
          ~ execute(() -> { var snapshots ~ consensusThread.execute(() -> { var snapshots \
          ~ ThreadStallScenarioTest.snapshotThatIsDueDuringAStallHoldsEveryDeliveredEntry ~ Register
          store entries without regard to the apply lag ~ core/FollowerRole \
          ~ replica.commitTracker().isBacklogged() ~ false \
          ~ ThreadStallScenarioTest.followerStopsStoringEntriesAtTheApplyLagBoundAndThenCatchesUp ~ unbounded
          elect without waiting for a preferred candidate ~ core/CandidateRole \
          ~ countPreferredPeers() == 0 ~ true \
          ~ SuccessionScenarioTest.firstCandidateWinsAlthoughItTimesOutLast ~ expected: <5>
          leave a preferred candidate without the last entries ~ core/RoleManager \
          ~ open && preferred ~ false \
          ~ SuccessionScenarioTest.firstCandidateGetsTheEntriesThatItMissedFromItsVoters ~ expected: <5>
          take a leased read for one of committed entries ~ read/ReadRound \
          ~ return intersectsMajority ? ~ return true ? \
          ~ ResizingScenarioTest.readOfCommittedEntriesAsksAMajorityDespiteItsLease ~ the read indexes
          keep a lease for ever ~ replica/ReadLease \
          ~ scheduler.getNanos() < expiryNanos ~ true \
          ~ ResizingScenarioTest.readerLosesItsSmallQuorumWithItsLease ~ LeaseIntersection
          lower at once as a new leader ~ read/LeaseGrantor \
          ~ tickCount >= untrackedExpiryTick ~ true \
          ~ ResizingScenarioTest.newLeaderWaitsOneLeaseDurationBeforeLowering ~ LeaseIntersection
          lease before the raise is visible ~ read/LeaseGrantor \
          ~ needed && visible ~ needed \
          ~ ResizingScenarioTest.noLeaseIsGrantedBeforeOldEntriesReachTheNewQuorum ~ LeaseIntersection
          lease before own-term commit ~ read/LeaseGrantor \
          ~ replica.hasCommittedInTerm() ~ true \
          ~ ResizingScenarioTest.noLeaseIsGrantedBeforeTheLeaderCommitsInItsTerm ~ request_nanos
          use a lease of other members ~ replica/ReadLease \
          ~ return sameMembers && ~ return \
          ~ MembershipScenarioTest.laggingReaderDoesNotApplyANewLeaseToItsOldMembers ~ LinearizableRegisters
          count copies of an earlier term ~ replication/AckTable \
          ~ replica.log().getTermAt(index) == replica.log().getCurrentTerm() ~ true \
          ~ ResizingScenarioTest.copiesOfAnEarlierTermsEntryDoNotCommitIt ~ CommittedLogAgreement|LinearizableRegisters|reports a fork
          count an unconfirmed vote ~ core/CandidateRole \
          ~ RecoveryState.getParticipation(status) ~ Participation.CONFIRMED \
          ~ DiskScenarioTest.restoredBackupNeitherVotesNorAnswersForTheWriteItLost ~ but was: <true>
          answer reads while unconfirmed ~ read/QuorumReader \
          ~ if (!replica.recoveryState().isConfirmed()) ~ if (false) \
          ~ DiskScenarioTest.restoredBackupNeitherVotesNorAnswersForTheWriteItLost ~ LinearizableRegisters
          count a vote that is older than its voter ~ core/CandidateRole \
          ~ || bootedBefore ~ || true \
          ~ DiskScenarioTest.voteOfAnIncarnationThatBootedDuringTheElectionIsNotCounted ~ but was: <true>
          count an acknowledgement of an older entry ~ replication/AckTable \
          ~ || createdAfterBoot ~ || true \
          ~ DiskScenarioTest.ackOfAnIncarnationThatBootedAfterTheEntryIsNotCounted ~ CommittedLogAgreement
          vote twice in a term ~ core/RoleManager \
          ~ log.getVote().candidateId() == 0 ~ true \
          ~ ElectionScenarioTest.onlyOneOfTwoConcurrentCandidatesWinsATerm ~ SingleLeader
          move a visible index backward ~ replica/CommitTracker \
          ~ index > knownVisibleIndexes[stateClass] ~ index > 0 \
          ~ SimulationTest.fixedSeedsKeepEveryInvariantAndRecover ~ MonotonicIndexes
          never confirm after a snapshot ~ core/LeaderRole \
          ~ ack.getVerifiedIndex() >= peer.confirmationIndex ~ peer.confirmationIndex == 0 \
          ~ RestartScenarioTest.bootWhoseEntryIsCoveredByASnapshotGetsAnother ~ Liveness
          judge a rejection by its hint ~ replication/Replicator \
          ~ rejection.getRound(), nextIndex ~ rejection.getRound(), hintIndex + 1 \
          ~ ReplicationScenarioTest.followerWhoseTermsAlternateWithTheLeadersCatchesUp ~ timed out
          resume a log without a recorded entry ~ replica/RecoveryState \
          ~ LogPositions.isAfter(previous.getDurable(), log.getLastPosition()) ~ false \
          ~ RestartScenarioTest.diskWithoutARecordedEntryStaysUnconfirmedAcrossRestarts ~ a leader was elected
          resume a log without the recorded vote ~ replica/RecoveryState \
          ~ hasLostVote(log.getVote(), previous) ~ false \
          ~ RestartScenarioTest.diskWithoutTheRecordedVoteIsUnconfirmed ~ but was: <true>
          resume the record of an unconfirmed boot ~ replica/RecoveryState \
          ~ previous.getStatus().getConfirmed() ~ previous.hasStatus() \
          ~ RestartScenarioTest.recordOfAnUnconfirmedBootDoesNotCount ~ but was: <true>
          forget a rollback at the next restart ~ replica/RecoveryState \
          ~ previous.getStatus().getDamaged() ~ false \
          ~ EarlierMembershipScenarioTest.runtimeRecordsSufficeIfTheMembershipRecordsAreRestoredToo ~ SingleLeader|a leader was elected
          ignore the runtime record ~ replica/RecoveryState \
          ~ previous.getStatus().getConfirmed() ~ false \
          ~ SimulationTest.fixedSeedsKeepEveryInvariantAndRecover ~ RecordedPromises
          acknowledge before the record is written ~ log/LocalLog \
          ~ syncingIndex); recordPromises(); ~ syncingIndex); \
          ~ SimulationTest.fixedSeedsKeepEveryInvariantAndRecover ~ RecordedPromises
          vote before the record is written ~ log/LocalLog \
          ~ recordPromises(); action.run(); ~ action.run(); \
          ~ SimulationTest.fixedSeedsKeepEveryInvariantAndRecover ~ RecordedPromises
          keep truncated entries in the record ~ log/LocalLog \
          ~ recordPromises(); storage.truncateFrom ~ storage.truncateFrom \
          ~ RestartScenarioTest.killAtAnyMomentOfReplacingADivergentLogIsNoRollback ~ killed after|RecordedPromises
          keep entries that a snapshot replaces in the record ~ snapshot/SnapshotManager \
          ~ truncateConflictingEntries(snapshot); ~ ; \
          ~ RestartScenarioTest.killWhileASnapshotReplacesEntriesOfALaterTermIsNoRollback ~ as a rollback|RecordedPromises
          be ready without an entry of this boot ~ replica/Replica \
          ~ && entryIndex > 0 ~ && true \
          ~ RestartScenarioTest.restartedProcessIsNotReadyBeforeItHasCaughtUp ~ but was: <false>
          ignore the membership record ~ configuration/MembershipLowerBound \
          ~ records.getMembership() ~ CommittedMembership.getDefaultInstance() \
          ~ EarlierMembershipScenarioTest.restoredFoundersElectNoLeaderBehindAPartition ~ SingleLeader|a leader was elected
          ignore the membership record, under random faults ~ configuration/MembershipLowerBound \
          ~ records.getMembership() ~ CommittedMembership.getDefaultInstance() \
          ~ SimulationTest.rollbacksAcrossMembershipChangesKeepEveryInvariant ~ NoFalseAlarms|SingleLeader|CommittedLogAgreement|RegisterMachine
          vote below the lower bound ~ replica/Replica \
          ~ lowerBound.isReachedBy(lastEntry) ~ true \
          ~ EarlierMembershipScenarioTest.candidateThatMissedTheChangeGetsNoVote ~ SingleLeader|a leader was elected
          follow a leader below the lower bound ~ core/ConsensusCore \
          ~ roles.advanceTerm(replica.lowerBound().getPosition().getTerm()); ~ ; \
          ~ EarlierMembershipScenarioTest.pausedLeaderThatMissedTheChangeCommitsNothing ~ CommittedLogAgreement|RegisterMachine|LinearizableRegisters
          ignore an announced membership ~ core/ConsensusCore \
          ~ replica.lowerBound().raiseTo(message.getAnnouncement().getMembership()); ~ ; \
          ~ EarlierMembershipScenarioTest.unconfirmedQuorumWithoutRecordsWaitsForAPeerThatDialsLate ~ a leader was elected
          elect before peers can announce ~ replica/Replica \
          ~ !recoveryState.isDiscovering() ~ true \
          ~ EarlierMembershipScenarioTest.unconfirmedQuorumWithoutRecordsWaitsForAPeerThatDialsLate ~ CommittedLogAgreement
          let two processes act as one member ~ configuration/IncarnationTable \
          ~ return status.getConfirmed() ~ return false \
          ~ SimulationTest.clonedHostsKeepEveryInvariant ~ SingleLeader|CommittedLogAgreement|Register
          let half of the members confirm a boot ~ ../quorum/QuorumRules \
          ~ confirmedCount >= majority ~ (presentCount >= majority && 2 * confirmedCount >= memberCount) \
          ~ SimulationTest.replacementsAcrossPartitionsKeepEveryInvariant ~ SingleLeader|CommittedLogAgreement|Register
          elect on accepted disks without a reachable member ~ core/CandidateRole \
          ~ || hasAwaitedPreVotes(preVote) ~ || true \
          ~ AcceptedDisksScenarioTest.intactMemberWinsTheElection ~ CommittedLogAgreement
          never accept a removed controller ~ replica/MemberFilter \
          ~ acceptsRemoved || ~ false || \
          ~ RemovedMemberScenarioTest.laggingControllerFollowsAMemberThatWasAddedAgain ~ timed out
          accept a revoked controller ~ replica/MemberFilter \
          ~ !replica.options().revokedIds().contains(id) ~ true \
          ~ RemovedMemberScenarioTest.revokedControllerCannotForgeAMembershipForAMemberThatMissedTheRemoval ~ forged membership
          keep leading with a hung disk ~ replication/StallDetector \
          ~ appendLag.lateIds.get(localId) ~ false \
          ~ StallScenarioTest.leaderWithAHungDiskIsReplacedAlthoughNothingCommits ~ timed out
          keep a truncated snapshot ~ snapshot/SnapshotManager \
          ~ snapshot.equals(newest) && !busy ~ false \
          ~ DiskScenarioTest.leaderReplacesItsTruncatedSnapshot ~ timed out
          answer a replaced process ~ replica/PeerRegistry \
          ~ replica.incarnations().isReplaced(id, origin.getStatus()) ~ false \
          ~ DuplicateProcessScenarioTest.replacedProcessThatIsNotToldCompletesNoQuorum ~ a leader was elected
          count a replaced process ~ replication/AckTable \
          ~ !replica.incarnations().isReplaced(controllerId, status) ~ true \
          ~ DuplicateProcessScenarioTest.relayedAckOfAReplacedProcessIsNotCounted ~ but was: <true>
          keep the record of a replaced process ~ core/ConsensusCore \
          ~ replica.recoveryState().revoke(); ~ ; \
          ~ DuplicateProcessScenarioTest.runtimeRecordOfAReplacedHostDoesNotCount ~ the record was used again
          read from a replaced process ~ read/ReadRound \
          ~ replacements.addAll(reply.getIncarnationsList()); ~ ; \
          ~ DuplicateProcessScenarioTest.readerDiscardsTheAnswerOfAProcessThatAnotherAnswerReplaces ~ LinearizableRegisters
          read from half without a lease ~ read/ReadRound \
          ~ this::hasReply, QuorumRules::getMajority ~ this::hasReply, n -> (n + 1) / 2 \
          ~ DuplicateProcessScenarioTest.halfOfTheMembersAnswerNoReadWithoutALease ~ LinearizableRegisters
          confirm during the lease of the predecessor ~ replica/RecoveryState \
          ~ tickCount < leaseExpiryTick ~ false \
          ~ DuplicateProcessScenarioTest.cloneCountsTowardTheWriteQuorumOnlyAfterTheLeaseOfTheOriginal ~ LinearizableRegisters
          let a dead boot replace its successor ~ core/LeaderRole \
          ~ ack.getVerifiedIndex() >= replacementIndex ~ true \
          ~ DuplicateProcessScenarioTest.delayedAckOfADeadBootDoesNotReplaceItsSuccessor ~ NoFalseAlarms
          order a boot by its own entry ~ replica/RecoveryState \
          ~ replaced ? entryPosition : commitPosition ~ entryPosition \
          ~ DuplicateProcessScenarioTest.uncommittedSecondEntryOfABootDoesNotReplaceThatBoot ~ NoFalseAlarms
          order a replaced boot after its replacement ~ replica/RecoveryState \
          ~ replaced ? entryPosition : commitPosition ~ commitPosition \
          ~ DuplicateProcessScenarioTest.bootThatIsConfirmedAfterItsReplacementAnswersNoReadAndExits ~ a replaced process answered
          stop a replaced boot only after its next message ~ core/ConsensusCore \
          ~ stopIfReplacedBy(replica.incarnations().getReplacement(replica.getLocalId())); if (!restored ~ if (!restored \
          ~ DuplicateProcessScenarioTest.bootThatIsConfirmedAfterItsReplacementAnswersNoReadAndExits ~ a replaced process answered
          give every term the same id ~ core/LeaderRole \
          ~ setTermId(replica.random().nextLong()) ~ setTermId(0 * replica.random().nextLong()) \
          ~ RepeatedTermScenarioTest.controllerThatCommittedTheFirstHistoryStops ~ did not exit
          match entries by their term number ~ log/LocalLog \
          ~ terms.getTermStart(index).getTermId() == termId ~ true \
          ~ RepeatedTermScenarioTest.controllerThatKnowsOfNoCommitTakesTheEntriesOfTheLeader ~ LogEntry
          follow a contradicting leader in silence ~ core/FollowerRole \
          ~ divergedTickCount >= Timing.DISCOVERY_TICKS ~ false \
          ~ RepeatedTermScenarioTest.leaderWhoseUncommittedLogContradictsItsFollowersStops ~ did not exit
          continue without a majority after a fork ~ replication/ForkResolver \
          ~ agreeingCount >= ~ true || 0 > \
          ~ RepeatedTermScenarioTest.controllerThatCommittedTheFirstHistoryStops ~ did not exit
          forget the membership of the other side ~ replication/ForkResolver \
          ~ replica.lowerBound().raiseTo(newest); ~ ; \
          ~ ForkScenarioTest.stoppedSideStaysStoppedBehindAPartitionAndRejoinsWithEmptyDisks ~ a leader was elected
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
