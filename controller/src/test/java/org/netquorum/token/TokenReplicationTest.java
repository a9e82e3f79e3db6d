package org.netquorum.token;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.AcceptDisksRequest;
import org.netquorum.api.ApiException;
import org.netquorum.api.ClusterServiceGrpc;
import org.netquorum.api.CreateTokenRequest;
import org.netquorum.api.CreateTokenResponse;
import org.netquorum.api.QuorumServiceGrpc;
import org.netquorum.api.Reason;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.RemoveControllerRequest;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.RevokeTokenRequest;
import org.netquorum.api.RevokeTokenResponse;
import org.netquorum.api.SetQuorumRequest;
import org.netquorum.api.TokenServiceGrpc;
import org.netquorum.api.Topology;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.model.StateClass;
import org.netquorum.security.Role;
import org.netquorum.security.TokenFile;
import org.netquorum.server.ControllerAssembly;
import org.netquorum.simulation.ClientCall;
import org.netquorum.simulation.ControllerHost;
import org.netquorum.simulation.DeploymentSettings;
import org.netquorum.simulation.PeerMessages;
import org.netquorum.simulation.SimulatedDeployment;
import org.netquorum.token.wire.TokenMessage;
import org.netquorum.token.wire.TokenRecord;

/** The tokens of three whole controllers, in simulated time. */
class TokenReplicationTest {
  private static final List<Integer> IDS = List.of(1, 2, 3);

  private final SimulatedDeployment deployment =
      new SimulatedDeployment(
          DeploymentSettings.create(3, Topology.getDefaultInstance()).withRegions(3, 15),
          new SplittableRandom(1));
  private final List<TokenDisk> disks = IDS.stream().map(_ -> new TokenDisk()).toList();

  /** The secrets of created tokens. That of an imported token is its name. */
  private final Map<String, String> secretsByName = new HashMap<>();

  /** Is checked after each event. */
  private Runnable invariant = () -> {};

  /** After a first run without tokens, any two of the restarted processes can elect a leader. */
  @BeforeEach
  void initializeCluster() {
    awaitReadiness();
    for (int id : IDS) {
      deployment.getHost(id).killProcess();
      deployment.getHost(id).setTokenStoreFactory(getDisk(id)::openStore);
    }
  }

  @Test
  void changeIsEnforcedAndConfirmedEverywhereWithinASecond() {
    startCluster();
    var creation = createToken(1, "new");
    advanceMillis(1_000);
    assertEquals("[]", getOutcome(creation));
    assertResults("new", "operator");
    var revocation = revokeToken(2, "new");
    advanceMillis(1_000);
    assertEquals("[]", getOutcome(revocation));
    assertResults("new", "UNAUTHENTICATED");
  }

  @Test
  void duplicatedImportAndCreationDoNotUndoRevocations() {
    IDS.forEach(id -> getDisk(id).table = createFile("a", "b"));
    restartControllers(1, 2, 3);
    ReplicatedLog log = deployment.getHost(1).getAssembly().getLog();
    List<ByteString> commands = new ArrayList<>();
    log.addListener(
        new ReplicatedLog.Listener() {
          @Override
          public void onAppended(long index, long term, StateClass stateClass, ByteString command) {
            if (stateClass == StateClass.OWNERSHIP) {
              commands.add(command);
            }
          }
        });
    awaitReadiness();
    assertEquals("[]", awaitOutcome(createToken(1, "new")));
    List<ByteString> earlierCommands = List.copyOf(commands);
    assertTrue(earlierCommands.size() >= 2);
    assertEquals("[]", awaitOutcome(revokeToken(1, "new")));
    assertEquals("[]", awaitOutcome(revokeToken(1, "b")));
    commands.clear();
    earlierCommands.forEach(
        command -> log.propose(StateClass.OWNERSHIP, new long[] {ReplicatedLog.ALL_KEYS}, command));
    advanceMillis(1_000);
    assertEquals(earlierCommands, commands);
    assertResults("new", "UNAUTHENTICATED");
    assertResults("b", "UNAUTHENTICATED");
  }

