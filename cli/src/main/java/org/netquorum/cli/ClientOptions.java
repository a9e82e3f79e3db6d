package org.netquorum.cli;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.netquorum.client.NetquorumClient;
import org.netquorum.config.InputFiles;
import org.netquorum.emulator.ClusterFile;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options that say how to reach a cluster. */
final class ClientOptions {
  @Spec(Spec.Target.MIXEE)
  @SuppressWarnings("NullAway.Init")
  private CommandSpec command;

  @Option(
      names = "--directory",
      paramLabel = "D",
      defaultValue = "${env:NETQUORUM_DIRECTORY}",
      description = "A directory with cluster.json. Default: NETQUORUM_DIRECTORY.")
  private @Nullable Path directory;

  @Option(
      names = "--url",
      paramLabel = "URL",
      split = ",",
      description =
          "Controllers, such as https://host:7500. Default: those of --directory, else NETQUORUM_URL, else those of NETQUORUM_DIRECTORY.")
  private List<URI> urls = new ArrayList<>();

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      defaultValue = "${env:NETQUORUM_TOKEN_FILE}",
      description = "A file with the bearer token. Default: NETQUORUM_TOKEN_FILE.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--authority",
      paramLabel = "FILE",
      defaultValue = "${env:NETQUORUM_AUTHORITY}",
      description = "The PEM certificate of the cluster's authority. Default: NETQUORUM_AUTHORITY.")
  private @Nullable Path authorityFile;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "The limit for a request and its retries. Default: 15; 40 for add-controller.")
  private double timeoutSeconds = 15;

  NetquorumClient connect() throws IOException {
    if (!(timeoutSeconds >= 0.001 && timeoutSeconds <= 86_400)) {
      throw new ParameterException(
          command.commandLine(), "--timeout must be from 0.001 to 86400, but is " + timeoutSeconds);
    }
    if (urls.isEmpty() && command.commandLine().getParseResult().hasMatchedOption("--url")) {
      throw new ParameterException(command.commandLine(), "--url names no controller");
    }
    List<URI> selectedUrls = urls;
    List<URI> environmentUrls =
        Splitter.on(',')
            .trimResults()
            .omitEmptyStrings()
            .splitToStream(Objects.requireNonNullElse(System.getenv("NETQUORUM_URL"), ""))
            .map(URI::create)
            .toList();
    if (directory != null) {
      ClusterFile cluster = ClusterFile.read(directory);
      tokenFile = getPath(tokenFile, cluster.tokenFile());
      authorityFile = getPath(authorityFile, cluster.authorityFile());
      if (urls.isEmpty()) {
        selectedUrls =
            cluster.controllers().stream()
                .map(controller -> URI.create(controller.apiUrl()))
                .toList();
        if (!environmentUrls.isEmpty()
            && !command.commandLine().getParseResult().hasMatchedOption("--directory")) {
          if (!selectedUrls.containsAll(environmentUrls)) {
            throw new ParameterException(
                command.commandLine(),
                "NETQUORUM_URL %s is not a controller of NETQUORUM_DIRECTORY %s; unset one, or give --url or --directory"
                    .formatted(environmentUrls, directory));
          }
          selectedUrls = environmentUrls;
        }
      }
    } else if (urls.isEmpty()) {
      selectedUrls = environmentUrls;
    }
    if (selectedUrls.isEmpty()) {
      throw new ParameterException(command.commandLine(), "--directory or --url is required");
    }
    if (authorityFile != null) {
      LibraryInitializer.startSecurityProviders();
    }
    return connect(selectedUrls);
  }

  /** Uses the credentials that {@link #connect()} has resolved. */
  NetquorumClient connect(List<URI> selectedUrls) throws IOException {
    return connectWithToken(selectedUrls, tokenFile == null ? null : readToken(tokenFile));
  }

  NetquorumClient connectWithToken(List<URI> selectedUrls, @Nullable String token) {
    return NetquorumClient.newBuilder(selectedUrls)
        .setThreadCount(1)
        .setAuthorityCertificate(authorityFile)
        .setToken(token)
        .build()
        .withTimeout(Duration.ofMillis(Math.round(timeoutSeconds * 1_000)));
  }

  private static @Nullable Path getPath(@Nullable Path option, @Nullable String fallback) {
    return option != null || fallback == null ? option : Path.of(fallback);
  }

  private static String readToken(Path file) throws IOException {
    return new String(InputFiles.read(file, 1), StandardCharsets.UTF_8)
        .replace("\ufeff", "")
        .strip();
  }
}
