package org.netquorum.view.read;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Base64;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.client.wire.Session;
import org.netquorum.inventory.Inventory;
import org.netquorum.view.feed.Feed;

/**
 * What a client has read: one position per owner process, so its size does not depend on the number
 * of switches. Not thread-safe.
 */
public final class SessionToken {
  private static final int FORMAT_VERSION = 1;
  private static final int MAX_LENGTH = 16_384;

  private final Map<Long, Session.Position.Builder> positionsByStream = new TreeMap<>();
  private final int clusterHash;
  private long inventoryRevision;
  private long topologyDigest;

  private SessionToken(int clusterHash) {
    this.clusterHash = clusterHash;
  }

  /** Parses {@code text}; the empty string, or a token of another cluster, starts a session. */
  public static SessionToken parse(String text, String clusterId) {
    SessionToken token = new SessionToken(clusterId.hashCode());
    if (text.isEmpty()) {
      return token;
    }
    if (text.length() > MAX_LENGTH) {
      throw new ApiException(
          Reason.INVALID_ARGUMENT,
          "session_token has " + text.length() + " characters; the limit is " + MAX_LENGTH);
    }
    Session session;
    try {
      session = Session.parseFrom(Base64.getUrlDecoder().decode(text));
    } catch (IllegalArgumentException | InvalidProtocolBufferException _) {
      throw createMalformedError(text);
    }
    if (session.getFormatVersion() != FORMAT_VERSION) {
      throw createMalformedError(text);
    }
    if (session.getClusterHash() != 0 && session.getClusterHash() != token.clusterHash) {
      return token;
    }
    token.inventoryRevision = session.getInventoryRevision();
    token.topologyDigest = session.getTopologyDigest();
    for (Session.Position position : session.getPositionsList()) {
      token.positionsByStream.put(position.getStream(), position.toBuilder());
    }
    return token;
  }

  String encode() {
    return encode(topologyDigest);
  }

  /** Omits the digest, so that tokens that need the same state of a replica have the same text. */
  String encodeRequirements() {
    return encode(0);
  }

  private String encode(long digest) {
    Session.Builder session =
        Session.newBuilder()
            .setFormatVersion(FORMAT_VERSION)
            .setClusterHash(clusterHash)
            .setInventoryRevision(inventoryRevision)
            .setTopologyDigest(digest);
    positionsByStream.values().forEach(session::addPositions);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(session.build().toByteArray());
  }

  long getInventoryRevision() {
    return inventoryRevision;
  }

  /** Returns a modifiable view. */
  Collection<Session.Position.Builder> getPositions() {
    return positionsByStream.values();
  }

  public long getTopologySequence(long stream) {
    Session.Position.Builder position = positionsByStream.get(stream);
    return position == null ? 0 : position.getTopologySequence();
  }

  public long getLoadSequence(long stream) {
    Session.Position.Builder position = positionsByStream.get(stream);
    return position == null ? 0 : position.getLoadSequence();
  }

  void recordInventory(Inventory inventory) {
    inventoryRevision = Math.max(inventoryRevision, inventory.getRevision());
  }

  public void recordTopology(Feed feed) {
    Session.Position.Builder position = getOrCreatePosition(feed.stream);
    position.setTopologySequence(Math.max(position.getTopologySequence(), feed.sequence));
  }

  /** Returns the previous digest. */
  public long replaceTopologyDigest(long digest) {
    long previousDigest = topologyDigest;
    topologyDigest = digest;
    return previousDigest;
  }

  public void recordLoad(long stream, long sequence) {
    Session.Position.Builder position = getOrCreatePosition(stream);
    position.setLoadSequence(Math.max(position.getLoadSequence(), sequence));
  }

  private Session.Position.Builder getOrCreatePosition(long stream) {
    return positionsByStream.computeIfAbsent(
        stream, _ -> Session.Position.newBuilder().setStream(stream));
  }

  private static ApiException createMalformedError(String text) {
    return new ApiException(
        Reason.INVALID_ARGUMENT,
        "session_token \""
            + text.substring(0, Math.min(text.length(), 40))
            + "\" is not a token from an earlier reply");
  }
}