  @Test
  void concurrentRevocationsLeaveOneOperatorToken() {
    startCluster();
    var first = revokeToken(1, "a");
    var second = revokeToken(2, "b");
    assertEquals(
        Set.of("[]", "INVALID_ARGUMENT"), Set.of(awaitOutcome(first), awaitOutcome(second)));
  }

  @Test
  void concurrentCreationsSucceedOncePerName() {
    startCluster();
    var creations =
        IntStream.range(0, 15)
            .mapToObj(index -> createToken(1 + index % 3, "t" + index % 5))
            .toList();
    List<String> outcomes = creations.stream().map(this::awaitOutcome).toList();
    assertEquals(5, outcomes.stream().filter("[]"::equals).count(), outcomes::toString);
    assertEquals(10, outcomes.stream().filter("ALREADY_EXISTS"::equals).count());
  }

  @Test
  void changeWithoutALeaderEndsWithATrueReason() {
    startCluster();
    ControllerHost leader = deployment.findLeader().orElseThrow();
    var proposed = createToken(leader.getId(), "proposed");
    // The cluster loses its leader once the command is on its way to a follower.
    deployment.setDropFilter((_, _, topic, message) -> {
      if (PeerMessages.carriesEntries(topic, message)) {
        preventElections();
      }
      return false;
    });
    advanceMillis(200);
    assertEquals("NO_QUORUM", awaitOutcome(createToken(1, "refused")));
    assertEquals("OUTCOME_UNKNOWN", awaitOutcome(proposed));
    deployment.setDropFilter(null);
    awaitReadiness();
    for (ControllerHost host : deployment.getHosts()) {
      assertEquals(
          Set.of("a", "b", "proposed"),
          host.getAssembly().getTokenSource().getTable(true).getState().getTokensList().stream()
              .map(TokenRecord::getName)
              .collect(Collectors.toSet()));
    }
  }

