package org.netquorum.server.api;

import io.grpc.BindableService;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;

/** API servers without TLS and tokens, on a free loopback port. */
final class LoopbackServers {
  private static final String ADDRESS = "127.0.0.1";

  private LoopbackServers() {}

  static ApiServer startServer(List<? extends BindableService> services, BooleanSupplier isReady)
      throws IOException {
    return startServer(services, new PrometheusMeterRegistry(PrometheusConfig.DEFAULT), isReady);
  }

  static ApiServer startServer(
      List<? extends BindableService> services,
      PrometheusMeterRegistry registry,
      BooleanSupplier isReady)
      throws IOException {
    ApiServer server =
        new ApiServer(
            ADDRESS,
            /* port= */ 0,
            /* credentials= */ null,
            /* tokens= */ null,
            services,
            registry,
            isReady);
    server.start();
    return server;
  }

  static ManagedChannel openChannel(ApiServer server) {
    return Grpc.newChannelBuilderForAddress(
            ADDRESS, server.getPort(), InsecureChannelCredentials.create())
        .build();
  }
}
