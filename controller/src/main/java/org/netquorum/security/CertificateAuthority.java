package org.netquorum.security;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.netquorum.config.Addresses;
import org.netquorum.config.InvalidFileException;

/** Issues ECDSA P-256 certificates, each as certificate.pem and private-key.pem in a directory. */
public final class CertificateAuthority {
  private static final Duration VALIDITY = Duration.ofDays(3650);
  private static final Duration CLOCK_SKEW_MARGIN = Duration.ofDays(1);
  private static final SecureRandom RANDOM = new SecureRandom();

  private final X509Certificate certificate;
  private final PrivateKey privateKey;

  private CertificateAuthority(X509Certificate certificate, PrivateKey privateKey) {
    this.certificate = certificate;
    this.privateKey = privateKey;
  }

  /** Creates a self-signed authority and saves it in {@code directory}. */
  public static CertificateAuthority create(String commonName, Path directory)
      throws IOException, GeneralSecurityException {
    KeyPair keys = generateKeys();
    X509v3CertificateBuilder builder =
        createBuilder(createName(commonName), keys.getPublic(), commonName, keys.getPublic())
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(
                Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
    X509Certificate certificate = signCertificate(builder, keys.getPrivate());
    writeIdentity(directory, certificate, keys.getPrivate());
    return new CertificateAuthority(certificate, keys.getPrivate());
  }

  public static CertificateAuthority read(Path directory) throws InvalidFileException {
    X509Certificate certificate =
        PemFiles.readCertificates(directory.resolve(PemFiles.CERTIFICATE))[0];
    return new CertificateAuthority(
        certificate, PemFiles.readPrivateKey(directory.resolve(PemFiles.PRIVATE_KEY), certificate));
  }

  /** Writes this authority's own certificate, for those who trust it. */
  public void writeCertificate(Path file) throws IOException {
    PemFiles.writeCertificate(file, certificate);
  }

  /** Issues a TLS client certificate, which is also a server certificate for {@code hosts}. */
  public void issueCertificate(String commonName, List<String> hosts, Path directory)
      throws IOException, GeneralSecurityException {
    issueCertificate(
        commonName,
        hosts.stream().map(CertificateAuthority::createHostName).toArray(GeneralName[]::new),
        /* isServer= */ !hosts.isEmpty(),
        directory);
  }

  /**
   * Issues a TLS client certificate that may claim only {@code dpids}, of which there is one at
   * least.
   */
  public void issueSwitchCertificate(List<Long> dpids, Path directory)
      throws IOException, GeneralSecurityException {
    issueCertificate(
        "switch " + Long.toUnsignedString(dpids.getFirst()),
        dpids.stream()
            .map(SwitchCertificates::formatDpidUri)
            .map(uri -> new GeneralName(GeneralName.uniformResourceIdentifier, uri))
            .toArray(GeneralName[]::new),
        /* isServer= */ false,
        directory);
  }

  private void issueCertificate(
      String commonName, GeneralName[] names, boolean isServer, Path directory)
      throws IOException, GeneralSecurityException {
    KeyPair keys = generateKeys();
    X509v3CertificateBuilder builder =
        createBuilder(
                certificate.getSubjectX500Principal(),
                certificate.getPublicKey(),
                commonName,
                keys.getPublic())
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature));
    List<KeyPurposeId> purposes = new ArrayList<>(List.of(KeyPurposeId.id_kp_clientAuth));
    if (isServer) {
      purposes.add(KeyPurposeId.id_kp_serverAuth);
    }
    if (names.length > 0) {
      builder.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
    }
    builder.addExtension(
        Extension.extendedKeyUsage,
        false,
        new ExtendedKeyUsage(purposes.toArray(KeyPurposeId[]::new)));
    writeIdentity(directory, signCertificate(builder, privateKey), keys.getPrivate());
  }

  private static GeneralName createHostName(String host) {
    return new GeneralName(
        Addresses.parseLiteral(host) == null ? GeneralName.dNSName : GeneralName.iPAddress, host);
  }

  private static X500Principal createName(String commonName) {
    return new X500Principal("CN=" + commonName + ",O=netquorum");
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Principal issuer, PublicKey issuerKey, String commonName, PublicKey key)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    JcaX509ExtensionUtils extensions = new JcaX509ExtensionUtils();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(128, RANDOM),
            Date.from(now.minus(CLOCK_SKEW_MARGIN)),
            Date.from(now.plus(VALIDITY)),
            createName(commonName),
            key)
        .addExtension(
            Extension.subjectKeyIdentifier, false, extensions.createSubjectKeyIdentifier(key))
        .addExtension(
            Extension.authorityKeyIdentifier,
            false,
            extensions.createAuthorityKeyIdentifier(issuerKey));
  }

  private static X509Certificate signCertificate(X509v3CertificateBuilder builder, PrivateKey key)
      throws GeneralSecurityException {
    try {
      return new JcaX509CertificateConverter()
          .getCertificate(builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException("cannot sign with SHA256withECDSA", e);
    }
  }

  private static void writeIdentity(Path directory, X509Certificate certificate, PrivateKey key)
      throws IOException {
    PemFiles.writeCertificate(directory.resolve(PemFiles.CERTIFICATE), certificate);
    PemFiles.writePrivateKey(directory.resolve(PemFiles.PRIVATE_KEY), key);
  }
}
