package org.netquorum.cli;

import com.fasterxml.jackson.core.JsonParser;
import io.netty.channel.DefaultChannelId;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.security.spec.ECGenParameterSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import javax.net.ssl.SSLContext;
import org.netquorum.api.Reservation;
import org.netquorum.client.NetquorumClient;
import org.netquorum.config.JsonFiles;
import org.netquorum.emulator.ClusterFile;

/**
 * Runs the static initializers that a client command needs on other cores, while the main thread
 * builds the argument parser. It changes no result and opens no connection.
 *
 * <p>Two threads that initialize the classes of one library can deadlock. So each library has one
 * thread, and the caller uses none of them before {@link #awaitCompletion}.
 */
final class LibraryInitializer {
  private static final String SAMPLE_CLUSTER_FILE =
      """
      {"controllers": [{"id": "c", "region": "r", "api_url": "u", "openflow_address": "a"}],
       "emulators": [{"id": "e", "control_address": "a"}], "topology_file": "t"}
      """;

  private final List<CompletableFuture<Void>> tasks = new ArrayList<>();

  private LibraryInitializer() {}

  static LibraryInitializer start(boolean expectsJson) {
    LibraryInitializer initializer = new LibraryInitializer();
    initializer.tasks.add(startTask(LibraryInitializer::initializeTransport));
    initializer.tasks.add(startTask(LibraryInitializer::initializeJackson));
    // Jackson needs this class, whose initializer computes powers of five.
    startTask(() -> {
      var _ = BigDecimal.ONE;
    });
    if (expectsJson) {
      initializer.tasks.add(
          startTask(() -> {
            var _ = Reservation.getDescriptor();
          }));
    }
    return initializer;
  }

  void awaitCompletion() {
    tasks.forEach(CompletableFuture::join);
  }

  /**
   * Starts what the JDK would do during the first certificate check: computing the P-256 table and
   * parsing its root certificates. The caller need not wait for it.
   */
  static void startSecurityProviders() {
    startTask(() -> {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      generator.generateKeyPair();
    });
    startTask(SSLContext::getDefault);
  }

  private static void initializeTransport() {
    // A client resolves and connects only at its first call.
    NetquorumClient.newBuilder(List.of(URI.create("http://unused.invalid:1"))).build().close();
    DefaultChannelId.newInstance();
  }

  private static void initializeJackson() throws IOException {
    try (JsonParser parser =
        JsonFiles.createParser(SAMPLE_CLUSTER_FILE.getBytes(StandardCharsets.UTF_8))) {
      parser.readValueAs(ClusterFile.class);
    }
  }

  private interface Task {
    void run() throws IOException, GeneralSecurityException;
  }

  private static CompletableFuture<Void> startTask(Task task) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            task.run();
          } catch (IOException | GeneralSecurityException failure) {
            throw new CompletionException(failure);
          }
        },
        Thread.ofPlatform().name("initializer").daemon()::start);
  }
}
