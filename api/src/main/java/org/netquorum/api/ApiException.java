package org.netquorum.api;

import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.protobuf.ProtoUtils;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * A failed request. Only a request that failed with {@code OUTCOME_UNKNOWN} may have taken effect.
 */
public class ApiException extends RuntimeException {
  /** The name of the gRPC trailer that carries the reason. */
  public static final String REASON_TRAILER = "netquorum-reason";

  /** gRPC percent-encodes the message in trailers, which clients limit to 8 KiB in total. */
  private static final int MAX_ENCODED_MESSAGE_LENGTH = 6 << 10;

  /** At each end of an abbreviated message. One code point is encoded in up to 12 bytes. */
  private static final int RETAINED_CODE_POINTS = 250;

  private static final long serialVersionUID = 1;
  private static final Metadata.Key<String> REASON_KEY =
      Metadata.Key.of(REASON_TRAILER, Metadata.ASCII_STRING_MARSHALLER);

  private static final Metadata.Key<String> SESSION_TOKEN_KEY =
      Metadata.Key.of("netquorum-session-token", Metadata.ASCII_STRING_MARSHALLER);

  private static final Metadata.Key<ErrorDetails> DETAILS_KEY =
      Metadata.Key.of(
          "netquorum-details-bin",
          ProtoUtils.metadataMarshaller(ErrorDetails.getDefaultInstance()));

  /** For the message and the details together. */
  private static final int MAX_ENCODED_LENGTH = 7 << 10;

  private final Reason reason;
  private final ErrorDetails details;
  private final String sessionToken;

  public ApiException(Reason reason, @Nullable String message) {
    this(reason, message, "");
  }

  public ApiException(Reason reason, @Nullable String message, String sessionToken) {
    this(reason, message, sessionToken, ErrorDetails.getDefaultInstance());
  }

  protected ApiException(
      Reason reason, @Nullable String message, String sessionToken, ErrorDetails details) {
    super(message == null ? null : abbreviateMessage(message), null, false, false);
    this.reason = reason;
    this.sessionToken = sessionToken;
    this.details = details;
  }

  /** Returns this error with {@code newDetails}, whose lists it shortens to fit the trailers. */
  public ApiException withDetails(ErrorDetails newDetails) {
    // Binary trailers are sent as base64.
    int maxBytes =
        (MAX_ENCODED_LENGTH - computeEncodedLength(Objects.requireNonNullElse(getMessage(), "")))
            / 4
            * 3;
    ErrorDetails fitting = newDetails;
    while (fitting.getSerializedSize() > maxBytes) {
      fitting =
          fitting.toBuilder()
              .clearBlockingLinks()
              .addAllBlockingLinks(dropLastQuarter(fitting.getBlockingLinksList()))
              .clearDownIds()
              .addAllDownIds(dropLastQuarter(fitting.getDownIdsList()))
              .build();
    }
    return new ApiException(reason, getMessage(), sessionToken, fitting);
  }

  private static <T> List<T> dropLastQuarter(List<T> elements) {
    return elements.subList(0, elements.size() * 3 / 4);
  }

  private static int computeEncodedLength(String message) {
    int encodedLength = 0;
    for (byte value : message.getBytes(StandardCharsets.UTF_8)) {
      encodedLength += value <= ' ' || value >= '~' || value == '%' ? 3 : 1;
    }
    return encodedLength;
  }

  /** Omits the middle of a long message, which is usually a quoted value of the request. */
  private static String abbreviateMessage(String message) {
    return computeEncodedLength(message) <= MAX_ENCODED_MESSAGE_LENGTH
        ? message
        : message.substring(0, message.offsetByCodePoints(0, RETAINED_CODE_POINTS))
            + "..."
            + message.substring(
                message.offsetByCodePoints(message.length(), -RETAINED_CODE_POINTS));
  }

  /** Returns the {@code session_token} of a topology or load read that got NOT_FOUND, or "". */
  public String getSessionToken() {
    return sessionToken;
  }

