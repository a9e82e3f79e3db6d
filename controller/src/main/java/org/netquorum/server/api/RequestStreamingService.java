package org.netquorum.server.api;

import com.linecorp.armeria.common.ExchangeType;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.RoutingContext;
import com.linecorp.armeria.server.ServiceOptions;
import com.linecorp.armeria.server.ServiceRequestContext;
import com.linecorp.armeria.server.SimpleDecoratingHttpService;

/**
 * Starts a service of the server library at the request's headers. The library would otherwise
 * buffer the body before it is authorized or charged. It asks only the bound service for the
 * exchange type, so a decorator of the whole server cannot do this.
 */
final class RequestStreamingService extends SimpleDecoratingHttpService {
  RequestStreamingService(HttpService service) {
    super(service);
  }

  @Override
  public ServiceOptions options() {
    return HttpGateway.OPTIONS;
  }

  @Override
  public ExchangeType exchangeType(RoutingContext routingContext) {
    return super.exchangeType(routingContext).isResponseStreaming()
        ? ExchangeType.BIDI_STREAMING
        : ExchangeType.REQUEST_STREAMING;
  }

  @Override
  public HttpResponse serve(ServiceRequestContext context, HttpRequest request) throws Exception {
    return unwrap().serve(context, request);
  }
}
