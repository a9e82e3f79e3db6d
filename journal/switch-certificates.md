# A certificate per switch

**Problem.** All switches had one key. Whoever took it from one could claim any dpid, which suspends the real switch as a duplicate, and the only remedy was a new authority.

**Binding.** The dpids are URIs among the subject alternative names. The first design had one dpid in the common name, but Open vSwitch has one TLS identity for all bridges of a host.
The check comes with the features reply, before the session sees it, so a refused connection never reaches the duplicate detection.

| Revocation | For | Against |
|---|---|---|
| The key's hash as an attribute in the inventory | One write reaches all controllers | A controller with an old or empty disk accepts switches before it has caught up. A restored backup would pin keys of the old authority |
| A CRL in the trust manager | Standard | Closes no open connection, expires, and needs the key of each issuer |
| **A file of key hashes, read every 5 s** | Works without a quorum and with other authorities, like `revoked.json` for controllers | The operator copies it to each host, and nothing reports a host that lacks it |

The file has hashes of keys, since an ECDSA signature (r, s) can be rewritten as (r, -s), which changes the certificate's fingerprint. An open connection is checked again at its next message after the list has grown;
otherwise a message costs one volatile read.

`init` still writes the shared certificate: the documented scripts of earlier releases copy it, and an emulator process runs thousands of switches. The deployment guide no longer distributes it, so it is as exposed as the signing key beside it.

## No shared key by default

That argument failed for anyone who kept an old script: it went on copying one key to every switch, and nothing said so. `init` now writes no switch key.

| Option | Verdict |
|---|---|
| Keep `switch/`, and refuse its certificate unless `config.json` allows it | Old scripts would succeed, and the switches then fail to connect. Existing clusters would need the opposite default |
| An option of `init` | It could not be added to a cluster later, as for a load test |
| **`switch-certificate issue --any-dpid`** | Chosen. An old script fails at its copy step, and needs one more line. Controllers are unchanged, so existing clusters are too |

`local up --tls` issues one for its emulators.
