# Two certificate authorities per cluster

A switch holds a client certificate and sits in a less protected place than a controller. If the peer port accepted that
certificate, one stolen switch could vote and append to the log.

| Option | Result |
|---|---|
| One authority, roles in extended key usage | Peers are TLS clients too, so `clientAuth` does not separate them from switches. |
| One authority, role in the subject, custom trust manager | Works, but every listener must remember the check, and Open vSwitch cannot make it. |
| **One authority for controllers and one for switches** | Stock TLS verification is enough, and existing switch authorities can be added. |

Switches do not verify host names, since a switch may reach the controllers
through a shared address. API clients do verify them. Tokens are 256 random bits, so controllers store an unsalted SHA-256.

## A peer's certificate must name the member

At first peers verified only the issuer, on the assumption that the authority signs nothing but controllers. That was wrong for
an operator who configures a company's authority: a certificate for `wiki.corp.test` was accepted as a controller.

| Option | Result |
|---|---|
| TLS host name verification | Covers only the dialed side, accepts wildcards, and every certificate of `init` names `127.0.0.1`. |
| The member's host, on both sides | A controller that missed a membership change cannot verify a new leader. |
| The member's id as the common name | Needs no membership, and `init` always wrote it. Many company authorities issue only host names. |
| **The id, or the exact host if there is no id** | Chosen. |

Not done: a certificate per switch bound to its dpid, and revocation. A switch can claim another switch's dpid, and the
certificate of a removed controller stays valid.
