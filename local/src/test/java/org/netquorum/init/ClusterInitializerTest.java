package org.netquorum.init;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.backup.Backup;
import org.netquorum.backup.BackupSettings;
import org.netquorum.backup.InitialState;
import org.netquorum.config.ConfigFile;
import org.netquorum.config.ControllerConfig;
import org.netquorum.config.ControllerConfig.Credentials;
import org.netquorum.config.InvalidFileException;
import org.netquorum.config.SharedSettings;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.model.HandoffTable;
import org.netquorum.model.Member;
import org.netquorum.model.MeterBurst;
import org.netquorum.model.VersionRange;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.state.RestoredSnapshots;
import org.netquorum.security.Role;
import org.netquorum.security.TlsContexts;
import org.netquorum.security.TokenFile;
import org.netquorum.token.TokenTable;

class ClusterInitializerTest {
  private static final ClusterDescription ONE_HOST =
      new ClusterDescription(
          List.of(new ClusterDescription.Host("127.0.0.1", "denver", null, null, null)));
  private static final List<Member> MEMBERS =
      ONE_HOST.appendMembers(ONE_HOST.appendMembers(List.of()));

  @TempDir Path directory;

  private List<Credentials> createCluster(String name) throws IOException {
    List<Credentials> credentials = new ArrayList<>();
    for (Path file : ClusterInitializer.initialize(directory.resolve(name), MEMBERS, true)) {
      credentials.add(ConfigFile.read(file).credentials());
    }
    return credentials;
  }

  /** Runs a handshake in memory, and returns true if both ends accept it. */
  private static boolean runHandshake(SslContext clientContext, SslContext serverContext) {
    SslHandler clientHandler = clientContext.newHandler(ByteBufAllocator.DEFAULT);
    SslHandler serverHandler = serverContext.newHandler(ByteBufAllocator.DEFAULT);
    EmbeddedChannel client = new EmbeddedChannel(clientHandler);
    EmbeddedChannel server = new EmbeddedChannel(serverHandler);
    try {
      while (!client.outboundMessages().isEmpty() || !server.outboundMessages().isEmpty()) {
        boolean fromClient = !client.outboundMessages().isEmpty();
        Object message = (fromClient ? client : server).readOutbound();
        (fromClient ? server : client).writeInbound(message);
      }
    } catch (DecoderException e) {
      return false;
    }
    return clientHandler.handshakeFuture().isSuccess()
        && serverHandler.handshakeFuture().isSuccess();
  }

  @Test
  void secondSpellingOfARegionIsRefused() throws IOException {
    ClusterDescription added =
        new ClusterDescription(
            List.of(new ClusterDescription.Host("127.0.0.1", "Denver", null, null, null)));
    String expected =
        "region \"Denver\" of c3 is another spelling of the region \"denver\"; use one";

    assertThrows(
        IllegalArgumentException.class,
        () -> ClusterInitializer.initialize(directory, added.appendMembers(MEMBERS), false));
    ClusterInitializer.initialize(directory, MEMBERS, false);
    assertEquals(
        expected,
        assertThrows(
                IllegalArgumentException.class,
                () -> ClusterInitializer.addControllers(directory, added))
            .getMessage());
  }

  @Test
  void revocationsAccumulateInEveryDirectoryAndInThoseAddedLater() throws IOException {
    List<Path> files = new ArrayList<>(ClusterInitializer.initialize(directory, MEMBERS, false));
    String clusterId = ConfigFile.read(files.getFirst()).clusterId();
    ClusterInitializer.revokeController(files.get(1), clusterId);
    files.addAll(ClusterInitializer.addControllers(directory, ONE_HOST));
    assertEquals(Set.of(2), ConfigFile.read(files.getLast()).revokedIds());

    Files.delete(files.getFirst().resolveSibling("revoked.json"));
    ClusterInitializer.revokeController(files.getFirst(), clusterId);
    for (Path file : files) {
      assertEquals(Set.of(1, 2), ConfigFile.read(file).revokedIds());
    }
  }

