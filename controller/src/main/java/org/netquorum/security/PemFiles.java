package org.netquorum.security;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import org.netquorum.config.InputFiles;
import org.netquorum.config.InvalidFileException;

/** The names and encoding of the PEM files in a credentials directory. */
public final class PemFiles {
  /** The authority that signs controller certificates. */
  public static final String AUTHORITY = "authority.pem";

  /** The authority that signs switch certificates. */
  public static final String SWITCH_AUTHORITY = "switch-authority.pem";

  public static final String CERTIFICATE = "certificate.pem";
  public static final String PRIVATE_KEY = "private-key.pem";

  private PemFiles() {}

  static byte[] read(Path file) throws InvalidFileException {
    return InputFiles.read(file, 1);
  }

  public static X509Certificate[] readCertificates(Path file) throws InvalidFileException {
    try {
      X509Certificate[] certificates =
          CertificateFactory.getInstance("X.509")
              .generateCertificates(new ByteArrayInputStream(read(file)))
              .stream()
              .map(X509Certificate.class::cast)
              .toArray(X509Certificate[]::new);
      if (certificates.length == 0) {
        throw new InvalidFileException(file, "contains no certificate");
      }
      return certificates;
    } catch (CertificateException e) {
      throw new InvalidFileException(file, "is not a PEM certificate: " + e.getMessage());
    }
  }

  /** Reads an unencrypted PKCS #8 key of the same algorithm as {@code certificate}. */
  static PrivateKey readPrivateKey(Path file, X509Certificate certificate)
      throws InvalidFileException {
    String algorithm = certificate.getPublicKey().getAlgorithm();
    String base64 =
        new String(read(file), US_ASCII)
            .replaceAll("(?s)^.*?-----BEGIN PRIVATE KEY-----|-----END PRIVATE KEY-----.*", "");
    try {
      return KeyFactory.getInstance(algorithm)
          .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(base64)));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new InvalidFileException(
          file, "is not an unencrypted PKCS #8 " + algorithm + " key (BEGIN PRIVATE KEY)");
    }
  }

  static void writeCertificate(Path file, X509Certificate certificate) throws IOException {
    try {
      write(file, "CERTIFICATE", certificate.getEncoded());
    } catch (CertificateException e) {
      throw new IOException("cannot encode the certificate for " + file, e);
    }
  }

  static void writePrivateKey(Path file, PrivateKey key) throws IOException {
    write(file, "PRIVATE KEY", key.getEncoded());
  }

  private static void write(Path file, String type, byte[] content) throws IOException {
    String base64 = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content);
    PrivateFiles.createFile(
        file, "-----BEGIN " + type + "-----\n" + base64 + "\n-----END " + type + "-----\n");
  }
}