  @Test
  void isolatedControllerIsNamedAndAdmitsNoQuorumRequestUntilItHasTheRevocation() {
    startCluster();
    setThirdIsolated(true);
    assertEquals("[c3]", awaitOutcome(revokeToken(1, "b")));
    assertEquals("operator", authenticateSecret(3, "a", false));
    forbidSecret("b", true, 3);
    // The log is now ready, but receives no entry yet.
    setThirdIsolated(false);
    withholdEntriesFromThird();
    advanceMillis(1_000);
    deployment.setDropFilter(null);
    advanceMillis(1_000);
    assertResults("a", "operator");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noQuorumRequestIsAdmittedAfterTheReplyToARevocation(boolean removed) {
    startCluster();
    setThirdIsolated(true);
    if (removed) {
      deployment
          .startCall(
              1,
              ClusterServiceGrpc.getRemoveControllerMethod(),
              RemoveControllerRequest.newBuilder().setId("c3").build())
          .awaitResponse();
    }
    var revocation = revokeToken(1, "b");
    revocation.addCallback(() -> forbidSecret("b", true, 3));
    assertEquals(removed ? "[]" : "[c3]", awaitOutcome(revocation));
    advanceMillis(1_000);
  }

  @Test
  void briefContactsWithTheLeaderDoNotKeepARevokedTokenValid() {
    startCluster();
    // A report of a peer could also deliver the revocation, which c3 would then confirm.
    deployment.setDropFilter((_, receiverId, topic, message) ->
        receiverId == 3
            && (PeerMessages.carriesEntries(topic, message) || carriesTokenTable(topic, message)));
    var revocation = revokeToken(1, "b");
    revocation.addCallback(() -> forbidSecret("b", true, 3));
    for (int step = 0; step < 20; step++) {
      setThirdIsolated(step % 2 == 0);
      advanceMillis(300);
    }
    assertEquals("[c3]", getOutcome(revocation));
  }

  /** Whether c3 confirms depends on the timing of the reports, but it never accepts the token. */
  @Test
  void briefContactsThatDeliverReportsDoNotKeepARevokedTokenValid() {
    startCluster();
    withholdEntriesFromThird();
    var revocation = revokeToken(1, "b");
    revocation.addCallback(() -> forbidSecret("b", true, 3));
    for (int step = 0; step < 20; step++) {
      setThirdIsolated(step % 2 == 0);
      advanceMillis(300);
    }
    assertTrue(revocation.isSuccessful(), revocation::toString);
  }

  @Test
  void followerThatGetsHeartbeatsButNoEntriesRefusesARevokedToken() {
    startCluster();
    withholdEntriesFromThird();
    var revocation = revokeToken(1, "b");
    revocation.addCallback(() -> forbidSecret("b", true, 3));
    advanceMillis(8_000);
    assertTrue(revocation.isSuccessful(), revocation::toString);
  }

  @Test
  void isolatedControllerDoesNotClaimAllChangesAfterTheReplyToACreation() {
    startCluster();
    setThirdIsolated(true);
    createToken(1, "new").awaitResponse();
    assertFalse(deployment.getHost(3).getAssembly().getTokenSource().hasAllChanges());
    assertEquals("NO_QUORUM", authenticateSecret(3, "new", true));
  }

  @Test
  void controllerThatWasIsolatedLearnsARevocationWithoutALeader() {
    startCluster();
    setThirdIsolated(true);
    assertEquals("[c3]", awaitOutcome(revokeToken(1, "b")));
    preventElections();
    deployment.getHost(1).killProcess();
    setThirdIsolated(false);
    deployment.runUntil(
        5_000,
        "c3 has a majority",
        deployment.getHost(3).getAssembly().getTokenSource()::hasAllChanges);
    assertEquals("UNAUTHENTICATED", authenticateSecret(3, "b", false));
  }

  @Test
  void acceptedDisksWhoseLogsLackTokenChangesDoNotUndoThem() {
    startCluster();
    deployment.getHosts().forEach(ControllerHost::takeBackup);
    TokenTable oldTable = getDisk(1).table;
    awaitOutcome(createToken(1, "new"));
    awaitOutcome(revokeToken(1, "b"));
    for (ControllerHost host : deployment.getHosts()) {
      host.cutPower();
      host.restoreBackup(1);
    }
    getDisk(1).table = oldTable;
    restartControllers(1, 2);
    forbidSecret("b", false, 1, 2);
    advanceMillis(3_000);
    deployment.startCall(
        1, ClusterServiceGrpc.getAcceptDisksMethod(), AcceptDisksRequest.getDefaultInstance());
    advanceMillis(8_000);
    assertResults("new", "operator");
    assertEquals("[c3]", awaitOutcome(revokeToken(2, "new")));
    assertResults("new", "UNAUTHENTICATED");
  }

  @Test
  void newerTableOfAForkedHistoryDoesNotUndoARevocation() {
    startCluster();
    TokenTable commonTable = getDisk(3).table;
    awaitOutcome(revokeToken(1, "b"));
    deployment.getHost(3).killProcess();
    getDisk(3).table =
        commonTable.applyCommand(
            1_000, commonTable.planRevocation("unused").toBuilder().setTerm(100).build());
    restartControllers(3);
    forbidSecret("b", true, 1, 2, 3);
    advanceMillis(8_000);
    assertResults("b", "UNAUTHENTICATED");
    invariant = () -> {};
    awaitOutcome(createToken(1, "b"));
    assertResults("b", "operator");
  }

  @Test
  void newerTableOfAForkedHistoryDoesNotUndoAStoredRevocationWithoutALeader() {
    startCluster();
    TokenTable commonTable = getDisk(3).table;
    awaitOutcome(revokeToken(1, "b"));
    deployment.getHosts().forEach(ControllerHost::cutPower);
    preventElections();
    getDisk(3).table =
        commonTable.applyCommand(
            1_000, commonTable.planRevocation("unused").toBuilder().setTerm(100).build());
    restartControllers(1, 2, 3);
    advanceMillis(3_000);
    assertEquals("UNAUTHENTICATED", authenticateSecret(1, "b", false));
    assertEquals("UNAUTHENTICATED", authenticateSecret(2, "b", false));
  }

  /** c3 has the surviving log, and the table of a fork with a higher term and a later recovery. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tokensOfAForkWithoutTheNewestMembershipNeverCount(boolean survivorsChangeTokens) {
    TokenTable forkedTable =
        runFork(() -> {
          if (survivorsChangeTokens) {
            rotateTokens("surviving");
          }
          deployment
              .startCall(
                  1,
                  ClusterServiceGrpc.getRemoveControllerMethod(),
                  RemoveControllerRequest.newBuilder().setId("c2").build())
              .awaitResponse();
        });
    String validName = survivorsChangeTokens ? "surviving" : "a";
    getDisk(3).table = forkedTable;
    preventElections();
    restartControllers(1, 3);
    forbidSecret("forked", false, 1, 3);
    advanceMillis(3_000);
    for (int id : List.of(1, 3)) {
      assertEquals("operator", authenticateSecret(id, validName, false));
    }
    deployment.setDropFilter(null);
    acceptDisks();
    assertResults(validName, "operator");
    assertResults("forked", "UNAUTHENTICATED");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void logKeepsItsTokensAgainstAForkOfTheSameMembership(boolean survivorsChangeTokens) {
    getDisk(3).table = runFork(survivorsChangeTokens ? () -> rotateTokens("surviving") : () -> {});
    restartControllers(1, 2, 3);
    forbidSecret("forked", true, 1, 2, 3);
    advanceMillis(8_000);
    assertResults(survivorsChangeTokens ? "surviving" : "a", "operator");
    assertResults("forked", "UNAUTHENTICATED");
    assertEquals("[]", awaitOutcome(createToken(3, "new")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forkFromBeforeARotationLeavesTheNewOperatorToken(boolean acceptsDisks) {
    startCluster();
    TokenTable commonTable = getDisk(3).table;
    rotateTokens("surviving");
    TokenTable survivingTable = getDisk(3).table;
    deployment.getHosts().forEach(ControllerHost::cutPower);
    getDisk(3).table =
        commonTable
            .applyCommand(
                1_000, commonTable.planRevocation("unused").toBuilder().setTerm(100).build())
            .applyMissingRevocations(survivingTable);
    restartControllers(1, 3);
    if (acceptsDisks) {
      acceptDisks();
    } else {
      restartControllers(2);
      awaitReadiness();
    }
    assertResults("surviving", "operator");
    assertResults("a", "UNAUTHENTICATED");
  }

  /**
   * The operator has deleted the membership records, but a directory keeps a peer's newer table.
   */
  @Test
  void returnToOldDirectoriesDiscardsTheMembershipOfAStoredTable() {
    startCluster();
    Runnable restoreImages = captureImages();
    deployment
        .startCall(
            1,
            ClusterServiceGrpc.getRemoveControllerMethod(),
            RemoveControllerRequest.newBuilder().setId("c2").build())
        .awaitResponse();
    advanceMillis(1_000);
    TokenTable newerTable = getDisk(1).table;
    restoreImages.run();
    getDisk(1).table = newerTable;
    restartControllers(1, 2, 3);
    awaitReadiness();
    assertEquals("[]", awaitOutcome(createToken(1, "new")));
    assertResults("new", "operator");
  }

  @Test
  void lostTableOfAHigherTermDoesNotReplaceChangesAfterAcceptDisks() {
    startCluster();
    TokenTable commonTable = getDisk(3).table;
    deployment.getHosts().forEach(ControllerHost::cutPower);
    getDisk(3).table =
        commonTable.applyCommand(
            1_000, commonTable.planRevocation("unused").toBuilder().setTerm(10_000).build());
    restartControllers(1, 2);
    acceptDisks();
    createToken(1, "new").awaitResponse();
    restartControllers(3);
    awaitReadiness();
    assertResults("new", "operator");
  }

  @Test
  void storedRevocationKeepsAnImportedTokenOfTheSameName() {
    TokenTable common =
        TokenTable.EMPTY.applyCommand(
            1, TokenTable.EMPTY.planImport(createFile("a", "b"), List.of()));
    TokenTable revoked = common.applyCommand(10, common.planRevocation("b"));
    TokenRecord token = TokenTable.createRecord("b", Role.OPERATOR, TokenFile.computeHash("new"));
    TokenTable lost = revoked.applyCommand(11, revoked.planCreation(token));
    TokenTable imported = common.applyCommand(5, common.planImport(lost, List.of()));
    assertEquals(token, imported.applyMissingRevocations(revoked).findToken(token.getSha256()));
  }

  /**
   * Runs {@code survivingChanges}, and then a second history from earlier images of all hosts,
   * which replaces all tokens with "forked". Returns its table, and leaves the hosts of the first,
   * stopped.
   */
  private TokenTable runFork(Runnable survivingChanges) {
    startCluster();
    Runnable restoreCommonImages = captureImages();
    survivingChanges.run();
    advanceMillis(1_000);
    Runnable restoreSurvivingImages = captureImages();
    restoreCommonImages.run();
    restartControllers(1, 2);
    acceptDisks();
    rotateTokens("forked");
    TokenTable forkedTable = getDisk(1).table;
    restoreSurvivingImages.run();
    return forkedTable;
  }

  /** Returns the action that powers off all hosts and restores their present files. */
  private Runnable captureImages() {
    List<Runnable> restorers = new ArrayList<>();
    for (int id : IDS) {
      TokenTable table = getDisk(id).table;
      restorers.add(deployment.getHost(id).captureImage());
      restorers.add(() -> getDisk(id).table = table);
    }
    return () -> restorers.forEach(Runnable::run);
  }

  private void rotateTokens(String newName) {
    createToken(1, newName).awaitResponse();
    revokeToken(1, "a").awaitResponse();
    revokeToken(1, "b").awaitResponse();
  }

  private void acceptDisks() {
    advanceMillis(3_000);
    deployment.startCall(
        1, ClusterServiceGrpc.getAcceptDisksMethod(), AcceptDisksRequest.getDefaultInstance());
    awaitReadiness();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1_023, 1_100})
  void revocationInAnOlderTableKeepsALaterTokenOfThatName(int laterWriteCount) {
    TokenTable older = TokenTable.EMPTY.applyCommand(1, TokenTable.EMPTY.planRevocation("b"));
    TokenRecord token = TokenTable.createRecord("b", Role.OPERATOR, TokenFile.computeHash("b"));
    TokenTable newer = older.applyCommand(2, older.planCreation(token));
    for (int index = 3; index < 3 + laterWriteCount; index++) {
      newer = newer.applyCommand(index, newer.planRevocation("unused"));
    }
    assertEquals(token, newer.applyMissingRevocations(older).findToken(token.getSha256()));
  }

