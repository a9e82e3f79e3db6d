# Addresses in the Java client

The client had one gRPC channel per URL, with the `dns:///` resolver. Such a channel uses one address, and resolves the name
again only when its connection closes, which a vanished host never causes. The resolver also refused IPv6 URLs.

gRPC's `round_robin` policy would use all addresses, but the client's probes could not tell which of them is silent, and a
keepalive alone needs over 10 s. The client therefore resolves names itself and has one channel per address, so its existing
probes avoid a silent address within 2 s. Keepalives remain for a dead connection to an address that still works.

`localhost` has two addresses, and a controller may listen on one. A call that was never transmitted moves to the next address
without counting as an attempt, or `withSingleAttempt` would fail at random.
