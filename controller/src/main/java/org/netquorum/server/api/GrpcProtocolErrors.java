package org.netquorum.server.api;

import com.google.common.base.Throwables;
import com.linecorp.armeria.common.ContentTooLargeException;
import com.linecorp.armeria.common.FilteredHttpRequest;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpObject;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.TimeoutException;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import com.linecorp.armeria.server.SimpleDecoratingHttpService;
import io.grpc.DecompressorRegistry;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.reactivestreams.Subscriber;

/**
 * Gives the failures that precede or interrupt a gRPC handler the status codes of gRPC's
 * specification, and a reason. The server library uses other codes, and ignores a second message.
 */
final class GrpcProtocolErrors extends SimpleDecoratingHttpService {
  private final MethodType type;

  GrpcProtocolErrors(HttpService service, MethodType type) {
    super(service);
    this.type = type;
  }

  @Override
  public HttpResponse serve(ServiceRequestContext context, HttpRequest request) throws Exception {
    String encoding = request.headers().get("grpc-encoding", "identity");
    DecompressorRegistry decompressors = DecompressorRegistry.getDefaultInstance();
    if (decompressors.lookupDecompressor(encoding) == null) {
      String accepted = String.join(",", decompressors.getAdvertisedMessageEncodings());
      context.addAdditionalResponseHeader("grpc-accept-encoding", accepted);
      return HttpErrors.createGrpcResponse(
          Status.Code.UNIMPLEMENTED,
          new ApiException(
              Reason.INVALID_ARGUMENT, "grpc-encoding must be identity or " + accepted));
    }
    if (type != MethodType.UNARY) {
      return unwrap().serve(context, request);
    }
    HttpRequest checkedRequest = requireOneMessage(request);
    context.updateRequest(checkedRequest);
    return unwrap().serve(context, checkedRequest);
  }

  /**
   * The library starts a unary handler at the end of the request, so a failure here precedes it.
   */
  private static HttpRequest requireOneMessage(HttpRequest request) {
    QueuedMessageCounter messages = new QueuedMessageCounter();
    return new FilteredHttpRequest(request, /* withPooledObjects= */ false) {
      @Override
      protected HttpObject filter(HttpObject object) {
        if (object instanceof HttpData data) {
          messages.addChunk(data.array());
        }
        return object;
      }

      @Override
      protected void beforeComplete(Subscriber<? super HttpObject> subscriber) {
        if (messages.getMessageCount() != 1) {
          throw new MessageCountException(messages.getMessageCount());
        }
      }
    };
  }

  /** Does the same for a server stream, to which the library passes each message. */
  static <Q, R> ServerMethodDefinition<Q, R> requireOneMessage(
      ServerMethodDefinition<Q, R> method) {
    if (method.getMethodDescriptor().getType() != MethodType.SERVER_STREAMING) {
      return method;
    }
    return method.withServerCallHandler((call, headers) ->
        new SimpleForwardingServerCallListener<>(
            method.getServerCallHandler().startCall(call, headers)) {
          private int messageCount;

          @Override
          public void onMessage(Q request) {
            if (++messageCount == 1) {
              super.onMessage(request);
            } else if (messageCount == 2) {
              refuseCall();
            }
          }

          @Override
          public void onHalfClose() {
            if (messageCount == 1) {
              super.onHalfClose();
            } else if (messageCount == 0) {
              refuseCall();
            }
          }

          private void refuseCall() {
            StatusRuntimeException refusal =
                new MessageCountException(messageCount).createRefusal();
            call.close(refusal.getStatus(), Objects.requireNonNull(refusal.getTrailers()));
          }
        });
  }

  private static final class MessageCountException extends RuntimeException {
    private static final long serialVersionUID = 1;

    MessageCountException(int messageCount) {
      super("the method takes one request message, but got " + messageCount, null, false, false);
    }

    StatusRuntimeException createRefusal() {
      return Status.UNIMPLEMENTED
          .withDescription(getMessage())
          .asRuntimeException(
              new ApiException(Reason.INVALID_ARGUMENT, getMessage())
                  .toStatusException()
                  .getTrailers());
    }
  }

  /** Gives a reason to a call that timed out, or whose request did not reach its service. */
  static @Nullable Status convertFailure(
      Status status, Throwable cause, Metadata trailers, ApiException sizeError) {
    if (ApiException.hasReason(trailers)) {
      return status;
    }
    Throwable rootCause = Throwables.getRootCause(cause);
    StatusRuntimeException failure;
    if (rootCause instanceof MessageCountException wrongCount) {
      failure = wrongCount.createRefusal();
    } else if (rootCause instanceof TimeoutException) {
      failure =
          new ApiException(Reason.OUTCOME_UNKNOWN, "the timeout of the call has expired")
              .toStatusException();
    } else if (rootCause instanceof ContentTooLargeException
        || status.getCode() == Status.Code.RESOURCE_EXHAUSTED) {
      failure = sizeError.toStatusException();
    } else {
      return null;
    }
    trailers.merge(Objects.requireNonNull(failure.getTrailers()));
    return failure.getStatus();
  }
}
