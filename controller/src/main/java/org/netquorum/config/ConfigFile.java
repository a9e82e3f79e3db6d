package org.netquorum.config;

import static org.netquorum.config.JsonFiles.requireField;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.netquorum.config.ControllerConfig.Credentials;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.model.HandoffTable;
import org.netquorum.model.Member;
import org.netquorum.model.MeterBurst;

/** Reads and writes a controller's JSON configuration. Paths are relative to the file. */
public final class ConfigFile {
  public static final String DEFAULT_BIND_ADDRESS = "127.0.0.1";
  public static final int DEFAULT_WRITE_BUDGET_MILLIS = 100;
  public static final String DEFAULT_MEMBERSHIP_FILE = "membership.json";

  private record MemberJson(
      String id,
      String region,
      String host,
      Integer peerPort,
      Integer apiPort,
      Integer openflowPort) {
    MemberJson {
      Member.parseId(requireField("id", id));
      requireField("region", region);
      Addresses.validateHost("host", host);
      Addresses.validatePort("peer_port", requireField("peer_port", peerPort));
      Addresses.validatePort("api_port", requireField("api_port", apiPort));
      Addresses.validatePort("openflow_port", requireField("openflow_port", openflowPort));
    }

    static MemberJson from(Member member) {
      return new MemberJson(
          Member.formatId(member.id()),
          member.region(),
          member.host(),
          member.peerPort(),
          member.apiPort(),
          member.openflowPort());
    }

    Member toMember() {
      return new Member(Member.parseId(id), region, host, peerPort, apiPort, openflowPort);
    }
  }

  private record CredentialsJson(
      String authorityCertificate,
      String certificate,
      String privateKey,
      String tokens,
      String switchAuthorityCertificate) {
    CredentialsJson {
      requireField("authority_certificate", authorityCertificate);
      requireField("certificate", certificate);
      requireField("private_key", privateKey);
      requireField("tokens", tokens);
      requireField("switch_authority_certificate", switchAuthorityCertificate);
    }

    static CredentialsJson from(Credentials credentials, Path directory) {
      return new CredentialsJson(
          formatPath(directory, credentials.authorityCertificate()),
          formatPath(directory, credentials.certificate()),
          formatPath(directory, credentials.privateKey()),
          formatPath(directory, credentials.tokens()),
          formatPath(directory, credentials.switchAuthorityCertificate()));
    }

    Credentials toCredentials(Path directory) {
      return new Credentials(
          directory.resolve(authorityCertificate),
          directory.resolve(certificate),
          directory.resolve(privateKey),
          directory.resolve(tokens),
          directory.resolve(switchAuthorityCertificate));
    }
  }

  private record ConfigJson(
      String clusterId,
      String id,
      String dataDirectory,
      @Nullable String membershipFile,
      @Nullable String bindAddress,
      @Nullable CredentialsJson credentials,
      @Nullable Boolean insecure,
      @Nullable Integer toleratedRollbacks,
      @Nullable Integer writeBudgetMs,
      @Nullable Integer meterBurstMs,
      @Nullable Integer meterMinBurstKbit,
      @Nullable Integer flowCacheLagMs,
      @Nullable Integer handoffTable,
      List<MemberJson> members) {
    ConfigJson {
      requireField("cluster_id", clusterId);
      int localId = Member.parseId(requireField("id", id));
      requireField("data_directory", dataDirectory);
      if (membershipFile != null) {
        requireField("membership_file", membershipFile);
      }
      List<Member> parsedMembers =
          requireField("members", members).stream()
              .map(member -> requireField("each element of members", member).toMember())
              .toList();
      Addresses.validateDistinct(parsedMembers);
      if (parsedMembers.stream().noneMatch(member -> member.id() == localId)) {
        throw new IllegalArgumentException("id " + id + " is not listed in members");
      }
      if (bindAddress != null) {
        Addresses.validateHost("bind_address", bindAddress);
        if (credentials == null
            && !Addresses.isLoopback(bindAddress)
            && !Objects.equals(insecure, true)) {
          throw new IllegalArgumentException(
              "bind_address \""
                  + bindAddress
                  + "\" is not loopback, so credentials is required;"
                  + " set \"insecure\": true to run without TLS and tokens");
        }
      }
      if (credentials != null && Objects.equals(insecure, true)) {
        throw new IllegalArgumentException("insecure is true and credentials is set; remove one");
      }
      if (toleratedRollbacks != null && toleratedRollbacks < 0) {
        throw new IllegalArgumentException(
            "tolerated_rollbacks " + toleratedRollbacks + " must not be negative");
      }
      createMeterBurst(meterBurstMs, meterMinBurstKbit); // Validates both values.
      createFlowCacheLag(flowCacheLagMs); // Validates the value.
      createHandoffTable(handoffTable); // Validates the value.
      if (writeBudgetMs != null && writeBudgetMs < 1) {
        throw new IllegalArgumentException(
            "write_budget_ms " + writeBudgetMs + " must be positive");
      }
    }
  }