  @Test
  void recoveryAndImportFitInAFullTableOfLongNames() {
    Function<Role, TokenTable> createFullTable =
        role ->
            convertEntries(
                IntStream.range(0, TokenFile.MAX_TOKEN_COUNT)
                    .mapToObj("%0128d"::formatted)
                    .map(name -> createEntry(name, name, role))
                    .toArray(TokenFile.Entry[]::new));
    TokenTable table = createFullTable.apply(Role.OPERATOR);
    TokenRecord token =
        TokenTable.createRecord("rescue", Role.OPERATOR, TokenFile.computeHash("x"));
    assertThrows(ApiException.class, () -> table.planCreation(token));
    assertEquals(List.of(token), table.planRecovery(token).getAddedTokensList());
    assertTrue(
        table.planImport(createFullTable.apply(Role.APPLICATION), List.of()).getSerializedSize()
            < ReplicatedLog.MAX_COMMAND_BYTES * 0.9);
  }

  @Test
  void abandonedRevocationDoesNotRevokeALaterTokenOfThatName() {
    startCluster();
    delayChange(() -> revokeToken(3, "b"));
    revokeToken(1, "b").awaitResponse();
    createToken(1, "b").awaitResponse();
    deployment.setDropFilter(null);
    advanceMillis(2_000);
    assertResults("b", "operator");
  }

