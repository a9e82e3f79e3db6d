package org.netquorum.server.api;

import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.common.ResponseHeaders;
import com.linecorp.armeria.common.ResponseHeadersBuilder;
import com.linecorp.armeria.common.util.Exceptions;
import com.linecorp.armeria.server.ServerErrorHandler;
import com.linecorp.armeria.server.ServiceConfig;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.Status;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;

/** Renders every HTTP error, the server library's included, as a reason and a message. */
final class HttpErrors implements ServerErrorHandler {
  static AggregatedHttpResponse createResponse(ApiException error) {
    HttpStatus status =
        switch (error.getReason()) {
          case INVALID_ARGUMENT -> HttpStatus.BAD_REQUEST;
          case NOT_FOUND -> HttpStatus.NOT_FOUND;
          case ALREADY_EXISTS,
              NO_PATH,
              NO_CAPACITY,
              REVISION_MISMATCH,
              MATCH_CONFLICT,
              QUOTA_EXCEEDED,
              STALE_FENCE ->
              HttpStatus.CONFLICT;
          case NO_QUORUM, STALE_VIEW -> HttpStatus.SERVICE_UNAVAILABLE;
          case OVERLOADED -> HttpStatus.TOO_MANY_REQUESTS;
          case UNAUTHENTICATED -> HttpStatus.UNAUTHORIZED;
          case PERMISSION_DENIED -> HttpStatus.FORBIDDEN;
          case OUTCOME_UNKNOWN, REASON_UNSPECIFIED, UNRECOGNIZED -> HttpStatus.GATEWAY_TIMEOUT;
        };
    return createResponse(ResponseHeaders.of(status), error);
  }

  static AggregatedHttpResponse createResponse(ResponseHeaders headers, ApiException error) {
    ResponseHeadersBuilder builder = headers.toBuilder().contentType(MediaType.JSON);
    if (error.getReason() == Reason.UNAUTHENTICATED) {
      builder.set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    }
    return AggregatedHttpResponse.of(
        builder.build(), HttpData.wrap(JsonMessageWriter.toJson(error)));
  }

  /** Refuses a gRPC call that has not reached a gRPC service. */
  static HttpResponse createGrpcResponse(Status.Code code, ApiException error) {
    return HttpResponse.of(
        ResponseHeaders.builder(HttpStatus.OK)
            .endOfStream(true)
            .add(HttpHeaderNames.CONTENT_TYPE, "application/grpc")
            .addInt("grpc-status", code.value())
            .add("grpc-message", Objects.requireNonNull(error.getMessage()))
            .add(ApiException.REASON_TRAILER, error.getReason().name())
            .build());
  }

  static ApiException createPathError(String path) {
    return new ApiException(
        Reason.NOT_FOUND, "no route has the path " + JsonMessageReader.quoteText(path));
  }

  static ApiException createSizeError(long maxBytes) {
    return new ApiException(
        Reason.INVALID_ARGUMENT, "the request body exceeds the limit of " + maxBytes + " bytes");
  }

  @Override
  public @Nullable HttpResponse onServiceException(
      ServiceRequestContext context, Throwable failure) {
    return Exceptions.peel(failure) instanceof ApiException error
        ? createResponse(error).toHttpResponse()
        : null;
  }

  @Override
  public AggregatedHttpResponse renderStatus(
      @Nullable ServiceRequestContext context,
      ServiceConfig config,
      @Nullable RequestHeaders request,
      HttpStatus status,
      @Nullable String description,
      @Nullable Throwable cause) {
    String target =
        request == null
            ? ""
            : ": " + request.method() + " " + JsonMessageReader.quoteText(request.path());
    String message = Objects.requireNonNullElse(description, status.reasonPhrase()) + target;
    // The library refuses such a path before routing, and does not pass it to this handler.
    if ("Invalid request path".equals(description)) {
      message += "; an id in a path must be percent-encoded UTF-8 without control characters";
    }
    // The library's 503 for a timeout would claim that the request had no effect.
    if (!status.isClientError()) {
      return createResponse(new ApiException(Reason.OUTCOME_UNKNOWN, message));
    }
    ApiException error;
    if (status.equals(HttpStatus.REQUEST_ENTITY_TOO_LARGE)) {
      error = createSizeError(config.maxRequestLength());
    } else if (status.equals(HttpStatus.NOT_FOUND)) {
      error = new ApiException(Reason.NOT_FOUND, message);
    } else {
      error = new ApiException(Reason.INVALID_ARGUMENT, message);
    }
    return createResponse(ResponseHeaders.of(status), error);
  }
}
