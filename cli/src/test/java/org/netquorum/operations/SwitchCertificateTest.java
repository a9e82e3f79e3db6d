package org.netquorum.operations;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.netquorum.operations.CommandResult.runCommand;
import static org.netquorum.operations.Polling.waitUntil;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.api.ClusterStatus;
import org.netquorum.client.NetquorumClient;
import org.netquorum.local.TestMembers;
import org.netquorum.model.Member;

/** One emulator presents one certificate for all five switches of its topology. */
@Tag("cluster")
@Timeout(600)
class SwitchCertificateTest {
  @TempDir Path directory;

  @Test
  void certificateAdmitsOnlyItsDpidsUntilItIsRevoked() throws Exception {
    List<Member> members = TestMembers.createMembers(1, "east");
    try (SecuredCluster cluster = new SecuredCluster(directory, members)) {
      issueCertificate("stolen", "1,2");
      cluster.startControllers(List.of("c1"));
      cluster.waitUntilReady(List.of("c1"), cluster.operatorToken);
      Path topology = Files.writeString(directory.resolve("topology.json"), TestCluster.TOPOLOGY);
      cluster.runCommand("c1", cluster.operatorToken, "topology", "load", topology).assertSuccess();
      NetquorumClient client = cluster.connect("c1", cluster.operatorToken);

      cluster.startEmulator(List.of("c1"), "stolen", List.of());
      waitUntil(client::getStatus, status -> status.getReconciledSwitchCount() == 2);
      for (int dpid = 3; dpid <= 5; dpid++) {
        waitUntilLogged("\"CN=switch 1,O=netquorum\" does not name dpid " + dpid);
      }
      // The refused switches get an interim owner, which has no connection to them.
      ClusterStatus owned =
          waitUntil(client::getStatus, status -> status.getOwnedSwitchCount() == 5);
      assertEquals(2, owned.getReconciledSwitchCount());

      revokeCertificate("stolen/certificate.pem").assertSuccess();
      waitUntil(client::getStatus, status -> status.getReconciledSwitchCount() == 0);
      waitUntilLogged("is revoked");

      cluster.killProcesses(List.of("e1"));
      issueCertificate("renewed", "1,2,3");
      cluster.startEmulator(List.of("c1"), "renewed", List.of());
      waitUntil(client::getStatus, status -> status.getReconciledSwitchCount() == 3);

      cluster.killProcesses(List.of("e1"));
      runIssue("shared").assertFailure("exactly one of --dpid and --any-dpid");
      runIssue("shared", "--any-dpid", "--dpid=1").assertFailure("exactly one of");
      runIssue("shared", "--any-dpid").assertSuccess();
      cluster.startEmulator(List.of("c1"), "shared", List.of());
      waitUntil(client::getStatus, status -> status.getReconciledSwitchCount() == 5);

      revokeCertificate("renewed/authority.pem").assertFailure("not of a switch");
      cluster.initializeControllers(TestMembers.createMembers(1, "east"), "--add");
      assertEquals(1, Files.readAllLines(directory.resolve("c2/revoked-switches.txt")).size());
    }
  }

  private void issueCertificate(String name, String dpids) {
    runIssue(name, "--dpid=" + dpids).assertSuccess();
  }

  private CommandResult runIssue(String name, String... options) {
    Stream<Object> arguments =
        Stream.of(
            "switch-certificate", "issue", directory.resolve(name), "--directory=" + directory);
    return runCommand(Stream.concat(arguments, Stream.of(options)).toArray());
  }

  private CommandResult revokeCertificate(String fileName) {
    return runCommand(
        "switch-certificate", "revoke", directory.resolve(fileName), "--directory=" + directory);
  }

  private void waitUntilLogged(String text) throws Exception {
    waitUntil(() -> Files.readString(directory.resolve("c1.log")), log -> log.contains(text));
  }
}