  @Test
  void abandonedCreationDoesNotFollowARevocationThatFoundNoToken() {
    startCluster();
    delayChange(() -> createToken(3, "new"));
    assertEquals(Reason.NOT_FOUND, revokeToken(1, "new").awaitCompletion().getReason());
    deployment.setDropFilter(null);
    advanceMillis(2_000);
    assertEquals("[]", awaitOutcome(createToken(2, "new")));
  }

  @Test
  void writesThatWereAdmittedBeforeARevocationHaveNoEffectAfterIt() {
    startCluster();
    revokeToken(1, "b").awaitResponse();
    // Simulated calls bypass the API's check, as if they had passed it earlier.
    deployment.setBearerToken("b");
    assertEquals(
        List.of(Reason.OVERLOADED, Reason.OVERLOADED, Reason.UNAUTHENTICATED), sendWrites());
    deployment.setBearerToken("a");
    assertEquals(
        List.of(Reason.NOT_FOUND, Reason.REASON_UNSPECIFIED, Reason.REASON_UNSPECIFIED),
        sendWrites());
  }

  private List<Reason> sendWrites() {
    List<ClientCall<?, ?>> calls =
        List.of(
            deployment.startCall(
                3,
                ReservationServiceGrpc.getReleaseMethod(),
                ReleaseRequest.newBuilder().setId("r").build()),
            deployment.startCall(
                3,
                QuorumServiceGrpc.getSetQuorumMethod(),
                SetQuorumRequest.newBuilder().setClass_("load").setAdaptive(true).build()),
            createToken(3, "new"));
    advanceMillis(5_000);
    return calls.stream().map(ClientCall::getReason).toList();
  }

