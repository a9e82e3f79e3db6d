package org.netquorum.token;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.token.SimulatedTokenCluster.IDS;

import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.client.NetquorumException;
import org.netquorum.security.Role;
import org.netquorum.security.TokenFile;
import org.netquorum.token.SimulatedTokenCluster.Node;
import org.netquorum.token.wire.TokenRecord;

/** Each token's secret is its name. */
class TokenReplicationTest {
  private final SimulatedTokenCluster cluster = new SimulatedTokenCluster();

  @Test
  void changeIsEnforcedAndConfirmedEverywhereWithinASecond() {
    startCluster();
    var creation = createToken(1, "new");
    cluster.advanceMillis(1_000);
    assertEquals(List.of(), creation.resultNow());
    assertResults("new", "operator");
    var revocation = getNode(2).manager.revokeToken("new");
    cluster.advanceMillis(1_000);
    assertEquals(List.of(), revocation.resultNow());
    assertResults("new", "UNAUTHENTICATED");
  }

  @Test
  void duplicatedImportAndCreationDoNotUndoRevocations() {
    startCluster();
    assertEquals("[]", awaitOutcome(createToken(1, "new")));
    var earlierEntries = List.copyOf(cluster.entries);
    assertEquals("[]", awaitOutcome(getNode(1).manager.revokeToken("new")));
    assertEquals("[]", awaitOutcome(getNode(1).manager.revokeToken("b")));
    cluster.entries.addAll(earlierEntries);
    cluster.advanceMillis(1_000);
    assertResults("new", "UNAUTHENTICATED");
    assertResults("b", "UNAUTHENTICATED");
  }

  @Test
  void concurrentRevocationsLeaveOneOperatorToken() {
    startCluster();
    var first = getNode(1).manager.revokeToken("a");
    var second = getNode(2).manager.revokeToken("b");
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
    var proposed = createToken(1, "proposed");
    cluster.advanceMillis(60);
    cluster.hasLeader = false;
    assertEquals("NO_QUORUM", awaitOutcome(createToken(1, "refused")));
    assertEquals("OUTCOME_UNKNOWN", awaitOutcome(proposed));
    cluster.hasLeader = true;
    cluster.advanceMillis(1_000);
    assertResults("proposed", "operator");
    assertResults("refused", "UNAUTHENTICATED");
  }

