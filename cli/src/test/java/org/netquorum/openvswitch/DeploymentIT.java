package org.netquorum.openvswitch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.openvswitch.OpenVSwitchNetwork.SWITCHES;
import static org.netquorum.operations.Polling.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the commands of docs/deployment.md from the distribution archive, outside the checkout. Each
 * host is a network namespace with its own directory. The unit's command stands in for systemd.
 */
@Tag("cluster")
@Timeout(600)
class DeploymentIT {
  private static final Path ARCHIVE = Path.of(System.getProperty("netquorum.archive"));
  private static final List<String> CONTROLLERS = List.of("c1", "c2", "c3");
  private static final String ADMIN = "admin";

  /** The tests share one installation, since its start-up caches take most of their time. */
  @TempDir static Path installationDirectory;

  @TempDir Path directory;
  private OpenVSwitchNetwork network;
  private DeploymentGuide guide;

  @BeforeAll
  static void installArchive() throws IOException {
    Files.copy(ARCHIVE, installationDirectory.resolve(ARCHIVE.getFileName()));
    String script = relocatePaths(new DeploymentGuide().getBlock("sh", "--strip-components"));
    try (OpenVSwitchNetwork host = new OpenVSwitchNetwork(installationDirectory)) {
      host.run(null, "set -e\nchmod 755 .\n" + script);
    }
  }

  @BeforeEach
  void createNetworkAndGuide() throws IOException {
    network = new OpenVSwitchNetwork(directory);
    guide = new DeploymentGuide();
  }

  @AfterEach
  void deleteNetwork() {
    network.close();
  }

  @Test
  void demoRunsFromTheArchive() {
    String output = runScript(null, "/opt/netquorum/bin/netquorum demo");
    assertTrue(output.contains("DELIVERED at"), output);
  }

  @Test
  void archiveHasEveryFileThatItsManualLinksTo() throws IOException {
    Path home = installationDirectory.resolve("opt");
    List<Path> pages =
        new ArrayList<>(List.of(home.resolve("README.md"), home.resolve("CHANGELOG.md")));
    try (Stream<Path> files = Files.list(home.resolve("docs"))) {
      files.filter(file -> file.toString().endsWith(".md")).forEach(pages::add);
    }
    Pattern relativeLink = Pattern.compile("]\\(([\\w./-]+)[)#]");
    for (Path page : pages) {
      assertEquals(
          List.of(),
          relativeLink
              .matcher(Files.readString(page))
              .results()
              .map(link -> link.group(1))
              .filter(target -> !Files.exists(page.resolveSibling(target)))
              .toList(),
          "targets of " + home.relativize(page) + " that distribution/assembly.xml omits");
    }
  }

  @Test
  void guideBringsUpATlsClusterThatCarriesPacketsAndSurvivesAFailure() throws Exception {
    OpenVSwitchNetwork.requirePrerequisites();
    createNetwork();
    Files.writeString(
        directory.resolve("controllers.json"), guide.getBlock("json", "\"controllers\""));
    Files.writeString(directory.resolve("network.json"), guide.getBlock("json", "\"nodes\""));
    Files.writeString(
        directory.resolve("netquorum.env"), relocatePaths(guide.getBlock("ini", "NETQUORUM_URL")));
    runScript(ADMIN, guide.getBlock("sh", "netquorum init"));
    Map<String, Process> controllers = new HashMap<>();
    for (String id : CONTROLLERS) {
      controllers.put(id, startController(id));
    }
    runScript(ADMIN, guide.getBlock("sh", "topology load"));
    runScript(ADMIN, "dpid=1,2\n" + guide.getBlock("sh", "switch-certificate"));
    runScript(SWITCHES, "cp -a cluster/switch-1,2 switch");
    runScript(SWITCHES, guide.getSwitchScript("a", 1));
    runScript(SWITCHES, guide.getSwitchScript("b", 2));
    for (String bridge : List.of("a", "b")) {
      runScript(SWITCHES, guide.getLinkPortScript(Datapath.USERSPACE, bridge, 1, 1200));
      runScript(SWITCHES, guide.getAccessPortScript(bridge, 10));
    }
    waitUntil(
        () -> runClient("netquorum status || true"), status -> status.contains("no problems"));
    String reservation = runScript(ADMIN, guide.getBlock("sh", "netquorum reserve"));
    assertTrue(reservation.contains("INSTALLED"), reservation);
    runScript("h1", guide.getHostScript(Datapath.USERSPACE, "198.51.100.2", "02:00:00:00:00:02"));
    runScript("h2", guide.getHostScript(Datapath.USERSPACE, "198.51.100.1", "02:00:00:00:00:01"));
    runScript("h1", "ping -c 3 -i 0.2 -w 120 198.51.100.2");
    network.sendDatagrams("h1", "198.51.100.2", 5000, 10);
    waitUntil(() -> network.countDatagrams("h2"), count -> count == 10);

    String refusal =
        runClient("! netquorum backup file --token-file cluster/client/application.token");
    assertTrue(refusal.contains("operator"), refusal);
    String owner = runClient("netquorum owner a --json").replaceAll("(?s).*\"(c\\d)\".*", "$1");
    runClient("netquorum drain " + owner);
    controllers.get(owner).destroy();
    assertEquals(143, controllers.get(owner).waitFor(), "SuccessExitStatus of the unit");
    network.sendDatagrams("h1", "198.51.100.2", 5000, 10);
    waitUntil(() -> network.countDatagrams("h2"), count -> count == 20);
    List<String> sentinels = listSentinels();
    runClient("netquorum release r1");
    network.sendDatagrams("h1", "198.51.100.2", 5000, 10);
    assertEquals(20, network.countDatagrams("h2"), "a cached flow outlived the release");
    assertFalse(listSentinels().containsAll(sentinels), "the confirmation used no sentinel");
    assertFalse(network.runOfctl("dump-flows a").toString().contains("push_mpls"));
  }