  /** Queues a change at controller 3, behind one whose proposals are lost. */
  private void delayChange(Supplier<ClientCall<?, ?>> startChange) {
    deployment.setDropFilter((senderId, _, _, message) ->
        senderId == 3 && new String(message, StandardCharsets.ISO_8859_1).contains("blocking"));
    createToken(3, "blocking");
    advanceMillis(200);
    ClientCall<?, ?> change = startChange.get();
    advanceMillis(200);
    change.abandon();
  }

  @Test
  void oldDiskAcceptsNothingAloneAndLearnsChangesFromAMajorityWithoutALeader() {
    startCluster();
    TokenTable importedDisk = getDisk(3).table;
    awaitOutcome(revokeToken(1, "b"));
    awaitOutcome(createToken(1, "new"));
    preventElections();
    for (TokenTable oldDisk : List.of(importedDisk, createFile("b"))) {
      stopAllControllers();
      getDisk(3).table = oldDisk;
      restartControllers(3);
      forbidSecret("b", false, 3);
      advanceMillis(2_000);
      restartControllers(1);
      advanceMillis(1_000);
      for (int id : List.of(1, 3)) {
        assertEquals("operator", authenticateSecret(id, "a", false));
        assertEquals("operator", authenticateSecret(id, "new", false));
        assertEquals("NO_QUORUM", authenticateSecret(id, "new", true));
      }
    }
  }

  @Test
  void emptyDiskDoesNotCompleteAMajorityThatMissedARevocation() {
    startCluster();
    deployment.getHost(3).killProcess();
    awaitOutcome(revokeToken(1, "b"));
    preventElections();
    stopAllControllers();
    getDisk(2).table = null;
    deployment.getHost(2).wipeDisk();
    forbidSecret("b", false, 2, 3);
    for (int startCount = 0; startCount < 2; startCount++) {
      restartControllers(2, 3);
      advanceMillis(2_000);
    }
    assertEquals("NO_QUORUM", authenticateSecret(3, "b", false));
  }

