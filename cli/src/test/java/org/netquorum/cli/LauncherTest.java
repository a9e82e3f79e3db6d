package org.netquorum.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.cli.CommandResult.runInProcess;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.server.api.ApiServer;

/** Runs {@code bin/netquorum}, which gives client commands their own class path and AOT cache. */
@Timeout(600)
@Tag("cluster")
class LauncherTest {
  @TempDir static Path plaintextDirectory;
  @TempDir static Path tlsDirectory;
  private static List<ApiServer> servers;
  @TempDir Path outputDirectory;

  @BeforeAll
  static void buildAndStartServers() throws Exception {
    assertEquals(0, createLauncher("--version").start().waitFor());
    servers =
        List.of(
            TrainingServer.startPlaintextServer(plaintextDirectory),
            TrainingServer.startTlsServer(tlsDirectory));
  }

  @AfterAll
  static void stopServers() {
    servers.forEach(ApiServer::close);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "reserve r --source a --destination b --bandwidth-mbps 1 --max-delay-us 1 --vlan 7",
        "resize r --bandwidth-mbps 2",
        "release r",
        "get r",
        "list",
        "owner a",
        "links",
        "topology",
        "load",
        "quorum",
        "status"
      })
  void commandPrintsTheSameAsWithAllLibraries(String line) throws Exception {
    for (String[] arguments :
        List.of(
            createArguments(line, plaintextDirectory),
            createArguments(line + " --json", tlsDirectory))) {
      CommandResult expected = runInProcess(arguments);
      assertEquals("", expected.error());
      assertEquals(expected, runLauncher(createLauncher(arguments)));
    }
  }

  @Test
  void failuresAreReportedTheSameAsWithAllLibraries() throws Exception {
    Path token = Files.writeString(outputDirectory.resolve("token"), "unknown");
    Files.writeString(outputDirectory.resolve("cluster.json"), "{\"controllers\": 1}");
    for (String[] arguments :
        List.of(
            createArguments("get", tlsDirectory),
            createArguments("get r", outputDirectory),
            createArguments("get r --json --token-file " + token, tlsDirectory))) {
      CommandResult expected = runInProcess(arguments);
      assertEquals(1, expected.error().lines().count());
      assertEquals(expected, runLauncher(createLauncher(arguments)));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"secret\n# comment", "s\u00e9cret"})
  void malformedTokenIsRefusedWithoutBeingLogged(String content) throws Exception {
    Path token = Files.writeString(outputDirectory.resolve("token"), content);

    assertEquals(
        new CommandResult(
            1,
            "",
            "netquorum: token must be one line of printable ASCII, without a byte order mark\n"),
        runLauncher(createLauncher(createArguments("get r --token-file " + token, tlsDirectory))));
  }

  @Test
  void tokenFileMayHaveAByteOrderMarkAndALineEnd() throws Exception {
    Path token =
        Files.writeString(
            outputDirectory.resolve("token"),
            "\ufeff" + Files.readString(tlsDirectory.resolve("token")) + "\r\n");

    assertEquals(
        runInProcess(createArguments("get r", tlsDirectory)),
        runLauncher(createLauncher(createArguments("get r --token-file " + token, tlsDirectory))));
  }

  @ParameterizedTest
  @ValueSource(strings = {"get r --token-file ", "get r --authority "})
  void unusableCredentialFileIsNamed(String command) throws Exception {
    Path file =
        command.contains("token")
            ? outputDirectory
            : Files.writeString(outputDirectory.resolve("authority.pem"), "text");

    String error =
        runLauncher(createLauncher(createArguments(command + file, tlsDirectory))).error();

    assertTrue(error.contains(file.toString()), error);
  }

  @ParameterizedTest
  @ValueSource(strings = {"LANG=xx_XX.UTF-8", "LC_CTYPE=UTF-8", "LANG=C.utf8 LC_TIME=xx_XX"})
  void argumentsAreUtf8IfTheLocaleIsNotInstalled(String variables) throws Exception {
    // The shell encodes the argument, since this JVM's own locale may be ASCII.
    ProcessBuilder shell = createLauncher();
    shell.command(
        "bash", "-c", "env " + variables + " \"$0\" $'\\xc3\\xa9'", shell.command().getFirst());
    shell.environment().keySet().removeIf(name -> name.startsWith("LC_"));

    String error = runLauncher(shell).error();

    assertTrue(error.contains("'é'"), error);
  }

  @Test
  void failedWriteAtTheStartHaltsTheController() throws Exception {
    Path members =
        Files.writeString(
            outputDirectory.resolve("members.json"),
            """
            {"controllers": [{"host": "127.0.0.1", "region": "west"}]}
            """);
    Path cluster = outputDirectory.resolve("cluster");
    assertEquals(0, runInProcess(createArguments("init " + members, cluster)).exitCode());
    Files.createDirectories(cluster.resolve("c1/data/manifest.tmp/child"));

    CommandResult result =
        runLauncher(createLauncher("controller", "--config", cluster + "/c1/config.json"));

    assertEquals(70, result.exitCode(), result.toString());
    assertTrue(result.error().contains("cannot use data directory"), result.toString());
  }

  @Test
  void controllerWithoutEpollNamesTheRemedy() throws Exception {
    Path members =
        Files.writeString(
            outputDirectory.resolve("members.json"),
            """
            {"controllers": [{"host": "127.0.0.1", "region": "west"}]}
            """);
    Path cluster = outputDirectory.resolve("cluster");
    assertEquals(0, runInProcess(createArguments("init " + members, cluster)).exitCode());
    ProcessBuilder launcher = createLauncher("controller", "--config", cluster + "/c1/config.json");
    launcher.environment().put("NETQUORUM_JAVA_OPTIONS", "-Dio.netty.transport.noNative=true");

    CommandResult result = runLauncher(launcher);

    assertEquals(1, result.exitCode());
    assertTrue(result.error().contains("-Dio.netty.native.workdir="), result.error());
  }

  @ParameterizedTest
  @ValueSource(strings = {"JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS"})
  void collectorInAJvmVariableReplacesTheDefault(String variable) throws Exception {
    ProcessBuilder launcher = createLauncher("--version");
    launcher.environment().put(variable, "-XX:+UseParallelGC -XX:+PrintCommandLineFlags");
    CommandResult result = runLauncher(launcher);
    assertEquals(0, result.exitCode(), result.toString());
    assertTrue(result.output().contains("-XX:+UseParallelGC"), result.toString());

    launcher.environment().put(variable, "\"-XX:+UseParallelGC\" -XX:+PrintCommandLineFlags");
    launcher.environment().put("NETQUORUM_JAVA_OPTIONS", "-XX:+UseG1GC");
    result = runLauncher(launcher);
    assertEquals(0, result.exitCode(), result.toString());
    assertTrue(result.output().contains("-XX:+UseG1GC"), result.toString());
  }

  @Test
  void variablesThatNameDifferentClustersAreRefused() throws Exception {
    ProcessBuilder launcher = createLauncher("release", "r");
    launcher.environment().put("NETQUORUM_DIRECTORY", plaintextDirectory.toString());
    assertEquals(0, runLauncher(launcher).exitCode());
    launcher.environment().put("NETQUORUM_URL", "http://127.0.0.1:1");

    CommandResult result = runLauncher(launcher);

    assertEquals(2, result.exitCode());
    assertTrue(
        result.error().contains("is not a controller of NETQUORUM_DIRECTORY"), result.error());
    launcher.command(createLauncher(createArguments("release r", plaintextDirectory)).command());
    assertEquals(0, runLauncher(launcher).exitCode());
  }

  @ParameterizedTest
  @ValueSource(strings = {"links --fullest 0", "get r --url ,"})
  void invalidOptionValueIsAUsageError(String line) throws Exception {
    assertEquals(2, runInProcess(createArguments(line, plaintextDirectory)).exitCode());
  }

  @Test
  void failedWriteToAFileFailsTheCommand() throws Exception {
    ProcessBuilder launcher = createLauncher(createArguments("list --json", plaintextDirectory));

    assertEquals(1, launcher.redirectOutput(Path.of("/dev/full").toFile()).start().waitFor());
  }

  @Test
  void closedPipeDoesNotFailTheCommand() throws Exception {
    Process process = createLauncher(createArguments("list", plaintextDirectory)).start();
    process.getInputStream().close();

    assertEquals(0, process.waitFor());
  }

  @ParameterizedTest
  @ValueSource(strings = {"get r", "topology"})
  void clientCacheHasTheParserAndTlsButNoServer(String line) throws Exception {
    ProcessBuilder launcher = createLauncher(createArguments(line, tlsDirectory));
    launcher.environment().put("NETQUORUM_JAVA_OPTIONS", "-Xlog:class+load:stderr");

    CommandResult result = runLauncher(launcher);

    assertEquals(0, result.exitCode());
    for (String name : List.of("picocli.CommandLine", "io.netty.handler.ssl.SslHandler")) {
      assertTrue(result.error().contains(name + " source: shared objects file"), name);
    }
    assertFalse(result.error().contains("com.linecorp.armeria.server.Server "));
  }

  private static String[] createArguments(String line, Path directory) {
    return Stream.concat(Stream.of(line.split(" ")), Stream.of("--directory=" + directory))
        .toArray(String[]::new);
  }

  private static ProcessBuilder createLauncher(String... arguments) {
    String launcher = System.getProperty("netquorum.home") + "/bin/netquorum";
    return new ProcessBuilder(Stream.concat(Stream.of(launcher), Stream.of(arguments)).toList());
  }

  private CommandResult runLauncher(ProcessBuilder launcher)
      throws IOException, InterruptedException {
    Path output = outputDirectory.resolve("stdout");
    Path error = outputDirectory.resolve("stderr");
    int exitCode =
        launcher.redirectOutput(output.toFile()).redirectError(error.toFile()).start().waitFor();
    return new CommandResult(exitCode, Files.readString(output), Files.readString(error));
  }
}
