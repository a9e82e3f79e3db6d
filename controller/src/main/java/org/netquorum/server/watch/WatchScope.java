package org.netquorum.server.watch;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.netquorum.model.EncodedRecord;
import org.netquorum.model.Grant;

/** The reservations that one watcher may see and has requested. */
final class WatchScope {
  private final Grant grant;
  private final byte[] storedIdPrefix;

  WatchScope(Grant grant, String idPrefix) {
    this.grant = grant;
    storedIdPrefix = grant.qualifyId(idPrefix).getBytes(UTF_8);
  }

  Grant getGrant() {
    return grant;
  }

  /** Returns the prefix in UTF-8, which the caller must not modify. */
  byte[] getStoredIdPrefix() {
    return storedIdPrefix;
  }

  boolean includesRecord(EncodedRecord record) {
    return record.hasIdPrefix(storedIdPrefix)
        && (grant.tenant() == null || grant.includesTenant(record.decodeTenant()));
  }
}