  @Test
  void clusterOfTwoRecoversFromAnEmptyDiskWithItsRevocations() {
    startCluster();
    deployment
        .startCall(
            1,
            ClusterServiceGrpc.getRemoveControllerMethod(),
            RemoveControllerRequest.newBuilder().setId("c3").build())
        .awaitResponse();
    deployment.getHost(3).killProcess();
    awaitOutcome(revokeToken(1, "b"));
    deployment.getHost(1).cutPower();
    deployment.getHost(2).cutPower();
    getDisk(2).table = null;
    deployment.getHost(2).wipeDisk();
    forbidSecret("b", false, 1, 2);
    restartControllers(1, 2);
    advanceMillis(5_000);
    assertTrue(deployment.findLeader().isEmpty());
    assertTrue(deployment.getHost(1).getAssembly().getTokenSource().hasAllChanges());
    deployment.startCall(
        1, ClusterServiceGrpc.getAcceptDisksMethod(), AcceptDisksRequest.getDefaultInstance());
    awaitReadiness();
    assertResults("a", "operator");
  }

  @Test
  void importKeepsTheTokensThatAllFilesHave() {
    getDisk(1).table = createFile("a", "b", "c");
    getDisk(2).table = createFile("a", "b", "c");
    getDisk(3).table =
        convertEntries(createEntry("a", "a", Role.OPERATOR), createEntry("c", "c", Role.READER));
    restartControllers(1, 2, 3);
    forbidSecret("b", true, 1, 2, 3);
    deployment.runUntil(10_000, "a leader is elected", () -> deployment.findLeader().isPresent());
    // This change must wait for the import.
    assertEquals("[]", awaitOutcome(createToken(1, "new")));
    assertResults("a", "operator");
    assertResults("c", "reader");
  }

  @Test
  void controllerThatMissedTheImportAddsItsRevocationsAndNoToken() {
    getDisk(1).table = createFile("a", "b");
    getDisk(2).table = createFile("a", "b");
    getDisk(3).table = createFile("a", "c");
    restartControllers(1, 2);
    advanceMillis(2_000);
    awaitOutcome(createToken(1, "new"));
    assertResults("b", "operator");
    restartControllers(3);
    forbidSecret("b", false, 3);
    advanceMillis(2_000);
    assertResults("a", "operator");
    assertResults("new", "operator");
    assertResults("b", "UNAUTHENTICATED");
    assertResults("c", "UNAUTHENTICATED");
  }

  @Test
  void emptyDiskOfAControllerThatMissedTheImportRevokesNothing() {
    getDisk(1).table = createFile("a");
    getDisk(2).table = createFile("a");
    restartControllers(1, 2);
    advanceMillis(2_000);
    restartControllers(3);
    advanceMillis(2_000);
    assertResults("a", "operator");
    assertEquals(List.of(), getDisk(1).table.getState().getPendingImportIdsList());
  }

  @Test
  void importedTokensGetValidAndUniqueNames() {
    TokenTable table =
        convertEntries(
            createEntry("billing", "1", Role.READER),
            createEntry("billing", "2", Role.READER),
            createEntry(null, "3", Role.READER),
            createEntry("two\nlines", "4", Role.READER));
    assertEquals(
        List.of("billing", "billing-d4735e3a", "token-4e074085", "token-4b227777"),
        table.getState().getTokensList().stream().map(TokenRecord::getName).toList());
  }

  /** Controller 3 is a follower, so that a test can cut it off without an election. */
  private void startCluster() {
    IDS.forEach(id -> getDisk(id).table = createFile("a", "b"));
    restartControllers(1, 2);
    awaitReadiness();
    restartControllers(3);
    awaitReadiness();
    assertResults("b", "operator");
  }

  private TokenDisk getDisk(int id) {
    return disks.get(id - 1);
  }

  private void restartControllers(int... ids) {
    for (int id : ids) {
      deployment.getHost(id).killProcess();
      deployment.getHost(id).startProcess();
    }
  }

  private void stopAllControllers() {
    deployment.getHosts().forEach(ControllerHost::killProcess);
  }

  private List<ControllerHost> listRunningHosts() {
    return deployment.getHosts().stream().filter(host -> host.getProcess().isAlive()).toList();
  }

  private void awaitReadiness() {
    deployment.runUntil(
        10_000,
        "the controllers are ready",
        () -> listRunningHosts().stream().allMatch(ControllerHost::isReady));
    advanceMillis(1_000);
  }

  private void advanceMillis(int millis) {
    deployment
        .getEvents()
        .runUntil(
            millis,
            () -> {
              invariant.run();
              return false;
            });
  }