  @Test
  void isolatedControllerIsNamedAndAdmitsNoQuorumRequestUntilItHasTheRevocation() {
    startCluster();
    getNode(3).isolated = true;
    assertEquals("[3]", awaitOutcome(getNode(1).manager.revokeToken("b")));
    assertEquals("operator", getNode(3).authenticateSecret("a", false));
    forbidSecret("b", true, 3);
    // The log is now ready, but receives no entry yet.
    getNode(3).isolated = false;
    getNode(3).lagging = true;
    cluster.advanceMillis(1_000);
    getNode(3).lagging = false;
    cluster.advanceMillis(1_000);
    assertResults("a", "operator");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noQuorumRequestIsAdmittedAfterTheReplyToARevocation(boolean removed) {
    startCluster();
    getNode(3).isolated = true;
    if (removed) {
      cluster.voterIds = List.of(1, 2);
    }
    var revocation = getNode(1).manager.revokeToken("b");
    revocation.thenRun(() -> forbidSecret("b", true, 3));
    assertEquals(removed ? "[]" : "[3]", awaitOutcome(revocation));
    cluster.advanceMillis(1_000);
  }

  @Test
  void briefContactsWithTheLeaderDoNotKeepARevokedTokenValid() {
    startCluster();
    getNode(3).lagging = true;
    var revocation = getNode(1).manager.revokeToken("b");
    revocation.thenRun(() -> forbidSecret("b", true, 3));
    for (int step = 0; step < 20; step++) {
      getNode(3).isolated = step % 2 == 0;
      cluster.advanceMillis(300);
    }
    assertEquals(List.of(3), revocation.resultNow());
  }

  @Test
  void oldDiskAcceptsNothingAloneAndLearnsChangesFromAMajorityWithoutALeader() {
    startCluster();
    TokenTable importedDisk = cluster.disks.get(3);
    awaitOutcome(getNode(1).manager.revokeToken("b"));
    awaitOutcome(createToken(1, "new"));
    cluster.hasLeader = false;
    for (TokenTable oldDisk : List.of(importedDisk, createFile("b"))) {
      cluster.nodes.clear();
      cluster.disks.put(3, oldDisk);
      cluster.startNodes(3);
      forbidSecret("b", false, 3);
      cluster.advanceMillis(2_000);
      cluster.startNodes(1);
      cluster.advanceMillis(1_000);
      for (Node node : cluster.nodes.values()) {
        assertEquals("operator", node.authenticateSecret("a", false));
        assertEquals("operator", node.authenticateSecret("new", false));
        assertEquals("NO_QUORUM", node.authenticateSecret("new", true));
      }
    }
  }

  @Test
  void emptyDiskDoesNotCompleteAMajorityThatMissedARevocation() {
    startCluster();
    cluster.nodes.remove(3);
    awaitOutcome(getNode(1).manager.revokeToken("b"));
    cluster.hasLeader = false;
    cluster.nodes.clear();
    cluster.disks.remove(2);
    forbidSecret("b", false, 2, 3);
    for (int startCount = 0; startCount < 2; startCount++) {
      cluster.startNodes(2, 3);
      cluster.advanceMillis(2_000);
    }
    assertEquals("NO_QUORUM", getNode(3).authenticateSecret("b", false));
  }

  @Test
  void importKeepsTheTokensThatAllFilesHave() {
    cluster.disks.put(1, createFile("a", "b", "c"));
    cluster.disks.put(2, createFile("a", "b", "c"));
    cluster.disks.put(
        3,
        convertEntries(createEntry("a", "a", Role.OPERATOR), createEntry("c", "c", Role.READER)));
    cluster.startNodes(1, 2, 3);
    forbidSecret("b", true, 1, 2, 3);
    cluster.advanceMillis(200);
    // This change must wait for the import.
    assertEquals("[]", awaitOutcome(createToken(1, "new")));
    assertResults("a", "operator");
    assertResults("c", "reader");
  }

  @Test
  void controllerThatMissedTheImportAddsItsRevocationsAndNoToken() {
    cluster.disks.put(1, createFile("a", "b"));
    cluster.disks.put(2, createFile("a", "b"));
    cluster.disks.put(3, createFile("a", "c"));
    cluster.startNodes(1, 2);
    cluster.advanceMillis(2_000);
    awaitOutcome(createToken(1, "new"));
    assertResults("b", "operator");
    cluster.startNodes(3);
    forbidSecret("b", false, 3);
    cluster.advanceMillis(2_000);
    assertResults("a", "operator");
    assertResults("new", "operator");
    assertResults("b", "UNAUTHENTICATED");
    assertResults("c", "UNAUTHENTICATED");
  }

  @Test
  void emptyDiskOfAControllerThatMissedTheImportRevokesNothing() {
    cluster.disks.put(1, createFile("a"));
    cluster.disks.put(2, createFile("a"));
    cluster.startNodes(1, 2);
    cluster.advanceMillis(2_000);
    cluster.startNodes(3);
    cluster.advanceMillis(2_000);
    assertResults("a", "operator");
    assertEquals(List.of(), cluster.disks.get(1).getState().getPendingImportIdsList());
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

  private void startCluster() {
    IDS.forEach(id -> cluster.disks.put(id, createFile("a", "b")));
    cluster.startNodes(1, 2, 3);
    cluster.advanceMillis(2_000);
    assertResults("b", "operator");
  }

  private Node getNode(int id) {
    return cluster.nodes.get(id);
  }

  private CompletableFuture<List<Integer>> createToken(int id, String name) {
    return getNode(id)
        .manager
        .createToken(TokenTable.createRecord(name, Role.OPERATOR, TokenFile.computeHash(name)));
  }

  /** Returns the unconfirmed controllers, or the reason of the error. */
  private String awaitOutcome(CompletableFuture<List<Integer>> change) {
    cluster.advanceMillis(6_000);
    return change.isCompletedExceptionally()
        ? NetquorumException.fromThrowable(change.exceptionNow()).getReason().name()
        : change.resultNow().toString();
  }

  private void assertResults(String secret, String expected) {
    cluster.nodes.forEach(
        (id, node) -> assertEquals(expected, node.authenticateSecret(secret, true), "c" + id));
  }

  /** Fails the test as soon as one of the controllers accepts {@code secret}. */
  private void forbidSecret(String secret, boolean needsQuorum, int... ids) {
    cluster.invariant =
        () -> {
          for (int id : ids) {
            String result = getNode(id).authenticateSecret(secret, needsQuorum);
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
