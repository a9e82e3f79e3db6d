package org.netquorum.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.netquorum.backup.Backup;
import org.netquorum.backup.InitialState;
import org.netquorum.config.ConfigFile;
import org.netquorum.config.JsonFiles;
import org.netquorum.config.SharedSettings;
import org.netquorum.init.ClusterDescription;
import org.netquorum.init.ClusterInitializer;
import org.netquorum.model.Member;
import org.netquorum.model.MeterIds;
import org.netquorum.model.VersionRange;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code init} command. */
@Command(
    name = "init",
    description = "Creates the configuration, credentials and data directories of a cluster.")
@SuppressWarnings("NullAway.Init")
final class InitCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Parameters(
      paramLabel = "DESCRIPTION",
      description = {
        "JSON file: {\"controllers\": [{\"host\": \"10.0.0.1\", \"region\": \"denver\"}, ...]}.",
        "Each controller may also set peer_port, api_port and openflow_port."
      })
  Path descriptionFile;

  @Option(names = "--directory", required = true, description = "The output directory.")
  Path directory;

  @Option(
      names = "--insecure",
      description = "Uses no TLS and no tokens: anyone who reaches a port controls the network.")
  boolean insecure;

  @Option(
      names = "--add",
      description = "Writes controllers that will join the cluster already in the directory.")
  boolean add;

  @Option(
      names = "--restore",
      paramLabel = "BACKUP",
      description = "Starts the new cluster with the inventory and reservations of a backup file.")
  @Nullable Path backupFile;

  @Option(
      names = "--first-meter-id",
      paramLabel = "ID",
      description =
          "Leaves lower meter ids to other writers, for the life of the cluster. Default: that of the backup, or "
              + MeterIds.DEFAULT_FIRST_ID
              + ".")
  @Nullable Integer firstMeterId;

  @Override
  public Integer call() throws IOException {
    if (add && (insecure || backupFile != null || firstMeterId != null)) {
      throw new IllegalArgumentException(
          "--insecure, --restore and --first-meter-id do not apply to --add, which joins an existing cluster");
    }
    if (firstMeterId != null) {
      MeterIds.validateFirstId("--first-meter-id", firstMeterId);
    }
    ClusterDescription description = JsonFiles.read(descriptionFile, ClusterDescription.class);
    List<Path> configFiles =
        add
            ? ClusterInitializer.addControllers(directory, description)
            : ClusterInitializer.initialize(
                directory, description.appendMembers(List.of()), !insecure, createInitialState());
    PrintWriter output = spec.commandLine().getOut();
    for (Path file : configFiles) {
      Member member = ConfigFile.read(file).getLocalMember();
      output.printf("Copy %s to %s (%s).%n", file.getParent(), member.host(), member.region());
    }
    if (!add && !insecure) {
      output.printf(
          "Switch credentials: run \"netquorum switch-certificate issue\" for each switch; none are written yet%n");
      output.printf("Client tokens: %s%n", directory.resolve("client"));
      output.printf("Signing keys, to keep offline: %s%n", directory.resolve("authority"));
    }
    return 0;
  }

  private InitialState createInitialState() throws IOException {
    if (backupFile == null) {
      return InitialState.createEmpty(
          Objects.requireNonNullElse(firstMeterId, MeterIds.DEFAULT_FIRST_ID));
    }
    Backup backup = Backup.read(backupFile);
    InitialState state =
        InitialState.restoreBackup(
            backup, Objects.requireNonNullElse(firstMeterId, backup.firstMeterId()));
    if (backup.clusterVersion() < VersionRange.SECOND_VERSION
        && state.getSettings().equals(SharedSettings.DEFAULT)) {
      spec.commandLine()
          .getOut()
          .println(
              "The backup has no settings. If the old config.json changed handoff_table, flow_cache_lag_ms or the meter bursts, copy those values into each new one.");
    }
    return state;
  }
}
