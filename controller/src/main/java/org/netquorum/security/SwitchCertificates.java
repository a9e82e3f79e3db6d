package org.netquorum.security;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.netquorum.config.InvalidFileException;

/**
 * Decides which dpids the certificate of a switch may claim (journal/switch-certificates.md). TLS
 * proves only the issuer. Thread-safe.
 */
public final class SwitchCertificates {
  /** Lies beside the certificate of the switch authority, and has one key hash per line. */
  public static final String REVOCATION_FILE = "revoked-switches.txt";

  private static final String DPID_URI_PREFIX = "urn:netquorum:dpid:";

  private final Path revocationFile;
  private volatile Set<String> revokedKeyHashes = Set.of();

  /** Reads the revocations beside {@code switchAuthorityCertificate}. */
  public SwitchCertificates(Path switchAuthorityCertificate) throws IOException {
    revocationFile = switchAuthorityCertificate.resolveSibling(REVOCATION_FILE);
    reloadRevocations();
  }

  /** Returns the subject alternative name that binds a certificate to {@code dpid}. */
  static String formatDpidUri(long dpid) {
    return DPID_URI_PREFIX + "%016x".formatted(dpid);
  }

  /**
   * Hashes the key and not the certificate, since anyone can derive a second valid ECDSA signature
   * from the first.
   */
  public static String hashKey(X509Certificate certificate) {
    return Hashing.sha256().hashBytes(certificate.getPublicKey().getEncoded()).toString();
  }

  /** Returns the key hashes in {@code file}; none if it is absent. */
  public static Set<String> readRevocations(Path file) throws IOException {
    if (Files.notExists(file, LinkOption.NOFOLLOW_LINKS)) {
      return Set.of();
    }
    List<String> lines = Files.readAllLines(file);
    Set<String> hashes = new HashSet<>();
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index).strip();
      if (line.matches("[0-9a-f]{64}")) {
        hashes.add(line);
      } else if (!line.isEmpty()) {
        throw new InvalidFileException(
            file, "line %d must be 64 lowercase hexadecimal digits".formatted(index + 1));
      }
    }
    return hashes;
  }

  /** Only adds revocations, so that a file that is being copied readmits no switch. */
  public synchronized void reloadRevocations() throws IOException {
    Set<String> hashes = new HashSet<>(readRevocations(revocationFile));
    hashes.addAll(revokedKeyHashes);
    revokedKeyHashes = hashes;
  }

  /** The count changes exactly when a result of {@link #findRefusal} may. */
  public int getRevocationCount() {
    return revokedKeyHashes.size();
  }

  /**
   * Returns why {@code certificate} may not claim {@code dpid}, or null. One that names no dpid may
   * claim any.
   */
  public @Nullable String findRefusal(X509Certificate certificate, long dpid) {
    String subject = "the certificate \"" + certificate.getSubjectX500Principal().getName() + "\"";
    if (revokedKeyHashes.contains(hashKey(certificate))) {
      return subject + " is revoked";
    }
    Collection<List<?>> names;
    try {
      names = certificate.getSubjectAlternativeNames();
    } catch (CertificateParsingException _) {
      return subject + " has malformed alternative names";
    }
    List<String> uris =
        names == null
            ? List.of()
            : names.stream()
                .map(name -> String.valueOf(name.get(1)))
                .filter(
                    uri -> uri.regionMatches(true, 0, DPID_URI_PREFIX, 0, DPID_URI_PREFIX.length()))
                .toList();
    return uris.isEmpty() || uris.stream().anyMatch(formatDpidUri(dpid)::equalsIgnoreCase)
        ? null
        : subject + " does not name dpid " + Long.toUnsignedString(dpid);
  }
}
