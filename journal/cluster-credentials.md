# Two certificate authorities per cluster

A switch holds a client certificate and sits in a less protected place than a controller. If the peer port accepted that
certificate, one stolen switch could vote and append to the log.

| Option | Result |
|---|---|
| One authority, roles in extended key usage | Peers are TLS clients too, so `clientAuth` does not separate them from switches. |
| One authority, role in the subject, custom trust manager | Works, but every listener must remember the check, and Open vSwitch cannot make it. |
| **One authority for controllers and one for switches** | Stock TLS verification is enough, and existing switch authorities can be added. |

Peers and switches do not verify host names: the authority signs only this cluster's controllers, and a switch may reach them
through a shared address. API clients do verify them. Tokens are 256 random bits, so controllers store an unsalted SHA-256.

Not done: a certificate per switch bound to its dpid, and revocation. A switch can claim another switch's dpid, and the
certificate of a removed controller stays valid.
