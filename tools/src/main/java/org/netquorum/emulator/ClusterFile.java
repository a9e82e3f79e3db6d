package org.netquorum.emulator;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code cluster.json}: the addresses of the controllers and emulators of a cluster.
 * {@code local up} writes it; for a cluster on several hosts, the operator does. Relative paths are
 * relative to the directory of the file.
 *
 * @param topologyFile the network that the emulators host
 * @param wanFile the round-trip times that are added between regions, or null
 * @param authorityFile the PEM certificate of the cluster's authority, or null without TLS
 * @param tokenFile a file that contains one API token, or null without tokens
 * @param certificateFile the PEM certificate of the emulators and their clients, or null
 * @param privateKeyFile the PEM key of {@code certificateFile}, or null
 */
public record ClusterFile(
    List<ControllerEntry> controllers,
    List<EmulatorEntry> emulators,
    String topologyFile,
    @Nullable String wanFile,
    @Nullable String authorityFile,
    @Nullable String tokenFile,
    @Nullable String certificateFile,
    @Nullable String privateKeyFile) {
  public static final String FILE_NAME = "cluster.json";

  static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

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
    ClusterFile file = readJson(path, ClusterFile.class);
    return new ClusterFile(
        file.controllers,
        file.emulators,
        directory.resolve(file.topologyFile).toAbsolutePath().toString(),
        resolvePath(directory, file.wanFile),
        resolvePath(directory, file.authorityFile),
        resolvePath(directory, file.tokenFile),
        resolvePath(directory, file.certificateFile),
        resolvePath(directory, file.privateKeyFile));
  }

  /** Replaces {@code directory/cluster.json} atomically. */
  public void write(Path directory) throws IOException {
    Path temporaryFile = directory.resolve(FILE_NAME + ".tmp");
    MAPPER.writerWithDefaultPrettyPrinter().writeValue(temporaryFile.toFile(), this);
    Files.move(temporaryFile, directory.resolve(FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
  }

  public ClusterFile withControllers(List<ControllerEntry> newControllers) {
    return new ClusterFile(
        newControllers,
        emulators,
        topologyFile,
        wanFile,
        authorityFile,
        tokenFile,
        certificateFile,
        privateKeyFile);
  }

  /** Returns the entry, or throws {@link IllegalArgumentException} for an unknown id. */
  public ControllerEntry getController(String id) {
    return controllers.stream()
        .filter(controller -> controller.id.equals(id))
        .findFirst()
        .orElseThrow(
            () -> new IllegalArgumentException("controller \"" + id + "\" is not in " + FILE_NAME));
  }

  /** Reads a JSON file; the message of a failure names the file, the position and the cause. */
  static <T> T readJson(Path path, Class<T> type) throws IOException {
    try {
      T value = MAPPER.readValue(path.toFile(), type);
      if (value == null) {
        throw new IOException(path + ": expected a JSON object, found null");
      }
      return value;
    } catch (JsonProcessingException exception) {
      String position =
          exception.getLocation() == null ? "" : ":" + exception.getLocation().getLineNr();
      String cause =
          exception.getCause() instanceof IllegalArgumentException invalid
              ? invalid.getMessage()
              : exception.getOriginalMessage();
      throw new IOException(path + position + ": " + cause, exception);
    }
  }

  static void requireField(String name, @Nullable Object value) {
    if (value == null) {
      throw new IllegalArgumentException(name + " is missing");
    }
  }

  private static @Nullable String resolvePath(Path directory, @Nullable String path) {
    return path == null ? null : directory.resolve(path).toAbsolutePath().toString();
  }
}
