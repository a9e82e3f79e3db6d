# MINOR-7: cleartext upgrade loses response

**Found by** an independent model tester of earlier bug reports.

**How it showed.** The JDK's HTTP client lost some responses after the cleartext upgrade to HTTP/2.

**Cause.** Packet captures show complete responses, so the JDK client loses them.

**Fix.** `UpgradeFilter` removes the `Upgrade` header, so the connection stays on HTTP/1.1. HTTP/2 with prior knowledge, which gRPC uses, and with TLS is unchanged.

**Test.** `ApiServerTest.cleartextUpgradeIsDeclined`.

**Cost.** Without TLS, `curl --http2` and the JDK client use HTTP/1.1.
