package org.netquorum.cli;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.AcceptDisksRequest;
import org.netquorum.api.AddControllerRequest;
import org.netquorum.api.ClusterServiceGrpc;
import org.netquorum.api.ClusterStatus;
import org.netquorum.api.ControllerStatus;
import org.netquorum.api.Done;
import org.netquorum.api.DrainRequest;
import org.netquorum.api.DrainResponse;
import org.netquorum.api.FinalizeUpgradeRequest;
import org.netquorum.api.FinalizeUpgradeResponse;
import org.netquorum.api.Reason;
import org.netquorum.api.RemoveControllerRequest;
import org.netquorum.backup.Backup;
import org.netquorum.client.NetquorumClient;
import org.netquorum.client.NetquorumException;
import org.netquorum.config.ConfigFile;
import org.netquorum.config.ControllerConfig;
import org.netquorum.config.OutputFiles;
import org.netquorum.config.RevocationFile;
import org.netquorum.init.ClusterInitializer;
import org.netquorum.model.Member;
import org.netquorum.model.VersionRange;
import picocli.CommandLine.Command;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The operator's commands that change the members of a cluster, or save its state. */
@SuppressWarnings("NullAway.Init")
final class LifecycleCommands {
  private LifecycleCommands() {}

  abstract static class Operation extends ClientCommand<Done> {
    abstract String describeResult();

    @Override
    final void printResponse(Done response, PrintWriter output) {
      output.println(Table.escapeText(describeResult()));
    }
  }

  @Command(
      name = "add-controller",
      defaultValueProvider = AddController.DefaultTimeout.class,
      description = "Makes a running controller from \"init --add\" a member.")
  static final class AddController extends Operation {
    /** Outlasts the 30 s for which the leader lets a new controller catch up. */
    static final class DefaultTimeout implements IDefaultValueProvider {
      @Override
      public @Nullable String defaultValue(ArgSpec argument) {
        return argument instanceof OptionSpec option && option.longestName().equals("--timeout")
            ? "40"
            : null;
      }
    }

    @Parameters(paramLabel = "CONFIG", description = "The new controller's config.json.")
    Path configFile;

    @Override
    Done sendRequest(NetquorumClient client) throws IOException {
      ControllerConfig config = ConfigFile.read(configFile);
      config.requireNotRevoked();
      Member member = config.getLocalMember();
      String clusterId = client.getStatus().getClusterId();
      if (!clusterId.equals(config.clusterId())) {
        throw new IllegalArgumentException(
            "%s has cluster_id %s, but the cluster has %s; create it with \"init --add\""
                .formatted(configFile, config.clusterId(), clusterId));
      }
      // A controller cannot verify a token before it is a member, but it reports a missing one.
      try (NetquorumClient added = connectWithoutToken(config.getApiUrl(member))) {
        added.getStatus();
      } catch (NetquorumException failure) {
        if (failure.getReason() != Reason.UNAUTHENTICATED) {
          throw new IOException(
              "start "
                  + Member.formatId(member.id())
                  + " before adding it: "
                  + failure.getMessage(),
              failure);
        }
      }
      AddControllerRequest request =
          AddControllerRequest.newBuilder()
              .setId(Member.formatId(member.id()))
              .setRegion(member.region())
              .setHost(member.host())
              .setPeerPort(member.peerPort())
              .setApiPort(member.apiPort())
              .setOpenflowPort(member.openflowPort())
              .build();
      return NetquorumClient.await(
              client.call(ClusterServiceGrpc.getAddControllerMethod(), request))
          .value();
    }

    @Override
    String describeResult() {
      return "The controller is a member.";
    }
  }

  @Command(
      name = "remove-controller",
      description = "Removes a controller, running or lost, from the members.")
  static final class RemoveController extends Operation {
    @Parameters(paramLabel = "ID", description = "A controller id, such as c7.")
    String id;

    @Override
    Done sendRequest(NetquorumClient client) {
      return NetquorumClient.await(
              client.call(
                  ClusterServiceGrpc.getRemoveControllerMethod(),
                  RemoveControllerRequest.newBuilder().setId(id).build()))
          .value();
    }

    @Override
    String describeResult() {
      return id
          + " is removed; stop its process. Unless it will return, run \"revoke-controller\".";
    }
  }

  @Command(
      name = "revoke-controller",
      description = "Writes the list that makes the controllers ignore a former controller's key.")
  static final class RevokeController extends Operation {
    @Parameters(
        paramLabel = "CONFIG",
        description =
            "Its config.json in the directory that init wrote, such as cluster/c7/config.json.")
    Path configFile;

    @Override
    Done sendRequest(NetquorumClient client) throws IOException {
      String id = Member.formatId(ConfigFile.read(configFile).id());
      ClusterStatus status = client.getStatus();
      if (!status.getReady()) {
        throw new NetquorumException(
            Reason.NO_QUORUM,
            status.getController() + " is not ready, so its list of members may be outdated");
      }
      if (status.getControllersList().stream().anyMatch(member -> member.getId().equals(id))) {
        throw new IllegalArgumentException(id + " is a member; run \"remove-controller\" first");
      }
      ClusterInitializer.revokeController(configFile, status.getClusterId());
      return Done.getDefaultInstance();
    }