  @Test
  void revocationOfAnotherClusterOrOutsideItsDirectoryWritesNothing() throws IOException {
    Path file = ClusterInitializer.initialize(directory, MEMBERS, false).getLast();
    String clusterId = ConfigFile.read(file).clusterId();
    Path copy =
        Files.copy(file, Files.createDirectory(directory.resolve("copy")).resolve("config.json"));

    assertThrows(
        InvalidFileException.class, () -> ClusterInitializer.revokeController(file, "other"));
    assertThrows(
        InvalidFileException.class, () -> ClusterInitializer.revokeController(copy, clusterId));
    assertFalse(Files.exists(copy.resolveSibling("revoked.json")));
    for (Path configFile : ClusterInitializer.listConfigFiles(directory)) {
      assertEquals(Set.of(), ConfigFile.read(configFile).revokedIds());
    }
  }

  @Test
  void newDirectoryReplacesTheRevocationsOfTheHostsEarlierCluster() throws IOException {
    List<Path> installed = ClusterInitializer.initialize(directory.resolve("old"), MEMBERS, false);
    ClusterInitializer.revokeController(
        installed.getLast(), ConfigFile.read(installed.getLast()).clusterId());
    Path restored =
        ClusterInitializer.initialize(directory.resolve("new"), MEMBERS, false).getFirst();
    try (Stream<Path> paths = Files.list(restored.getParent())) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        Files.copy(
            file,
            installed.getFirst().resolveSibling(file.getFileName()),
            StandardCopyOption.REPLACE_EXISTING);
      }
    }

    assertEquals(Set.of(), ConfigFile.read(installed.getFirst()).revokedIds());
  }

  @Test
  void certificateOfAControllerIsNotRevokedAsASwitch() throws IOException {
    Path certificateFile =
        ClusterInitializer.initialize(directory, MEMBERS, true)
            .getFirst()
            .resolveSibling("certificate.pem");
    String message =
        assertThrows(
                IOException.class,
                () -> SwitchCredentials.revokeCertificate(directory, certificateFile))
            .getMessage();
    assertTrue(message.contains("revoke-controller"), message);
  }

  @Test
  void concurrentRevocationsAndAdditionsAreAllKept() throws Exception {
    int count = 8;
    List<Member> members = MEMBERS;
    while (members.size() < count) {
      members = ONE_HOST.appendMembers(members);
    }
    List<Path> files = ClusterInitializer.initialize(directory, members, true);
    String clusterId = ConfigFile.read(files.getFirst()).clusterId();
    List<Callable<Object>> commands = new ArrayList<>();
    for (Path file : files) {
      Path output = directory.resolve("switch" + commands.size());
      SwitchCredentials.issueCertificate(directory, List.of(1L), output);
      commands.add(
          () -> SwitchCredentials.revokeCertificate(directory, output.resolve("certificate.pem")));
      commands.add(() -> ClusterInitializer.addControllers(directory, ONE_HOST));
      commands.add(() -> {
        ClusterInitializer.revokeController(file, clusterId);
        return file;
      });
    }
    try (var executor = Executors.newThreadPerTaskExecutor(Thread.ofPlatform().factory())) {
      for (Future<Object> result : executor.invokeAll(commands)) {
        result.get();
      }
    }

    assertEquals(2 * count, ClusterInitializer.listConfigFiles(directory).size());
    for (Path file : ClusterInitializer.listConfigFiles(directory)) {
      assertEquals(count, ConfigFile.read(file).revokedIds().size());
      assertEquals(count, Files.readAllLines(file.resolveSibling("revoked-switches.txt")).size());
    }
  }

  @Test
  void restoredControllersHaveTheSettingsOfTheBackup() throws IOException {
    var settings =
        new SharedSettings(250, new MeterBurst(20, 900), FlowCacheLag.NONE, new HandoffTable(200));
    Path file = directory.resolve("backup");
    new Backup(
            VersionRange.FIRST_VERSION,
            1,
            0,
            101,
            101,
            RestoredSnapshots.captureBackup(
                new ReservationStateMachine(1).getState(), BackupSettings.encodeSettings(settings)))
        .writeTo(Files.newOutputStream(file));

    InitialState state = InitialState.restoreBackup(Backup.read(file), 101);
    for (Path configFile : ClusterInitializer.initialize(directory, MEMBERS, false, state)) {
      assertEquals(settings, SharedSettings.from(ConfigFile.read(configFile)));
    }
  }

  @Test
  void addedControllerInheritsTheSettingsOfTheNewestOne() throws IOException {
    Path file = ClusterInitializer.initialize(directory, MEMBERS, false).getLast();
    ControllerConfig initial = ConfigFile.read(file);
    ControllerConfig edited =
        new ControllerConfig(
            initial.clusterId(),
            initial.id(),
            initial.dataDirectory(),
            initial.membershipFile(),
            MEMBERS,
            initial.bindAddress(),
            null,
            0,
            250,
            new MeterBurst(20, 900),
            new FlowCacheLag(2000),
            new HandoffTable(20),
            Set.of());
    Files.delete(file);
    ConfigFile.write(edited, file);

    ControllerConfig added =
        ConfigFile.read(ClusterInitializer.addControllers(directory, ONE_HOST).getFirst());
    assertEquals(edited.flowCacheLag(), added.flowCacheLag());
    assertEquals(edited.handoffTable(), added.handoffTable());
    assertEquals(edited.meterBurst(), added.meterBurst());
    assertEquals(edited.writeBudgetMillis(), added.writeBudgetMillis());
    assertNull(added.toleratedRollbacks());
  }

  @Test
  void hostThatAUrlOrCertificateCannotNameIsRefused() {
    for (String host : List.of("ctl_2.test", "ctl2.test.", "[2001:db8::1]")) {
      assertThrows(
          IllegalArgumentException.class,
          () -> new ClusterDescription.Host(host, "denver", null, null, null));
    }
  }

  @Test
  void privateKeyMayHaveTextAroundItsPemBlock() throws IOException {
    List<Credentials> cluster = createCluster("a");
    Path keyFile = cluster.get(0).privateKey();
    Files.writeString(
        keyFile, "Bag Attributes\n  localKeyID: 01\n" + Files.readString(keyFile) + "end");

    assertTrue(
        runHandshake(
            TlsContexts.createPeerClient(cluster.get(1)),
            TlsContexts.createPeerServer(cluster.get(0))));
  }

  @Test
  void peersAndSwitchesAreAcceptedOnlyInTheirOwnRole() throws IOException {
    List<Credentials> cluster = createCluster("a");
    SslContext peerServer = TlsContexts.createPeerServer(cluster.get(0));
    SslContext openflowServer = TlsContexts.createOpenflowServer(cluster.get(0));
    SslContext peer = TlsContexts.createPeerClient(cluster.get(1));
    SwitchCredentials.issueCertificate(
        directory.resolve("a"), List.of(1L), directory.resolve("a/switch"));
    SslContext switchClient = TlsContexts.createSwitchClient(directory.resolve("a/switch"));

    assertTrue(runHandshake(peer, peerServer));
    assertTrue(runHandshake(switchClient, openflowServer));
    assertFalse(runHandshake(switchClient, peerServer));
    assertFalse(runHandshake(peer, openflowServer));
  }

  @Test
  void peerOfAnotherClusterIsRefusedEvenIfItTrustsThisOne() throws IOException {
    Credentials local = createCluster("a").getFirst();
    Credentials other = createCluster("b").getFirst();
    Credentials mixed =
        new Credentials(
            local.authorityCertificate(),
            other.certificate(),
            other.privateKey(),
            other.tokens(),
            other.switchAuthorityCertificate());

    assertFalse(
        runHandshake(TlsContexts.createPeerClient(mixed), TlsContexts.createPeerServer(local)));
    assertFalse(
        runHandshake(TlsContexts.createPeerClient(local), TlsContexts.createPeerServer(mixed)));
  }

  @Test
  void controllersRecognizeEachTokenWithoutStoringIt() throws IOException {
    Path tokenFile = createCluster("a").getFirst().tokens();
    TokenTable tokens = TokenTable.readFile(tokenFile);

    for (Role role : Role.values()) {
      String token =
          Files.readString(directory.resolve("a/client/" + role.getName() + ".token")).strip();
      assertEquals(role, TokenTable.getRole(tokens.findToken(TokenFile.computeHash(token))));
      assertFalse(Files.readString(tokenFile).contains(token));
    }
    assertNull(tokens.findToken(TokenFile.computeHash(TokenFile.generateToken())));
  }

  @Test
  void keysAndTokensAreReadableOnlyByTheirOwner() throws IOException {
    createCluster("a");
    assertFalse(Files.exists(directory.resolve("a/switch")), "init wrote a shared switch key");
    SwitchCredentials.issueSharedCertificate(directory.resolve("a"), directory.resolve("a/switch"));
    try (Stream<Path> files = Files.walk(directory)) {
      List<Path> secrets =
          files.filter(file -> file.toString().matches(".*(private-key\\.pem|\\.token)")).toList();
      assertEquals(8, secrets.size());
      for (Path secret : secrets) {
        assertEquals(
            "rw-------", PosixFilePermissions.toString(Files.getPosixFilePermissions(secret)));
      }
    }
  }

  @Test
  void existingControllerDirectoryStopsInitBeforeAnyWrite() throws IOException {
    Path existing = Files.createDirectory(directory.resolve("c2"));

    assertThrows(
        InvalidFileException.class, () -> ClusterInitializer.initialize(directory, MEMBERS, true));

    try (Stream<Path> files = Files.list(directory)) {
      assertEquals(List.of(existing), files.toList());
    }
  }

  @Test
  void controllerDirectoryWorksAfterItIsMoved() throws IOException {
    createCluster("a");
    Path moved = Files.move(directory.resolve("a/c1"), directory.resolve("moved"));

    ControllerConfig config = ConfigFile.read(moved.resolve("config.json"));

    assertTrue(Files.isDirectory(config.dataDirectory()));
    assertTrue(Files.isRegularFile(config.credentials().privateKey()));
  }

  @Test
  void failedAdditionCanBeRepeated() throws IOException {
    createCluster("a");
    Path cluster = directory.resolve("a");
    Files.move(cluster.resolve("authority"), directory.resolve("offline"));
    assertThrows(IOException.class, () -> ClusterInitializer.addControllers(cluster, ONE_HOST));
    Files.move(directory.resolve("offline"), cluster.resolve("authority"));
    assertEquals(
        List.of(cluster.resolve("c3/config.json")),
        ClusterInitializer.addControllers(cluster, ONE_HOST));
  }

  @Test
  void addedControllerCanTakeTheAddressOfAnEarlierOne() throws IOException {
    ClusterInitializer.initialize(directory, MEMBERS, false);
    var host = new ClusterDescription.Host("127.0.0.1", "denver", 7401, 7501, 6654);
    Path file =
        ClusterInitializer.addControllers(directory, new ClusterDescription(List.of(host)))
            .getFirst();
    assertEquals(
        List.of(MEMBERS.getFirst(), new Member(3, "denver", "127.0.0.1", 7401, 7501, 6654)),
        ConfigFile.read(file).members());
  }

  @Test
  void addedControllerHasANewIdTrustedCredentialsAndNoState() throws IOException {
    Credentials founder = createCluster("a").getFirst();

    ControllerConfig added =
        ConfigFile.read(
            ClusterInitializer.addControllers(directory.resolve("a"), ONE_HOST).getFirst());

    assertEquals(new Member(3, "denver", "127.0.0.1", 7402, 7502, 6655), added.getLocalMember());
    assertEquals(
        ConfigFile.read(directory.resolve("a/c1/config.json")).clusterId(), added.clusterId());
    assertEquals(0, added.dataDirectory().toFile().list().length);
    assertTrue(
        runHandshake(
            TlsContexts.createPeerClient(added.credentials()),
            TlsContexts.createPeerServer(founder)));
  }
}
