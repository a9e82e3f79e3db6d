package org.netquorum.init;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.EnumMap;
import java.util.Map;
import java.util.stream.Stream;
import org.netquorum.config.ControllerConfig.Credentials;
import org.netquorum.model.Member;
import org.netquorum.security.CertificateAuthority;
import org.netquorum.security.PemFiles;
import org.netquorum.security.PrivateFiles;
import org.netquorum.security.Role;
import org.netquorum.security.TokenFile;

/** Writes the credentials of a cluster below its init directory. */
final class ClusterCredentials {
  static final String AUTHORITY_DIRECTORY = "authority";
  static final String CLIENT_DIRECTORY = "client";

  private static final String CONTROLLER_AUTHORITY = "controllers";
  private static final String SWITCH_AUTHORITY = "switches";
  private static final String TOKENS = "tokens.json";

  private ClusterCredentials() {}

  /** Creates the authorities and the client tokens. */
  static void createShared(Path directory, String clusterId)
      throws IOException, GeneralSecurityException {
    Path authorities = PrivateFiles.createDirectory(directory.resolve(AUTHORITY_DIRECTORY));
    CertificateAuthority controllerAuthority =
        CertificateAuthority.create(
            "controllers of " + clusterId,
            PrivateFiles.createDirectory(authorities.resolve(CONTROLLER_AUTHORITY)));
    CertificateAuthority.create(
        "switches of " + clusterId,
        PrivateFiles.createDirectory(authorities.resolve(SWITCH_AUTHORITY)));

    Path clients = PrivateFiles.createDirectory(directory.resolve(CLIENT_DIRECTORY));
    controllerAuthority.writeCertificate(clients.resolve(PemFiles.AUTHORITY));
    Map<Role, String> tokens = new EnumMap<>(Role.class);
    for (Role role : Role.values()) {
      String token = TokenFile.generateToken();
      tokens.put(role, token);
      PrivateFiles.createFile(clients.resolve(role.getName() + ".token"), token + "\n");
    }
    PrivateFiles.createFile(authorities.resolve(TOKENS), TokenFile.format(tokens));
  }

  static CertificateAuthority readControllerAuthority(Path directory) throws IOException {
    return CertificateAuthority.read(
        directory.resolve(AUTHORITY_DIRECTORY).resolve(CONTROLLER_AUTHORITY));
  }

  static X509Certificate readControllerAuthorityCertificate(Path directory) throws IOException {
    return PemFiles.readCertificates(
        directory
            .resolve(AUTHORITY_DIRECTORY)
            .resolve(CONTROLLER_AUTHORITY)
            .resolve(PemFiles.CERTIFICATE))[0];
  }

  static CertificateAuthority readSwitchAuthority(Path directory) throws IOException {
    return CertificateAuthority.read(
        directory.resolve(AUTHORITY_DIRECTORY).resolve(SWITCH_AUTHORITY));
  }

  /** Writes the credentials of {@code member} to {@code output}. */
  static Credentials createForController(Path directory, Member member, Path output)
      throws IOException, GeneralSecurityException {
    Path authorities = directory.resolve(AUTHORITY_DIRECTORY);
    Credentials credentials =
        new Credentials(
            output.resolve(PemFiles.AUTHORITY),
            output.resolve(PemFiles.CERTIFICATE),
            output.resolve(PemFiles.PRIVATE_KEY),
            output.resolve(TOKENS),
            output.resolve(PemFiles.SWITCH_AUTHORITY));
    CertificateAuthority authority = readControllerAuthority(directory);
    authority.issueCertificate(
        Member.formatId(member.id()),
        Stream.of(member.host(), "localhost", "127.0.0.1").distinct().toList(),
        output);
    authority.writeCertificate(credentials.authorityCertificate());
    readSwitchAuthority(directory).writeCertificate(credentials.switchAuthorityCertificate());
    SwitchCredentials.copyRevocations(directory, output);
    PrivateFiles.createFile(credentials.tokens(), Files.readString(authorities.resolve(TOKENS)));
    return credentials;
  }
}