  private ConfigFile() {}

  public static ControllerConfig read(Path file) throws IOException {
    ConfigJson json = JsonFiles.read(file, ConfigJson.class);
    Path directory = getDirectory(file);
    Path dataDirectory = directory.resolve(json.dataDirectory());
    Path membershipFile =
        directory.resolve(
            Objects.requireNonNullElse(json.membershipFile(), DEFAULT_MEMBERSHIP_FILE));
    if (membershipFile.normalize().startsWith(dataDirectory.normalize())) {
      throw new InvalidFileException(
          file,
          "membership_file %s must be outside data_directory %s"
              .formatted(membershipFile, dataDirectory));
    }
    return new ControllerConfig(
        json.clusterId(),
        Member.parseId(json.id()),
        dataDirectory,
        membershipFile,
        json.members().stream().map(MemberJson::toMember).toList(),
        Objects.requireNonNullElse(json.bindAddress(), DEFAULT_BIND_ADDRESS),
        json.credentials() == null ? null : json.credentials().toCredentials(directory),
        json.toleratedRollbacks(),
        Objects.requireNonNullElse(json.writeBudgetMs(), DEFAULT_WRITE_BUDGET_MILLIS),
        createMeterBurst(json.meterBurstMs(), json.meterMinBurstKbit()),
        createFlowCacheLag(json.flowCacheLagMs()),
        createHandoffTable(json.handoffTable()),
        RevocationFile.readIds(file, json.clusterId()));
  }

  /** Writes {@code config}; without credentials and beyond loopback, it is marked insecure. */
  public static void write(ControllerConfig config, Path file) throws IOException {
    Path directory = getDirectory(file);
    // Even an empty list is written, since it must replace that of a host's earlier cluster.
    RevocationFile.writeIds(file, config.clusterId(), config.revokedIds());
    Credentials credentials = config.credentials();
    JsonFiles.write(
        new ConfigJson(
            config.clusterId(),
            Member.formatId(config.id()),
            formatPath(directory, config.dataDirectory()),
            formatPath(directory, config.membershipFile()),
            config.bindAddress(),
            credentials == null ? null : CredentialsJson.from(credentials, directory),
            (credentials == null && !Addresses.isLoopback(config.bindAddress())) ? true : null,
            config.toleratedRollbacks(),
            config.writeBudgetMillis(),
            config.meterBurst().millis(),
            config.meterBurst().minKilobits(),
            config.flowCacheLag().millis(),
            config.handoffTable().number(),
            config.members().stream().map(MemberJson::from).toList()),
        file);
  }

  private static MeterBurst createMeterBurst(
      @Nullable Integer millis, @Nullable Integer minKilobits) {
    return new MeterBurst(
        Objects.requireNonNullElse(millis, MeterBurst.DEFAULT.millis()),
        Objects.requireNonNullElse(minKilobits, MeterBurst.DEFAULT.minKilobits()));
  }

  private static FlowCacheLag createFlowCacheLag(@Nullable Integer millis) {
    return millis == null ? FlowCacheLag.DEFAULT : new FlowCacheLag(millis);
  }

  private static HandoffTable createHandoffTable(@Nullable Integer number) {
    return number == null ? HandoffTable.DEFAULT : new HandoffTable(number);
  }

  private static Path getDirectory(Path file) {
    return Objects.requireNonNull(file.toAbsolutePath().getParent());
  }

  /** Makes a path below {@code directory} relative, so that the directory can be moved. */
  private static String formatPath(Path directory, Path path) {
    Path absolute = path.toAbsolutePath();
    return (absolute.startsWith(directory) ? directory.relativize(absolute) : absolute).toString();
  }
}
