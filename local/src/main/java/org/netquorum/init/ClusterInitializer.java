package org.netquorum.init;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.netquorum.backup.InitialState;
import org.netquorum.config.Addresses;
import org.netquorum.config.ConfigFile;
import org.netquorum.config.ControllerConfig;
import org.netquorum.config.InvalidFileException;
import org.netquorum.config.RevocationFile;
import org.netquorum.config.SharedSettings;
import org.netquorum.inventory.RegionNames;
import org.netquorum.model.Member;
import org.netquorum.model.MeterIds;
import org.netquorum.security.PrivateFiles;
import org.netquorum.token.FileTokenStore;

/** Writes one self-contained directory per controller, and never replaces an existing one. */
public final class ClusterInitializer {
  private static final String CONFIG_FILE = "config.json";

  private ClusterInitializer() {}

  /** Creates a cluster with an empty state, and returns the config files in member order. */
  public static List<Path> initialize(Path directory, List<Member> members, boolean secure)
      throws IOException {
    return initialize(
        directory, members, secure, InitialState.createEmpty(MeterIds.DEFAULT_FIRST_ID));
  }

  /** Creates a cluster whose members start with {@code state}. */
  public static List<Path> initialize(
      Path directory, List<Member> members, boolean secure, InitialState state) throws IOException {
    validateMembers(members);
    checkRegionSpellings(members, members);
    requireAbsent(directory, ClusterCredentials.AUTHORITY_DIRECTORY);
    requireAbsent(directory, ClusterCredentials.CLIENT_DIRECTORY);
    for (Member member : members) {
      requireAbsent(directory, Member.formatId(member.id()));
    }
    Files.createDirectories(directory);
    String clusterId = UUID.randomUUID().toString();
    try {
      if (secure) {
        ClusterCredentials.createShared(directory, clusterId);
      }
      List<Path> configFiles = new ArrayList<>();
      for (Member member : members) {
        configFiles.add(
            createController(
                directory,
                clusterId,
                members,
                member,
                secure,
                state,
                state.getSettings(),
                Set.of()));
      }
      return configFiles;
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot create credentials in " + directory + ": " + e.getMessage(), e);
    }
  }

  /**
   * Writes the directories of controllers that will join the cluster initialized in {@code
   * directory}. They get unused ids and no state, so they cannot form a cluster of their own. One
   * with the peer address of an earlier controller replaces it, as add-controller verifies.
   */
  public static List<Path> addControllers(Path directory, ClusterDescription description)
      throws IOException {
    return DirectoryLock.runLocked(directory, () -> createAddedControllers(directory, description));
  }

  private static List<Path> createAddedControllers(Path directory, ClusterDescription description)
      throws IOException {
    ControllerConfig newest = ConfigFile.read(listConfigFiles(directory).getLast());
    List<Member> members = new ArrayList<>(description.appendMembers(newest.members()));
    List<Member> added = List.copyOf(members.subList(newest.members().size(), members.size()));
    members
        .subList(0, newest.members().size())
        .removeIf(earlier ->
            added.stream()
                .anyMatch(member ->
                    member.host().equals(earlier.host())
                        && member.peerPort() == earlier.peerPort()));
    validateMembers(members);
    checkRegionSpellings(members, added);
    for (Member member : added) {
      requireAbsent(directory, Member.formatId(member.id()));
    }
    List<Path> configFiles = new ArrayList<>();
    try {
      for (Member member : added) {
        configFiles.add(
            createController(
                directory,
                newest.clusterId(),
                members,
                member,
                newest.credentials() != null,
                null,
                SharedSettings.from(newest),
                newest.revokedIds()));
      }
    } catch (IOException | GeneralSecurityException e) {
      // The directories did not exist before, and would block a retry.
      for (Member member : added) {
        Path output = directory.resolve(Member.formatId(member.id()));
        if (Files.exists(output)) {
          MoreFiles.deleteRecursively(output, RecursiveDeleteOption.ALLOW_INSECURE);
        }
      }
      throw e instanceof IOException failure
          ? failure
          : new IOException("cannot create credentials in " + directory + ": " + e.getMessage(), e);
    }
    return configFiles;
  }

