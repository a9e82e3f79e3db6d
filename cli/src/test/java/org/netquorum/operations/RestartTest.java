package org.netquorum.operations;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.netquorum.operations.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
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
    String oldFence = sendHttp(createRequest("/v1/fence")).get("fence").asText();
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

    // Its log index may have been lost, and then could follow those of later writes.
    JsonNode refusal =
        sendHttp(
            createRequest("/v1/reservations/absent").header("netquorum-fence", oldFence).DELETE());
    assertEquals("STALE_FENCE", refusal.get("reason").asText());
  }

  private HttpRequest.Builder createRequest(String path) throws Exception {
    return HttpRequest.newBuilder(cluster.getUrl("c1").resolve(path));
  }

  private static JsonNode sendHttp(HttpRequest.Builder request) throws Exception {
    try (HttpClient http = TestCluster.createHttpClient()) {
      return new ObjectMapper()
          .readTree(http.send(request.build(), HttpResponse.BodyHandlers.ofString()).body());
    }
  }
}