    @Override
    String describeResult() {
      return "The controller is revoked. Copy %s to the installed hosts, beside config.json; it takes effect there within 10 s."
          .formatted(configFile.resolveSibling(RevocationFile.NAME));
    }
  }

  @Command(
      name = "accept-disks",
      description =
          "Lets a majority elect a leader after a full restart. Loses writes if one of their disks was rolled back.")
  static final class AcceptDisks extends Operation {
    @Override
    Done sendRequest(NetquorumClient client) {
      return NetquorumClient.await(
              client.call(
                  ClusterServiceGrpc.getAcceptDisksMethod(),
                  AcceptDisksRequest.getDefaultInstance()))
          .value();
    }

    @Override
    String describeResult() {
      return "The disks of the running controllers are accepted.";
    }
  }

  @Command(
      name = "finalize-upgrade",
      description =
          "Raises the cluster version once all controllers support it. Earlier releases can no longer run afterwards.")
  static final class FinalizeUpgrade extends ClientCommand<FinalizeUpgradeResponse> {
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(15);

    @Parameters(
        paramLabel = "VERSION",
        arity = "0..1",
        description = "The new cluster version. Default: the highest that any controller supports.")
    int version;

    @Override
    FinalizeUpgradeResponse sendRequest(NetquorumClient client) {
      var request = FinalizeUpgradeRequest.newBuilder().setVersion(version).build();
      return IdempotentCalls.repeatCall(
          System.nanoTime() + RETRY_TIMEOUT.toNanos(), () -> client.finalizeUpgrade(request));
    }

    @Override
    void printResponse(FinalizeUpgradeResponse response, PrintWriter output) {
      output.println("The cluster version is " + response.getClusterVersion() + ".");
    }
  }

  @Command(
      name = "drain",
      description = "Moves leadership and all switches away from a controller, until it restarts.")
  static final class Drain extends ClientCommand<DrainResponse> {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);

    @Parameters(paramLabel = "ID", description = "A controller id, such as c7.")
    String id;

    @Option(names = "--cancel", description = "Lets the controller take switches again.")
    boolean cancel;

    @Override
    DrainResponse sendRequest(NetquorumClient client) throws IOException {
      ClusterStatus status = client.getStatus();
      String url =
          status.getControllersList().stream()
              .filter(controller -> controller.getId().equals(id))
              .map(ControllerStatus::getApiUrl)
              .findFirst()
              .orElseThrow(() ->
                  new NetquorumException(
                      Reason.NOT_FOUND,
                      "id \""
                          + id
                          + "\" is not a controller that "
                          + status.getController()
                          + " knows"));
      try (NetquorumClient controller = connectController(url)) {
        return waitUntilDrained(controller);
      }
    }

    private DrainResponse waitUntilDrained(NetquorumClient controller) {
      DrainRequest request = DrainRequest.newBuilder().setCancel(cancel).build();
      DrainResponse previous = DrainResponse.getDefaultInstance();
      long deadlineNanos = System.nanoTime() + PROGRESS_TIMEOUT.toNanos();
      while (System.nanoTime() - deadlineNanos < 0) {
        DrainResponse response;
        try {
          response =
              IdempotentCalls.repeatCall(
                  deadlineNanos,
                  () ->
                      NetquorumClient.await(
                              controller.call(ClusterServiceGrpc.getDrainMethod(), request))
                          .value());
        } catch (NetquorumException failure) {
          if (previous.equals(DrainResponse.getDefaultInstance())) {
            throw failure;
          }
          throw DrainCommands.createWaitFailure(failure, "netquorum drain " + id + " --cancel");
        }
        if (cancel || response.equals(DrainResponse.getDefaultInstance())) {
          return response;
        }
        if (!response.equals(previous)) {
          PrintWriter progress = command.commandLine().getErr();
          progress
              .printf(
                  "%s owns %d switches%s%n",
                  id, response.getOwnedSwitchCount(), response.getLeader() ? " and leads" : "")
              .flush();
          deadlineNanos = System.nanoTime() + PROGRESS_TIMEOUT.toNanos();
        }
        previous = response;
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
      throw new IllegalStateException(
          "%s made no progress for 30 s; check that its switches are connected to other controllers. It stays drained until its restart or \"netquorum drain %s --cancel\""
              .formatted(id, id));
    }

    @Override
    void printResponse(DrainResponse response, PrintWriter output) {
      output.println(id + (cancel ? " takes switches again." : " is drained and can be stopped."));
    }
  }

  @Command(
      name = "backup",
      description = "Saves the inventory and the reservations; \"init --restore\" reads the file.")
  static final class SaveBackup extends Operation {
    @Parameters(
        paramLabel = "FILE",
        description = "The output file; replaced only by a complete backup.")
    Path file;

    @Override
    Done sendRequest(NetquorumClient client) throws IOException {
      OutputFiles.writePrivate(
          file,
          output -> {
            ByteString.Output export = ByteString.newOutput();
            client.exportBackup(export);
            Backup.read("the export", export.toByteString().newInput(), VersionRange.SUPPORTED);
            export.writeTo(output);
          });
      return Done.getDefaultInstance();
    }

    @Override
    String describeResult() {
      return "Saved " + file + ".";
    }
  }
}
