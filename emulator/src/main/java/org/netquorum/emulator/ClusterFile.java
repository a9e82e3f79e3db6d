package org.netquorum.emulator;

import static org.netquorum.config.JsonFiles.requireField;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.netquorum.client.ClientBuilder;
import org.netquorum.client.NetquorumClient;
import org.netquorum.config.JsonFiles;

/**
 * The content of {@code cluster.json}: the addresses of the controllers and emulators of a cluster.
 * {@code local up} writes it; for a cluster on several hosts, the operator does. Relative paths are
 * relative to the directory of the file.
 *
 * @param topologyFile the network that the emulators host
 * @param wanFile the round-trip times that are added between regions, or null
 * @param authorityFile the PEM certificate of the cluster's authority, or null without TLS
 * @param tokenFile a file that contains one API token, or null without tokens
 * @param switchDirectory the switch credentials from {@code switch-certificate issue}, or null
 *     without TLS
 */
public record ClusterFile(
    List<ControllerEntry> controllers,
    List<EmulatorEntry> emulators,
    String topologyFile,
    @Nullable String wanFile,
    @Nullable String authorityFile,
    @Nullable String tokenFile,
    @Nullable String switchDirectory) {
  public static final String FILE_NAME = "cluster.json";

  /**
   * A controller process.
   *
   * @param id a name such as {@code "c7"}
   * @param openflowAddress {@code host:port}
   * @param pid 0 if {@code local} did not start the process
   */
  public record ControllerEntry(
      String id,
      String region,
      String apiUrl,
      String openflowAddress,
      long pid,
      @Nullable String dataDirectory) {
    public ControllerEntry {
      requireField("controllers[].id", id);
      requireField("region of controller " + id, region);
      requireField("api_url of controller " + id, apiUrl);
      requireField("openflow_address of controller " + id, openflowAddress);
    }

    public ControllerEntry withPid(long newPid) {
      return new ControllerEntry(id, region, apiUrl, openflowAddress, newPid, dataDirectory);
    }
  }

  /**
   * An emulator process. Emulators with the same {@code region} divide its switches evenly, in the
   * order of their entries.
   *
   * @param controlAddress {@code host:port} of the control service
   * @param region a region of the topology, or null for all switches that no other entry selects
   */
  public record EmulatorEntry(String id, String controlAddress, @Nullable String region, long pid) {
    public EmulatorEntry {
      requireField("emulators[].id", id);
      requireField("control_address of emulator " + id, controlAddress);
    }
  }

  public ClusterFile {
    requireField("controllers", controllers);
    requireField("emulators", emulators);
    requireField("topology_file", topologyFile);
    if (controllers.isEmpty()) {
      throw new IllegalArgumentException("controllers must not be empty");
    }
  }

  /** Reads {@code directory/cluster.json}, and makes its paths absolute. */
  public static ClusterFile read(Path directory) throws IOException {
    Path path = directory.resolve(FILE_NAME);
    if (!Files.isRegularFile(path)) {
      throw new IOException(path + " does not exist; \"local up\" creates it");
    }
    ClusterFile file = JsonFiles.read(path, ClusterFile.class);
    return new ClusterFile(
        file.controllers,
        file.emulators,
        directory.resolve(file.topologyFile).toAbsolutePath().toString(),
        resolvePath(directory, file.wanFile),
        resolvePath(directory, file.authorityFile),
        resolvePath(directory, file.tokenFile),
        resolvePath(directory, file.switchDirectory));
  }

  /** Replaces {@code directory/cluster.json} atomically. */
  public void write(Path directory) throws IOException {
    JsonFiles.write(this, directory.resolve(FILE_NAME));
  }

  public ClusterFile withControllers(List<ControllerEntry> newControllers) {
    return new ClusterFile(
        newControllers,
        emulators,
        topologyFile,
        wanFile,
        authorityFile,
        tokenFile,
        switchDirectory);
  }

  /** Returns the entry, or throws {@link IllegalArgumentException} for an unknown id. */
  public ControllerEntry getController(String id) {
    return controllers.stream()
        .filter(controller -> controller.id.equals(id))
        .findFirst()
        .orElseThrow(
            () -> new IllegalArgumentException("controller \"" + id + "\" is not in " + FILE_NAME));
  }

  /** Returns the builder of an API client for all controllers, with the cluster's credentials. */
  public ClientBuilder createClientBuilder() throws IOException {
    return NetquorumClient.newBuilder(
            controllers.stream().map(controller -> URI.create(controller.apiUrl())).toList())
        .setAuthorityCertificate(authorityFile == null ? null : Path.of(authorityFile))
        .setToken(tokenFile == null ? null : Files.readString(Path.of(tokenFile)).strip());
  }

  private static @Nullable String resolvePath(Path directory, @Nullable String path) {
    return path == null ? null : directory.resolve(path).toAbsolutePath().toString();
  }
}
