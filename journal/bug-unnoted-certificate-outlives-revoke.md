# A members' certificate that 0.1.0 replaced cannot be revoked

State: open

**Found by** the author of [`credentials revoke`](bug-member-cannot-be-revoked.md).

**How it shows.** Release 0.1.0 renewed the credentials. After an upgrade, `renew` and `revoke`, the certificate from before that renewal still passes a node's handshake, until it expires.

**Cause.** The list is of serial numbers, and 0.1.0 noted none.

**Left to try.** Members could refuse any members' certificate that was issued before the one that `revoke` spared. Etcd's port would still take it. This was not built.

**Test.** `TestACertificateThatTheFirstReleaseReplacedCanBeShutOut` in `internal/server/gateway`.
