package org.netquorum.security;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import org.netquorum.config.ControllerConfig.Credentials;

/**
 * Builds the TLS contexts of a cluster. They verify only the issuer of the other end's certificate,
 * which differs for controllers and switches. The peer handshake then verifies its name.
 */
public final class TlsContexts {
  private TlsContexts() {}

  /** Accepts only certificates of the controller authority. */
  public static SslContext createPeerServer(Credentials credentials) throws IOException {
    return createMutualServer(credentials, credentials.authorityCertificate());
  }

  public static SslContext createPeerClient(Credentials credentials) throws IOException {
    return createClient(
        credentials.certificate(), credentials.privateKey(), credentials.authorityCertificate());
  }

  /** Accepts only the switches of this cluster. */
  public static SslContext createOpenflowServer(Credentials credentials) throws IOException {
    return createMutualServer(credentials, credentials.switchAuthorityCertificate());
  }

  /**
   * Returns the context of a switch, from the directory that {@code switch-certificate issue}
   * writes.
   */
  public static SslContext createSwitchClient(Path directory) throws IOException {
    return createClient(
        directory.resolve(PemFiles.CERTIFICATE),
        directory.resolve(PemFiles.PRIVATE_KEY),
        directory.resolve(PemFiles.AUTHORITY));
  }

  private static SslContext createMutualServer(Credentials credentials, Path clientAuthority)
      throws IOException {
    X509Certificate[] chain = PemFiles.readCertificates(credentials.certificate());
    return SslContextBuilder.forServer(
            PemFiles.readPrivateKey(credentials.privateKey(), chain[0]), chain)
        .trustManager(PemFiles.readCertificates(clientAuthority))
        .clientAuth(ClientAuth.REQUIRE)
        .build();
  }

  private static SslContext createClient(Path certificate, Path privateKey, Path serverAuthority)
      throws IOException {
    X509Certificate[] chain = PemFiles.readCertificates(certificate);
    return SslContextBuilder.forClient()
        .keyManager(PemFiles.readPrivateKey(privateKey, chain[0]), chain)
        .trustManager(PemFiles.readCertificates(serverAuthority))
        // The peer handshake verifies the name itself, and a switch may reach any controller
        // through a shared address.
        .endpointIdentificationAlgorithm(null)
        .build();
  }

  /** Returns the key and certificate of the API server, which creates its own context. */
  public static KeyStore.PrivateKeyEntry readApiIdentity(Credentials credentials)
      throws IOException {
    X509Certificate[] chain = PemFiles.readCertificates(credentials.certificate());
    return new KeyStore.PrivateKeyEntry(
        PemFiles.readPrivateKey(credentials.privateKey(), chain[0]), chain);
  }
}
