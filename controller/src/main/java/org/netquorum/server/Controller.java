package org.netquorum.server;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.netquorum.config.ConfigFile;
import org.netquorum.config.ControllerConfig;
import org.netquorum.config.ControllerConfig.Credentials;
import org.netquorum.config.RevocationFile;
import org.netquorum.model.Member;
import org.netquorum.model.VersionRange;
import org.netquorum.runtime.ControllerThread;
import org.netquorum.runtime.WorkerPool;
import org.netquorum.security.SwitchCertificates;
import org.netquorum.security.TlsContexts;
import org.netquorum.server.api.ApiServer;
import org.netquorum.southbound.openflow.OpenFlowListener;
import org.netquorum.southbound.openflow.SwitchConnection;
import org.netquorum.transport.ConnectionInterceptor;
import org.netquorum.transport.ConnectionLimiter;
import org.netquorum.transport.PeerNetwork;
import org.netquorum.transport.SocketTransport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link ControllerAssembly} as a process, and connects it to its listening sockets. A
 * controller stops only with its process, since everything that it acknowledged is already durable.
 */
public final class Controller {
  private static final Logger LOG = LoggerFactory.getLogger(Controller.class);

  private static final long REVOCATION_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(5);

  private interface RevocationLoader {
    void loadRevocations() throws IOException;
  }

  private Controller() {}

  /**
   * Returns once all three listeners are bound; the controller then catches up in the background.
   */
  public static void start(Path configFile, ConnectionInterceptor interceptor) throws IOException {
    start(configFile, VersionRange.SUPPORTED, interceptor);
  }

  /** Starts the controller with another release's {@code supportedVersions}, to test upgrades. */
  public static void start(
      Path configFile, VersionRange supportedVersions, ConnectionInterceptor interceptor)
      throws IOException {
    ControllerConfig config = ConfigFile.read(configFile);
    config.requireNotRevoked();
    SocketTransport.requireEpoll();
    ProcessEnvironment environment = new ProcessEnvironment(config, supportedVersions, interceptor);
    bindListeners(config, environment, startAssembly(config, environment));
    scheduleReload(
        environment,
        "controllers",
        () -> environment.addRevokedIds(RevocationFile.readIds(configFile, config.clusterId())));
  }

  private static void scheduleReload(
      ProcessEnvironment environment, String revokedKind, RevocationLoader loader) {
    Runnable reloadRevocations =
        () -> {
          try {
            loader.loadRevocations();
          } catch (IOException failure) {
            LOG.warn("Cannot read the revoked {}: {}", revokedKind, failure.toString());
          }
        };
    var stateThread = environment.getScheduler(ControllerThread.STATE);
    stateThread.execute(() ->
        stateThread.repeat(
            REVOCATION_PERIOD_NANOS,
            () -> environment.getPool(WorkerPool.BACKGROUND).execute(reloadRevocations)));
  }

  private static ControllerAssembly startAssembly(
      ControllerConfig config, ProcessEnvironment environment) throws IOException {
    try {
      return CompletableFuture.supplyAsync(
              () -> {
                try {
                  return new ControllerAssembly(config, environment);
                } catch (IOException failure) {
                  throw new CompletionException(failure);
                }
              },
              environment.getScheduler(ControllerThread.STATE))
          .join();
    } catch (CompletionException failure) {
      if (failure.getCause() instanceof IOException cause) {
        throw cause;
      }
      if (failure.getCause() instanceof UncheckedIOException cause) {
        // A storage failure has the same exit status as in a running controller.
        environment
            .getScheduler(ControllerThread.STATE)
            .runGuarded(() -> {
              throw cause;
            });
      }
      throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
    }
  }

  private static Function<SwitchConnection, SwitchConnection.Handler> createSwitchAcceptor(
      ControllerConfig config, ProcessEnvironment environment, ControllerAssembly assembly)
      throws IOException {
    Credentials credentials = config.credentials();
    if (credentials == null) {
      return assembly.getSouthbound()::accept;
    }
    var certificates = new SwitchCertificates(credentials.switchAuthorityCertificate());
    scheduleReload(environment, "switches", certificates::reloadRevocations);
    return connection ->
        new CertifiedSwitchHandler(
            connection, assembly.getSouthbound().accept(connection), certificates);
  }

  private static void bindListeners(
      ControllerConfig config, ProcessEnvironment environment, ControllerAssembly assembly)
      throws IOException {
    Member local = config.getLocalMember();
    Credentials credentials = config.credentials();
    PeerNetwork network = environment.getPeerTransport();
    network.setClusterVersion(assembly.getLog()::getClusterVersion);
    network.start(
        config.bindAddress(), local, config.flowCacheLag(), assembly.getLog().getIncarnation());
    // On another thread, this could overwrite a newer list from the log's listener.
    environment
        .getScheduler(ControllerThread.STATE)
        .execute(() -> network.setMembers(assembly.getLog().getMembers()));
    OpenFlowListener.bind(
        environment.getScheduler(ControllerThread.SWITCH).getEventLoop(),
        new InetSocketAddress(config.bindAddress(), local.openflowPort()),
        credentials == null ? null : TlsContexts.createOpenflowServer(credentials),
        createSwitchAcceptor(config, environment, assembly));
    new ApiServer(
            config.bindAddress(),
            local.apiPort(),
            credentials,
            assembly.getTokenSource(),
            assembly.getServices(),
            assembly.createMetricsRegistry(),
            () -> assembly.isReady() && ConnectionLimiter.PROCESS.findProblem().isEmpty(),
            assembly.getFenceSource())
        .start();
    LOG.info(
        "{} listens on {}: peers {}, API {}, OpenFlow {}",
        Member.formatId(local.id()),
        config.bindAddress(),
        local.peerPort(),
        local.apiPort(),
        local.openflowPort());
  }
}
