package org.netquorum.client;

import java.net.URI;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;

/**
 * A failed call of the client. Only a call that failed with {@code OUTCOME_UNKNOWN} may have taken
 * effect.
 */
public final class NetquorumException extends ApiException {
  private static final long serialVersionUID = 1;

  private final @Nullable URI controllerUrl;

  public NetquorumException(Reason reason, String message) {
    this(reason, message, null);
  }

  NetquorumException(Reason reason, @Nullable String message, @Nullable URI controllerUrl) {
    super(reason, message);
    this.controllerUrl = controllerUrl;
  }

  NetquorumException(ApiException error, @Nullable URI controllerUrl) {
    super(error.getReason(), error.getMessage(), error.getSessionToken(), error.getDetails());
    this.controllerUrl = controllerUrl;
  }

  /**
   * Returns the controller of the attempt that this error describes, or null if it describes none.
   */
  public @Nullable URI getControllerUrl() {
    return controllerUrl;
  }

  /** Converts a gRPC failure. One without a reason trailer has an unknown outcome. */
  public static NetquorumException fromThrowable(Throwable failure) {
    ApiException error = ApiException.fromThrowable(failure);
    return error instanceof NetquorumException known ? known : new NetquorumException(error, null);
  }
}