  /**
   * Revokes the controller of {@code configFile} in its directory and in all beside it. Those that
   * {@link #addControllers} writes later inherit the list. Nothing is written if a configuration is
   * invalid or lacks {@code clusterId}.
   */
  public static void revokeController(Path configFile, String clusterId) throws IOException {
    int id = ConfigFile.read(configFile).id();
    Path absoluteFile = configFile.toAbsolutePath().normalize();
    Path directory = absoluteFile.resolveSibling("..").normalize();
    if (!absoluteFile.equals(getConfigFile(directory, id))) {
      throw new InvalidFileException(
          configFile,
          "must be %s/%s in the directory that init wrote"
              .formatted(Member.formatId(id), CONFIG_FILE));
    }
    DirectoryLock.runLocked(directory, () -> addRevocation(directory, clusterId, id));
  }

  /** Returns all revoked ids. */
  private static Set<Integer> addRevocation(Path directory, String clusterId, int id)
      throws IOException {
    List<Path> configFiles = listConfigFiles(directory);
    Set<Integer> revokedIds = new HashSet<>(Set.of(id));
    for (Path file : configFiles) {
      ControllerConfig config = ConfigFile.read(file);
      if (!config.clusterId().equals(clusterId)) {
        throw new InvalidFileException(
            file,
            "has cluster_id %s, but the cluster has %s".formatted(config.clusterId(), clusterId));
      }
      revokedIds.addAll(config.revokedIds());
    }
    for (Path file : configFiles.reversed()) {
      RevocationFile.writeIds(file, clusterId, revokedIds);
    }
    return revokedIds;
  }

  /** Returns at least one file, in the order of the ids. */
  static List<Path> listConfigFiles(Path directory) throws InvalidFileException {
    List<Path> files =
        IntStream.rangeClosed(1, Member.MAX_ID)
            .mapToObj(id -> getConfigFile(directory, id))
            .filter(Files::exists)
            .toList();
    if (files.isEmpty()) {
      throw new InvalidFileException(directory, "contains no controller directory written by init");
    }
    return files;
  }

  private static Path getConfigFile(Path directory, int id) {
    return directory.resolve(Member.formatId(id)).resolve(CONFIG_FILE);
  }

  /** A controller that joins later has no {@code state}. */
  private static Path createController(
      Path directory,
      String clusterId,
      List<Member> members,
      Member member,
      boolean secure,
      @Nullable InitialState state,
      SharedSettings settings,
      Set<Integer> revokedIds)
      throws IOException, GeneralSecurityException {
    Path output = PrivateFiles.createDirectory(directory.resolve(Member.formatId(member.id())));
    ControllerConfig config =
        new ControllerConfig(
            clusterId,
            member.id(),
            output.resolve("data"),
            output.resolve(ConfigFile.DEFAULT_MEMBERSHIP_FILE),
            members,
            selectBindAddress(member.host()),
            secure ? ClusterCredentials.createForController(directory, member, output) : null,
            null,
            settings.writeBudgetMillis(),
            settings.meterBurst(),
            settings.flowCacheLag(),
            settings.handoffTable(),
            revokedIds);
    if (state == null) {
      PrivateFiles.createDirectory(config.dataDirectory());
    } else {
      state.writeDataDirectory(config);
      if (secure) {
        FileTokenStore.writePlaceholder(config.dataDirectory());
      }
    }
    ConfigFile.write(config, output.resolve(CONFIG_FILE));
    return output.resolve(CONFIG_FILE);
  }

  /** A host name may resolve to a loopback address on the host itself, so it is not bound. */
  private static String selectBindAddress(String host) {
    return Addresses.isLoopback(host) || Addresses.parseLiteral(host) != null ? host : "0.0.0.0";
  }

  private static void validateMembers(List<Member> members) {
    if (members.isEmpty() || members.stream().anyMatch(member -> member.id() > Member.MAX_ID)) {
      throw new IllegalArgumentException(
          "controller count " + members.size() + " must be in the range 1 to " + Member.MAX_ID);
    }
    Addresses.validateDistinct(members);
  }

  private static void checkRegionSpellings(List<Member> members, List<Member> added) {
    RegionNames regions = new RegionNames(members.stream().map(Member::region));
    for (Member member : added) {
      String conflict = regions.describeConflict(member.region());
      if (conflict != null) {
        throw new IllegalArgumentException(
            "region \"%s\" of %s %s"
                .formatted(member.region(), Member.formatId(member.id()), conflict));
      }
    }
  }

  private static void requireAbsent(Path directory, String name) throws InvalidFileException {
    if (Files.exists(directory.resolve(name), LinkOption.NOFOLLOW_LINKS)) {
      throw new InvalidFileException(
          directory.resolve(name),
          "already exists, and init never overwrites; use a new directory");
    }
  }
}
