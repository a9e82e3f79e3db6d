package org.netquorum.init;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.netquorum.config.InvalidFileException;
import org.netquorum.config.OutputFiles;
import org.netquorum.security.CertificateAuthority;
import org.netquorum.security.PemFiles;
import org.netquorum.security.PrivateFiles;
import org.netquorum.security.SwitchCertificates;

/** Issues and revokes the certificates of single switches, in the directory that init wrote. */
public final class SwitchCredentials {
  private SwitchCredentials() {}

  /** Creates {@code output}, with the files that a host with the bridges {@code dpids} needs. */
  public static void issueCertificate(Path directory, List<Long> dpids, Path output)
      throws IOException {
    if (dpids.isEmpty()) {
      throw new IllegalArgumentException("dpids must not be empty");
    }
    writeCredentials(directory, dpids, output);
  }

  /**
   * Like {@link #issueCertificate}, for a certificate that may claim any dpid. It lets one emulator
   * run thousands of switches. No cluster has one by default, since whoever holds its key can stop
   * the programming of every switch (journal/switch-certificates.md).
   */
  public static void issueSharedCertificate(Path directory, Path output) throws IOException {
    writeCredentials(directory, List.of(), output);
  }

  private static void writeCredentials(Path directory, List<Long> dpids, Path output)
      throws IOException {
    CertificateAuthority switchAuthority = ClusterCredentials.readSwitchAuthority(directory);
    CertificateAuthority controllerAuthority =
        ClusterCredentials.readControllerAuthority(directory);
    if (Files.exists(output)) {
      throw new InvalidFileException(output, "already exists");
    }
    PrivateFiles.createDirectory(output);
    try {
      if (dpids.isEmpty()) {
        switchAuthority.issueCertificate("switch", List.of(), output);
      } else {
        switchAuthority.issueSwitchCertificate(dpids, output);
      }
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot create credentials in " + output + ": " + e.getMessage(), e);
    }
    controllerAuthority.writeCertificate(output.resolve(PemFiles.AUTHORITY));
  }

  /**
   * Adds the key of {@code certificateFile} to the revocations, and returns their file. Each
   * controller directory gets a copy.
   */
  public static Path revokeCertificate(Path directory, Path certificateFile) throws IOException {
    X509Certificate certificate = PemFiles.readCertificates(certificateFile)[0];
    if (certificate.getBasicConstraints() >= 0) {
      throw new InvalidFileException(
          certificateFile, "is the certificate of an authority, not of a switch");
    }
    X509Certificate controllerAuthority =
        ClusterCredentials.readControllerAuthorityCertificate(directory);
    if (certificate
        .getIssuerX500Principal()
        .equals(controllerAuthority.getSubjectX500Principal())) {
      throw new InvalidFileException(
          certificateFile,
          "is the certificate of a controller, not of a switch; run \"netquorum revoke-controller\"");
    }
    return DirectoryLock.runLocked(
        directory, () -> addRevocation(directory, SwitchCertificates.hashKey(certificate)));
  }

  private static Path addRevocation(Path directory, String keyHash) throws IOException {
    Path file = getRevocationFile(directory);
    Set<String> hashes = new TreeSet<>(SwitchCertificates.readRevocations(file));
    hashes.add(keyHash);
    OutputFiles.write(
        file, output -> output.write((String.join("\n", hashes) + "\n").getBytes(UTF_8)));
    for (Path configFile : ClusterInitializer.listConfigFiles(directory)) {
      copyRevocations(directory, configFile.resolveSibling("."));
    }
    return file;
  }

  static void copyRevocations(Path directory, Path controllerDirectory) throws IOException {
    Path file = getRevocationFile(directory);
    if (Files.exists(file)) {
      OutputFiles.write(
          controllerDirectory.resolve(SwitchCertificates.REVOCATION_FILE),
          output -> Files.copy(file, output));
    }
  }

  private static Path getRevocationFile(Path directory) {
    return directory
        .resolve(ClusterCredentials.AUTHORITY_DIRECTORY)
        .resolve(SwitchCertificates.REVOCATION_FILE);
  }
}
