# A member's certificate cannot be revoked

State: open

**Found by** a review of the guarantees.

**How it showed.** A copy of `member/` passes a node's handshake until it expires, even after `credentials renew`. The only remedy is new credentials,
and a restart of the whole cluster.

**Cause.** All members share one certificate, and members check only its authority.

**What a fix needs.** Each member needs a certificate of its own, which the list of revocations can name. It has not been tried.

**Test.** `TestAMembersOldCertificateCanBeShutOut` in `internal/server/gateway`.
