package org.netquorum.client.wire;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;

/**
 * Merges the tokens of replies that did not follow each other, such as a read's and a watch's. Not
 * part of the API.
 */
public final class SessionTokens {
  /**
   * Only a controller removes the positions of ended processes, so this bounds the token of a
   * client that watches and never reads. It exceeds the number of controllers.
   */
  private static final int MAX_POSITION_COUNT = 256;

  private SessionTokens() {}

  /** Returns a token that implies both arguments, either of which may be empty. */
  public static String merge(String earlierToken, String laterToken) {
    if (earlierToken.isEmpty() || laterToken.isEmpty() || earlierToken.equals(laterToken)) {
      return laterToken.isEmpty() ? earlierToken : laterToken;
    }
    Session earlier = decode(earlierToken);
    Session later = decode(laterToken);
    if (earlier.getClusterHash() != later.getClusterHash()) {
      return laterToken;
    }
    Map<Long, Session.Position> positionsByStream = new LinkedHashMap<>();
    for (Session session : List.of(later, earlier)) {
      session
          .getPositionsList()
          .forEach(position ->
              positionsByStream.merge(
                  position.getStream(), position, SessionTokens::mergePositions));
    }
    Session.Builder merged =
        later.toBuilder()
            .setInventoryRevision(
                Math.max(earlier.getInventoryRevision(), later.getInventoryRevision()))
            .clearPositions();
    positionsByStream.values().stream().limit(MAX_POSITION_COUNT).forEach(merged::addPositions);
    return encode(merged);
  }

  /**
   * Returns a token that implies {@code token} and the inventory revision of {@code otherToken}.
   */
  public static String mergeInventoryRevision(String otherToken, String token) {
    return otherToken.isEmpty()
        ? token
        : merge(encode(decode(otherToken).toBuilder().clearPositions()), token);
  }

  private static String encode(Session.Builder session) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(session.build().toByteArray());
  }

  private static Session.Position mergePositions(Session.Position first, Session.Position second) {
    return first.toBuilder()
        .setTopologySequence(Math.max(first.getTopologySequence(), second.getTopologySequence()))
        .setLoadSequence(Math.max(first.getLoadSequence(), second.getLoadSequence()))
        .build();
  }

  private static Session decode(String token) {
    try {
      return Session.parseFrom(Base64.getUrlDecoder().decode(token));
    } catch (IllegalArgumentException | InvalidProtocolBufferException _) {
      throw new ApiException(
          Reason.INVALID_ARGUMENT, "a session_token is not a token from an earlier reply");
    }
  }
}
