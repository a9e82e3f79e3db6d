# MINOR-37: gRPC status codes differed from the specification

**Symptom.** An expired `grpc-timeout` gave `CANCELLED`, unsupported compression `INTERNAL`, a unary call without a message `UNKNOWN`, and one with two succeeded. None had a reason.

**Cause.** These calls end in the server library, before or beside a handler. Its unary calls take the first message of the body and ignore the rest, so no interceptor sees a second one.

**Fix.** `GrpcProtocolErrors` decorates every gRPC method. It checks `grpc-encoding`, counts the message headers of the body, and maps the library's timeout to `OUTCOME_UNKNOWN`.
gRPC's table of status codes assigns `UNIMPLEMENTED` to a wrong number of requests, although grpc-java sends `INTERNAL`.

**Test.** `GrpcProtocolErrorsTest`.