  private void setThirdIsolated(boolean isIsolated) {
    deployment.getNetwork().healPartitions();
    if (isIsolated) {
      deployment.getNetwork().isolateControllers(List.of(3));
    }
  }

  /** Only the messages of the log are lost. */
  private void preventElections() {
    deployment.setDropFilter((_, _, topic, _) -> topic == ControllerAssembly.CONSENSUS_TOPIC);
  }

  /** Heartbeats still arrive. */
  private void withholdEntriesFromThird() {
    deployment.setDropFilter((_, receiverId, topic, message) ->
        receiverId == 3 && PeerMessages.carriesEntries(topic, message));
  }

  private static boolean carriesTokenTable(int topic, byte[] message) {
    return topic == ControllerAssembly.TOKEN_TOPIC
        && assertDoesNotThrow(() -> TokenMessage.parseFrom(message)).getReport().hasState();
  }

  private ClientCall<?, ?> createToken(int id, String name) {
    var call =
        deployment.startCall(
            id,
            TokenServiceGrpc.getCreateTokenMethod(),
            CreateTokenRequest.newBuilder().setName(name).setRole("operator").build());
    call.addCallback(() -> {
      if (call.isSuccessful()) {
        secretsByName.put(name, call.getResponse().getSecret());
      }
    });
    return call;
  }

  private ClientCall<?, ?> revokeToken(int id, String name) {
    return deployment.startCall(
        id,
        TokenServiceGrpc.getRevokeTokenMethod(),
        RevokeTokenRequest.newBuilder().setName(name).build());
  }

  private String awaitOutcome(ClientCall<?, ?> change) {
    advanceMillis(6_000);
    return getOutcome(change);
  }

  /** Returns the unconfirmed controllers, or the reason of the error. */
  private static String getOutcome(ClientCall<?, ?> change) {
    assertTrue(change.isAnswered(), change::toString);
    return switch (change.getResponse()) {
      case CreateTokenResponse created ->
          List.copyOf(created.getUnconfirmedControllersList()).toString();
      case RevokeTokenResponse revoked ->
          List.copyOf(revoked.getUnconfirmedControllersList()).toString();
      case null, default -> change.getReason().name();
    };
  }

  /** Returns the role of the token {@code name}, or the reason for which its secret is refused. */
  private String authenticateSecret(int id, String name, boolean needsQuorum) {
    try {
      TokenRecord token =
          deployment
              .getHost(id)
              .getAssembly()
              .getTokenSource()
              .getTable(needsQuorum)
              .findToken(TokenFile.computeHash(secretsByName.getOrDefault(name, name)));
      return token == null ? "UNAUTHENTICATED" : TokenTable.getRole(token).getName();
    } catch (ApiException refusal) {
      return refusal.getReason().name();
    }
  }

  private void assertResults(String name, String expected) {
    listRunningHosts()
        .forEach(host ->
            assertEquals(
                expected, authenticateSecret(host.getId(), name, true), "c" + host.getId()));
  }

  /** Fails the test as soon as one of the controllers accepts the token {@code name}. */
  private void forbidSecret(String name, boolean needsQuorum, int... ids) {
    invariant =
        () -> {
          for (int id : ids) {
            String result = authenticateSecret(id, name, needsQuorum);
            assertTrue(result.matches("UNAUTHENTICATED|NO_QUORUM"), "c" + id + ": " + result);
          }
        };
  }

  private static TokenTable createFile(String... names) {
    return convertEntries(
        Stream.of(names)
            .map(name -> createEntry(name, name, Role.OPERATOR))
            .toArray(TokenFile.Entry[]::new));
  }

  private static TokenTable convertEntries(TokenFile.Entry... entries) {
    return TokenTable.convertFile(new TokenFile(List.of(entries)));
  }

  private static TokenFile.Entry createEntry(String name, String secret, Role role) {
    return new TokenFile.Entry(
        name, role, HexFormat.of().formatHex(TokenFile.computeHash(secret).toByteArray()));
  }
}
