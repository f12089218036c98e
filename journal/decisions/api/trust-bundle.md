# Storefronts trust a list of current certificates

**Problem.** A client that trusts `ca.pem` accepts a retired machine's key for 30 years, and sends its token to whoever has that key and the address.
A solution must work in ordinary TLS clients, keep `ca.pem` working, and cover a spare's automatic replacement, when `ca.key` is offline.

No design helps a client whose files never change: it accepts what it accepted before.

| Option | Result |
|---|---|
| A certificate revocation list | Each list needs `ca.key`, or a delegated signer on machines that can themselves be retired. Existing authorities lack the key usage `cRLSign`. `replace-node` has overwritten the serial numbers of keys that are retired already. Go's TLS client checks no list. Not built. |
| Short-lived certificates, OCSP | They need an online signer, whose outage would stop checkouts. Not built. |
| A self-signed API certificate per node | Any client can pin it without a flag, but every storefront that trusts `ca.pem` breaks on the day of the change. Not built. |
| A copy of the authority with name constraints | A rotated key has the names of its predecessor, and a client that ignores a root's constraints accepts silently. Not built. |
| **The nodes' existing certificates as trust anchors** | Chosen. Nodes change nothing, and the file needs no signature. |

`api-bundle.pem` has the certificate of every machine that is not retired, spares included, so an automatic replacement needs no new file to keep serving.

**Clients.** A certificate that is not self-signed is an anchor only with OpenSSL's partial chains. A client without that option refuses every node, so the mistake shows at once.

| Client | Setting |
|---|---|
| Go, curl 7.88 | None |
| Node.js 20.20 | `allowPartialTrustChain: true` |
| Python 3.11 | `context.verify_flags \|= ssl.VERIFY_X509_PARTIAL_CHAIN`; checked once, and not in CI |

**Cost.** A stale bundle refuses a new key, so `add-nodes` and `replace-node` need a distribution to the storefronts. A stale revocation list would accept it.

**Wrong guess.** The first version rebuilt the bundle from `cluster.toml` in `replace-node`. That file does not know which machines spares have replaced, so the command
would have trusted them again. Now only `trust-bundle` rebuilds it, from the metadata group's leader; the other commands change one entry.
