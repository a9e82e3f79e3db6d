package org.netquorum.operations;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.operations.Polling.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.netquorum.api.ControllerStatus;
import org.netquorum.local.FaultInjector.Fault;

class MembershipTest extends ClusterUnderLoad {
  @Test
  void controllersAreAddedRemovedAndReplacedUnderLoad() throws Exception {
    addController("c4");
    assertMembers("c1", "c2", "c3", "c4");
    cluster.runCommand("add-controller", cluster.getConfigFile("c4")).assertSuccess();

    cluster.runCommand("drain", "c4").assertSuccess();
    cluster.runCommand("drain", "c4", "--cancel").assertSuccess();

    String leader = cluster.client.getStatus().getLeader();
    List<String> remaining = new ArrayList<>(TestCluster.CONTROLLERS);
    String removed = remaining.contains(leader) ? leader : "c3";
    remaining.remove(removed);
    cluster.runCommand("remove-controller", removed).assertSuccess();
    assertMembers(remaining.get(0), remaining.get(1), "c4");
    waitUntil(
        () -> cluster.connect(removed).getStatus(),
        status ->
            !status.getReady() && status.getProblemsList().toString().contains("not a member"));
    cluster.injectFault(Fault.KILL, removed);

    String lost = remaining.removeLast();
    cluster.injectFault(Fault.WIPE_DISK, lost);
    for (String id : List.of(remaining.getFirst(), "c4")) {
      waitUntil(
          () -> cluster.connect(id).getStatus().getProblemsList(),
          problems -> problems.contains("no answer from " + lost));
    }
    cluster.runCommand("drain", "c4").assertFailure("no majority");
    cluster.runCommand("remove-controller", "c4").assertFailure("no majority");
    cluster.runCommand("remove-controller", "c9").assertFailure("c9 is not a controller");
    cluster.runCommand("remove-controller", lost).assertSuccess();
    addController("c5");
    assertMembers(remaining.getFirst(), "c4", "c5");

    // The disk of the last founding member is replaced. Its config lists no other current member.
    cluster.injectFault(Fault.WIPE_DISK, remaining.getFirst());
    cluster.injectFault(Fault.RESTART, remaining.getFirst());
    cluster.waitUntilHealthy(remaining);
    assertRecovered(remaining.getFirst());
    load.assertNoWriteLost(cluster.connect("c5"));
  }

  @Test
  void revokedControllerCannotReturnAndAnEmptyHostCatchesUpWithoutIt() throws Exception {
    Path revokedFile = cluster.getConfigFile("c3");
    cluster.runCommand("revoke-controller", revokedFile).assertFailure("c3 is a member");
    addController("c4");
    cluster.runCommand("remove-controller", "c3").assertSuccess();
    assertMembers("c1", "c2", "c4");
    cluster.waitUntilHealthy(List.of("c1"));
    CommandResult.runCommand("revoke-controller", revokedFile, "--url", cluster.getUrl("c1"))
        .assertSuccess();
    cluster.runCommand("add-controller", revokedFile).assertFailure("c3 is revoked");

    cluster.injectFault(Fault.WIPE_DISK, "c2");
    Files.delete(cluster.getConfigFile("c2").resolveSibling("membership.json"));
    cluster.injectFault(Fault.REBOOT, "c2");
    cluster.waitUntilHealthy(List.of("c1", "c2", "c4"));
    load.assertNoWriteLost(cluster.connect("c2"));

    cluster.injectFault(Fault.KILL, "c3");
    assertEquals(1, cluster.startController("c3", List.of()).waitFor());
    assertTrue(Files.readString(cluster.getLogFile("c3")).contains("c3 is revoked"));
  }

  @Test
  void controllerWithoutAQuorumDoesNotDenyAMember() throws Exception {
    cluster.injectFault(Fault.KILL, "c1", "c2");
    waitUntil(cluster.connect("c3")::getStatus, status -> !status.getReady());
    CommandResult.runCommand(
            "remove-controller", "c4", "--url", cluster.getUrl("c3"), "--timeout", 5)
        .assertFailure("NO_QUORUM");
    cluster.injectFault(Fault.RESTART, "c1", "c2");
    assertRecovered("c3");
  }

