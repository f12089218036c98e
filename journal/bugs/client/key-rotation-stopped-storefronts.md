# The documented key rotation stopped running storefronts

**Found by** an independent tester of the clients (a model), with `key_rotation_stops_storefronts.py`. After the rotation of five order nodes, Go and TypeScript storefronts committed nothing.

**Cause.** The guide said only to copy `api-bundle.pem`. Both clients get its content once, and an older bundle refuses a new key by design.

**Fix.** The procedure was wrong, and now has the storefronts load each new bundle before the new key serves. The same step was missing for a replacement, a renewal and added nodes.

**Why not in the clients.** They get certificates, not a path, so they have nothing to read again, and a reload would be a new feature. Accepting any certificate of `ca.key` would accept retired keys,
which the bundle exists to refuse. The script follows the former procedure, and so still shows the outage.
