package org.netquorum.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.model.VersionRange;
import org.netquorum.transport.wire.Hello;

/** The rows have the range and the applied version of c1, and then those of c2. */
class PeerVersionsTest {
  private static PeerVersions createVersions(int min, int max, int appliedVersion) {
    var versions = new PeerVersions(new VersionRange(min, max));
    versions.setClusterVersion(() -> appliedVersion);
    return versions;
  }

  private static Hello createHello(PeerVersions sender) {
    return sender.addVersions(Hello.newBuilder().setSenderId(2).setReceiverId(1)).build();
  }

  @ParameterizedTest
  @CsvSource({
    "4, 4, 4, 4, 5, 4",
    "4, 5, 0, 4, 4, 0",
    "4, 5, 4, 5, 6, 5",
    // After a reboot, both have applied only a snapshot from before the finalization.
    "5, 6, 4, 5, 6, 4"
  })
  void releasesThatMayBothSupportTheClusterVersionConnect(
      int min, int max, int applied, int peerMin, int peerMax, int peerApplied) throws IOException {
    PeerVersions local = createVersions(min, max, applied);
    local.checkHello(createHello(createVersions(peerMin, peerMax, peerApplied)));
    assertEquals(new VersionRange(peerMin, peerMax), local.findRange(2));
  }

  @ParameterizedTest
  @CsvSource({
    "4, 5, 5, 4, 4, 0, 'the cluster version is 5, but the release of c2 supports only version 4'",
    "4, 4, 4, 4, 5, 5, 'the cluster version is 5, but the release of c1 supports only version 4'",
    "4, 4, 4, 5, 6, 0, 'the release of c2 supports versions 5 to 6, and that of c1 only version 4'",
    "5, 6, 0, 4, 4, 4, 'the release of c2 supports only version 4, and that of c1 versions 5 to 6'"
  })
  void otherReleasesAreRefused(
      int min,
      int max,
      int applied,
      int peerMin,
      int peerMax,
      int peerApplied,
      String expectedMessage) {
    Hello hello = createHello(createVersions(peerMin, peerMax, peerApplied));
    IOException refusal =
        assertThrows(IOException.class, () -> createVersions(min, max, applied).checkHello(hello));
    assertTrue(refusal.getMessage().startsWith(expectedMessage), refusal::getMessage);
  }
}