  /** Returns the figures of a refusal; a field is unset if the controller sent none. */
  public ErrorDetails getDetails() {
    return details;
  }

  public Reason getReason() {
    return reason;
  }

  /** Returns the gRPC form of this error, with the reason in a trailer. */
  public StatusRuntimeException toStatusException() {
    Status status =
        switch (reason) {
          case INVALID_ARGUMENT -> Status.INVALID_ARGUMENT;
          case NOT_FOUND -> Status.NOT_FOUND;
          case ALREADY_EXISTS -> Status.ALREADY_EXISTS;
          case NO_PATH, NO_CAPACITY, REVISION_MISMATCH, MATCH_CONFLICT, QUOTA_EXCEEDED ->
              Status.FAILED_PRECONDITION;
          case STALE_FENCE -> Status.ABORTED;
          case NO_QUORUM, STALE_VIEW -> Status.UNAVAILABLE;
          case OVERLOADED -> Status.RESOURCE_EXHAUSTED;
          case UNAUTHENTICATED -> Status.UNAUTHENTICATED;
          case PERMISSION_DENIED -> Status.PERMISSION_DENIED;
          case OUTCOME_UNKNOWN, REASON_UNSPECIFIED, UNRECOGNIZED -> Status.DEADLINE_EXCEEDED;
        };
    Metadata trailers = new Metadata();
    trailers.put(REASON_KEY, reason.name());
    if (!sessionToken.isEmpty()) {
      trailers.put(SESSION_TOKEN_KEY, sessionToken);
    }
    if (details.getSerializedSize() > 0) {
      trailers.put(DETAILS_KEY, details);
    }
    return new StacklessStatusException(status.withDescription(getMessage()), trailers);
  }

  /** A stack trace would be most of the cost of a refusal. */
  private static final class StacklessStatusException extends StatusRuntimeException {
    private static final long serialVersionUID = 1;

    StacklessStatusException(Status status, Metadata trailers) {
      super(status, trailers);
    }

    @Override
    public synchronized Throwable fillInStackTrace() {
      return this;
    }
  }

  /** Returns whether {@code trailers} come from a controller that gave a reason. */
  public static boolean hasReason(Metadata trailers) {
    return trailers.containsKey(REASON_KEY);
  }

  /**
   * Returns the reason in {@code trailers}, or {@code OUTCOME_UNKNOWN} if there is none. A reason
   * of a later release is a refusal like any other, and gives {@code UNRECOGNIZED}.
   */
  public static Reason parseReason(Metadata trailers) {
    String name = trailers.get(REASON_KEY);
    if (name == null) {
      return Reason.OUTCOME_UNKNOWN;
    }
    var value = Reason.getDescriptor().findValueByName(name);
    return value == null ? Reason.UNRECOGNIZED : Reason.valueOf(value);
  }

  /** Converts the end of a failed call. */
  public static ApiException fromTrailers(Metadata trailers, String message) {
    return new ApiException(
        parseReason(trailers),
        message,
        Objects.requireNonNullElse(trailers.get(SESSION_TOKEN_KEY), ""),
        Objects.requireNonNullElse(trailers.get(DETAILS_KEY), ErrorDetails.getDefaultInstance()));
  }

  /** Converts a gRPC failure. One without a reason trailer has an unknown outcome. */
  public static ApiException fromThrowable(Throwable failure) {
    if (failure instanceof CompletionException && failure.getCause() != null) {
      return fromThrowable(failure.getCause());
    }
    if (failure instanceof ApiException known) {
      return known;
    }
    Metadata trailers = Status.trailersFromThrowable(failure);
    Status status = Status.fromThrowable(failure);
    return fromTrailers(
        Objects.requireNonNullElseGet(trailers, Metadata::new),
        Objects.requireNonNullElse(status.getDescription(), failure.toString()));
  }
}