  @Test
  void eachControllerIsDrainedAndRestartedUnderLoad() throws Exception {
    for (String id : TestCluster.CONTROLLERS) {
      cluster.runCommand("drain", id).assertSuccess();
      assertNotEquals(id, cluster.connect(id).getStatus().getLeader());
      TestCluster.listOwners(cluster.client)
          .values()
          .forEach(owner -> assertNotEquals(id, owner.getController()));
      cluster.injectFault(Fault.KILL, id);
      assertTrue(
          CommandResult.runCommand("verify", cluster.getDataDirectory(id))
              .assertSuccess()
              .contains("CLEAN"));
      load.waitForWrites();
      cluster.injectFault(Fault.RESTART, id);
      cluster.waitUntilHealthy(TestCluster.CONTROLLERS);
    }
    cluster.runCommand("drain", "c9").assertFailure("\"c9\" is not a controller");
    assertRecovered("c3");
  }

  @Test
  void oldDisksDoNotReviveAnEarlierMembership() throws Exception {
    cluster.injectFault(Fault.KILL, "c1", "c2", "c3");
    for (String id : TestCluster.CONTROLLERS) {
      copyTree(cluster.directory.resolve(id), directory.resolve(id));
    }
    cluster.injectFault(Fault.RESTART, "c1", "c2", "c3");
    cluster.waitUntilHealthy(TestCluster.CONTROLLERS);
    List<String> addedIds = List.of("c4", "c5", "c6", "c7");
    List<Process> addedProcesses = new ArrayList<>();
    for (String id : addedIds) {
      addedProcesses.add(addController(id));
    }
    assertMembers("c1", "c2", "c3", "c4", "c5", "c6", "c7");
    waitUntil(
        () -> Files.readString(cluster.getConfigFile("c1").resolveSibling("membership.json")),
        json -> json.contains("\"id\" : 7"));

    Path copyLogFile = directory.resolve("copy.log");
    assertEquals(
        1,
        TestCluster.startProcess(
                copyLogFile,
                List.of(),
                "controller",
                "--config",
                directory.resolve("c2/config.json"))
            .waitFor());
    assertTrue(Files.readString(copyLogFile).contains("already runs on this host"));

    addedProcesses.forEach(process -> process.destroyForcibly().onExit().join());
    cluster.injectFault(Fault.WIPE_DISK, "c1", "c2", "c3");
    for (String id : TestCluster.CONTROLLERS) {
      Files.move(
          directory.resolve(id).resolve("data"),
          cluster.getDataDirectory(id),
          StandardCopyOption.REPLACE_EXISTING);
    }
    cluster.injectFault(Fault.REBOOT, "c1", "c2", "c3");
    for (String id : TestCluster.CONTROLLERS) {
      waitUntil(
          () -> cluster.connect(id).getStatus().getProblemsList().toString(),
          problems ->
              problems.matches(
                  ".*no answer from c4, c5, c6, c7.*reaches 3 of 7.*older than the membership.*"));
    }
    cluster.runCommand("accept-disks").assertFailure("older than the membership");
    for (String id : addedIds) {
      cluster.startController(id, List.of());
    }
    assertRecovered("c1");
  }

  private static void copyTree(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }

  private Process addController(String id) throws Exception {
    cluster.runCommand("init", "--add", TestCluster.writeDescription(directory)).assertSuccess();
    cluster
        .runCommand("add-controller", cluster.getConfigFile(id), "--timeout", 2)
        .assertFailure("start " + id + " before adding it");
    Process process = cluster.startController(id, List.of());
    CommandResult result =
        cluster.runCommand("add-controller", cluster.getConfigFile(id), "--timeout", 60);
    assertEquals(
        0,
        result.exitCode(),
        "%s%s has the log:%n%s"
            .formatted(result.output(), process, Files.readString(cluster.getLogFile(id))));
    return process;
  }

  private void assertMembers(String... expectedIds) throws Exception {
    waitUntil(
        () ->
            cluster.connect(expectedIds[0]).getStatus().getControllersList().stream()
                .map(ControllerStatus::getId)
                .toList(),
        List.of(expectedIds)::equals);
    load.waitForWrites();
  }
}
