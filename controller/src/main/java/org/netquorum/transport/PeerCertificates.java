package org.netquorum.transport;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.Member;

/**
 * Binds a peer's certificate to the member that the peer claims to be. TLS proves only the issuer,
 * which may also sign certificates for servers that are not controllers.
 */
final class PeerCertificates {
  // The GeneralName tags of RFC 5280.
  private static final int DNS_NAME = 2;
  private static final int IP_ADDRESS = 7;

  private PeerCertificates() {}

  /**
   * Throws unless {@code certificate} names the member. A common name that is a controller id
   * decides alone, since members may share a host. Otherwise a subject alternative name must equal
   * the member's host; a wildcard also matches other servers, so it does not count.
   *
   * @param member null if this controller does not know the host of {@code memberId}
   */
  static void checkName(X509Certificate certificate, int memberId, @Nullable Member member)
      throws IOException {
    String subject = certificate.getSubjectX500Principal().getName();
    String expectedId = Member.formatId(memberId);
    try {
      List<String> ids = findControllerIds(subject);
      if (ids.contains(expectedId)
          || (ids.isEmpty() && member != null && namesHost(certificate, member.host()))) {
        return;
      }
    } catch (InvalidNameException | CertificateParsingException e) {
      throw new IOException("cannot parse the names of certificate \"" + subject + "\"", e);
    }
    throw new IOException(
        "certificate \"%s\" does not name %s: expected the common name %s%s"
            .formatted(
                subject,
                expectedId,
                expectedId,
                member == null ? "" : ", or no id and the alternative name " + member.host()));
  }

  private static List<String> findControllerIds(String subject) throws InvalidNameException {
    return new LdapName(subject)
        .getRdns().stream()
            .filter(name -> name.getType().equals("CN"))
            .map(name -> name.getValue().toString())
            .filter(value -> value.matches("c[0-9]{1,3}"))
            .toList();
  }

  private static boolean namesHost(X509Certificate certificate, String host)
      throws CertificateParsingException {
    Collection<List<?>> names = certificate.getSubjectAlternativeNames();
    return names != null && names.stream().anyMatch(name -> equalsHost(name, host));
  }

  private static boolean equalsHost(List<?> alternativeName, String host) {
    String value = String.valueOf(alternativeName.get(1));
    byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
    return address == null
        ? alternativeName.getFirst().equals(DNS_NAME) && host.equalsIgnoreCase(value)
        : alternativeName.getFirst().equals(IP_ADDRESS)
            && Arrays.equals(address, NetUtil.createByteArrayFromIpAddressString(value));
  }
}
