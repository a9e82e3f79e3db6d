package org.netquorum.operations;

import static org.netquorum.operations.Polling.waitUntil;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.netquorum.local.FaultInjector.Fault;

class RestartTest extends ClusterUnderLoad {
  @Test
  void allHostsAreRebooted() throws Exception {
    cluster.injectFault(Fault.KILL, "c1", "c2", "c3");
    cluster.injectFault(Fault.REBOOT, "c1", "c2", "c3");
    cluster.waitUntilHealthy(TestCluster.CONTROLLERS);
    assertRecovered("c1");
  }

  @Test
  void processesOfABareMajorityRestartWithoutAnOperator() throws Exception {
    cluster.injectFault(Fault.KILL, "c3");
    cluster.injectFault(Fault.RESTART, "c1");
    load.waitForWrites();
    cluster.injectFault(Fault.RESTART, "c1", "c2");
    load.waitForWrites();

    // A reboot needs an operator, and the controller that kept running says so too.
    cluster.injectFault(Fault.REBOOT, "c2");
    waitUntil(
        () -> cluster.connect("c1").getStatus().getProblemsList().toString(),
        problems ->
            problems.matches(".*waits for c3; a rollback of c2 .*netquorum accept-disks.*"));
    cluster.injectFault(Fault.RESTART, "c3");
    assertRecovered("c3");
  }

  @Test
  void fullRebootWithoutOneControllerWaitsForAcceptDisks() throws Exception {
    cluster.runCommand("accept-disks").assertFailure("has a leader");
    cluster.injectFault(Fault.KILL, "c1", "c2", "c3");
    cluster.injectFault(Fault.REBOOT, "c1", "c2");
    for (String id : List.of("c1", "c2")) {
      waitUntil(
          () -> cluster.connect(id).getStatus().getProblemsList().toString(),
          problems -> problems.matches(".*waits for c3;.*netquorum accept-disks.*"));
    }
    cluster.runCommand("status").assertFailure("netquorum accept-disks");
    cluster.runCommand("accept-disks").assertSuccess();
    load.waitForWrites();
    cluster.runCommand("remove-controller", "c3").assertSuccess();
    cluster.waitUntilHealthy(List.of("c1", "c2"));
    assertRecovered("c2");
  }
}