  /** A sentinel that has expired is replaced by one with another cookie. */
  private List<String> listSentinels() {
    return network.runOfctl("--no-stats dump-flows a").stream()
        .filter(rule -> rule.contains(DiamondNetwork.SENTINEL_MATCH))
        .toList();
  }

  /** Two bridges between two hosts, and a management network for the other hosts. */
  private void createNetwork() {
    network.start();
    network.addBridge("a", 101);
    network.addBridge("b", 102);
    network.addLink("a", 1, "b", 1);
    network.addHost("h1", "a", 10);
    network.addHost("h2", "b", 10);
    network.run("h1", "ip link set eth0 address 02:00:00:00:00:01 up");
    network.run("h1", "ip address add 198.51.100.1/24 dev eth0");
    network.run("h2", "ip link set eth0 address 02:00:00:00:00:02 up");
    network.run("h2", "ip address add 198.51.100.2/24 dev eth0");

    network.addBridge("oob", 103);
    network.runOfctl("add-flow oob actions=normal");
    network.run(SWITCHES, "ip link set oob up && ip address add 192.0.2.100/24 dev oob");
    List<String> hosts = Stream.concat(CONTROLLERS.stream(), Stream.of(ADMIN)).toList();
    for (int number = 1; number <= hosts.size(); number++) {
      String host = hosts.get(number - 1);
      network.addHost(host, "oob", number);
      network.run(host, "ip link set eth0 up && ip address add 192.0.2." + number + "/24 dev eth0");
    }
  }

  /** Runs the unit's command as an unprivileged user, on a copy of the controller's directory. */
  private Process startController(String id) throws IOException {
    Path home = directory.resolve("host-" + id);
    runScript(
        id, "chmod 755 . && cp -a cluster/%s %s && chown -R 65534:65534 %2$s".formatted(id, home));
    String command =
        Files.readAllLines(
                installationDirectory.resolve("opt/systemd/netquorum-controller.service"))
            .stream()
            .filter(line -> line.startsWith("ExecStart="))
            .findFirst()
            .orElseThrow()
            .substring("ExecStart=".length());
    return network.startProcess(
        id,
        id,
        "setpriv --reuid=65534 --regid=65534 --clear-groups --no-new-privs "
            + relocatePaths(command.replace("/var/lib/netquorum", home.toString())));
  }

  private String runClient(String command) {
    return runScript(ADMIN, "source netquorum.env\n" + command);
  }

  private String runScript(String namespace, String script) {
    return network.run(namespace, "set -e\n" + relocatePaths(script));
  }

  private static String relocatePaths(String text) {
    return text.replace("/opt/netquorum", installationDirectory.resolve("opt").toString());
  }
}
