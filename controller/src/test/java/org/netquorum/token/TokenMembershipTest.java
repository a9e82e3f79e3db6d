package org.netquorum.token;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.protobuf.ByteString;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.AddControllerRequest;
import org.netquorum.api.ApiException;
import org.netquorum.api.ClusterServiceGrpc;
import org.netquorum.api.RemoveControllerRequest;
import org.netquorum.api.RevokeTokenRequest;
import org.netquorum.api.TokenServiceGrpc;
import org.netquorum.api.Topology;
import org.netquorum.consensus.ConsensusOptions;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.reservation.state.RequestLimits;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.security.Role;
import org.netquorum.security.TokenFile;
import org.netquorum.server.ControllerAssembly;
import org.netquorum.simulation.DeploymentSettings;
import org.netquorum.simulation.SimulatedDeployment;

/** The tokens of three founders and two added controllers, in simulated time. */
class TokenMembershipTest {
  private static final ByteString TOKEN_HASH = TokenFile.computeHash("secret");

  private final SimulatedDeployment deployment =
      new SimulatedDeployment(
          new DeploymentSettings(
              3,
              2,
              1,
              0,
              100,
              ConsensusOptions.Limits.DEFAULT,
              Topology.getDefaultInstance(),
              FlowCacheLag.DEFAULT,
              RequestLimits.DEFAULT,
              ReservationStateMachine.MAX_LINK_LABEL_COUNT),
          new SplittableRandom(1));

  /** The configuration file of c3 names only the founders. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacedHostIsNotVerifiedByAMajorityOfTheFounders(boolean areFoundersRemoved) {
    Runnable restoreFirstImage = deployment.getHost(3).captureImage();
    startGrownCluster();
    if (areFoundersRemoved) {
      for (String id : List.of("c1", "c2")) {
        deployment
            .startCall(
                3,
                ClusterServiceGrpc.getRemoveControllerMethod(),
                RemoveControllerRequest.newBuilder().setId(id).build())
            .awaitResponse();
        advanceMillis(1_000);
      }
    }
    deployment.setDropFilter((senderId, receiverId, _, _) -> (senderId < 3) != (receiverId < 3));
    advanceMillis(3_000);
    deployment
        .startCall(
            4,
            TokenServiceGrpc.getRevokeTokenMethod(),
            RevokeTokenRequest.newBuilder().setName("revoked").build())
        .awaitResponse();

    restoreFirstImage.run();
    deployment.getHost(3).wipeDisk();
    // The token reports overtake the announcements of the membership.
    deployment.setDropFilter((senderId, receiverId, topic, _) ->
        (senderId < 4) != (receiverId < 4)
            || (receiverId == 3 && topic == ControllerAssembly.CONSENSUS_TOPIC));
    restartController(3, null);
    advanceMillis(3_000);
    TokenSource tokens = deployment.getHost(3).getAssembly().getTokenSource();
    assertThrows(ApiException.class, () -> tokens.getTable(false));
    assertFalse(tokens.hasAllChanges());

    deployment.setDropFilter((senderId, receiverId, _, _) -> (senderId < 4) != (receiverId < 4));
    advanceMillis(3_000);
    assertThrows(ApiException.class, () -> tokens.getTable(false));

    deployment.setDropFilter(null);
    waitUntilReady(3);
    assertNull(tokens.getTable(true).findToken(TOKEN_HASH));
  }

  private void startGrownCluster() {
    var entry =
        new TokenFile.Entry(
            "revoked", Role.READER, HexFormat.of().formatHex(TOKEN_HASH.toByteArray()));
    for (int id = 1; id <= 5; id++) {
      restartController(id, id <= 3 ? TokenTable.convertFile(new TokenFile(List.of(entry))) : null);
    }
    IntStream.rangeClosed(1, 3).forEach(this::waitUntilReady);
    for (int id : List.of(4, 5)) {
      deployment
          .startCall(
              3,
              ClusterServiceGrpc.getAddControllerMethod(),
              AddControllerRequest.newBuilder()
                  .setId("c" + id)
                  .setRegion("region0")
                  .setHost("host" + id)
                  .setPeerPort(1)
                  .setApiPort(2)
                  .setOpenflowPort(3)
                  .build())
          .awaitResponse();
      advanceMillis(1_000);
    }
  }

  private void restartController(int id, TokenTable storedTable) {
    TokenDisk disk = new TokenDisk();
    disk.table = storedTable;
    deployment.getHost(id).killProcess();
    deployment.getHost(id).setTokenStoreFactory(disk::openStore);
    deployment.getHost(id).startProcess();
  }

  private void waitUntilReady(int id) {
    deployment.runUntil(10_000, "c" + id + " is ready", deployment.getHost(id)::isReady);
    advanceMillis(500);
  }

  private void advanceMillis(int millis) {
    deployment.getEvents().runUntil(millis, () -> false);
  }
}
