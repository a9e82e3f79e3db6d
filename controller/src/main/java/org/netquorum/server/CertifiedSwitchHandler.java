package org.netquorum.server;

import java.security.cert.X509Certificate;
import org.netquorum.security.SwitchCertificates;
import org.netquorum.southbound.openflow.SwitchConnection;
import org.netquorum.southbound.openflow.SwitchMessage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes on the messages of a TLS connection for as long as its certificate may claim its dpid. A
 * refused switch therefore never counts as a duplicate of the real one.
 */
final class CertifiedSwitchHandler implements SwitchConnection.Handler {
  private static final Logger LOG = LoggerFactory.getLogger(CertifiedSwitchHandler.class);

  private final SwitchConnection connection;
  private final SwitchConnection.Handler handler;
  private final SwitchCertificates certificates;
  private boolean hasDpid;
  private long dpid;
  private int checkedRevocationCount;

  CertifiedSwitchHandler(
      SwitchConnection connection,
      SwitchConnection.Handler handler,
      SwitchCertificates certificates) {
    this.connection = connection;
    this.handler = handler;
    this.certificates = certificates;
  }

  @Override
  public void onMessage(int xid, SwitchMessage message) {
    int revocationCount = certificates.getRevocationCount();
    boolean needsCheck = hasDpid && revocationCount != checkedRevocationCount;
    if (message instanceof SwitchMessage.Features features) {
      hasDpid = true;
      dpid = features.dpid();
      needsCheck = true;
    }
    if (needsCheck) {
      X509Certificate certificate = connection.getCertificate();
      String refusal =
          certificate == null
              ? "it has no certificate"
              : certificates.findRefusal(certificate, dpid);
      if (refusal != null) {
        LOG.warn("Closing {}: {}", connection, refusal);
        connection.close();
        return;
      }
      checkedRevocationCount = revocationCount;
    }
    handler.onMessage(xid, message);
  }

  @Override
  public void onClosed() {
    handler.onClosed();
  }
}
