# A member's certificate cannot be revoked

State: fixed

**Found by** a review of the guarantees.

**How it showed.** A copy of `member/` passes a node's handshake until it expires, even after `credentials renew`. The only remedy is new credentials,
and a restart of the whole cluster.

**Cause.** All members share one certificate, and members check only its authority.

**Fix.** `renew` notes the serial number of each members' certificate. `credentials revoke` lists all but the present one in `member/revoked.crl`, and both ends of a connection between members refuse those.
It is a standard list, because etcd's port takes no other check. It is a step of its own, since members that get the new certificate first must go on talking to the others.

**What stays.** Connections that are open last until a restart, which may be of one member at a time. Clients have no such list, so [the stolen gateway certificate](bug-gateway-certificate-outlives-revoke.md) is good until it expires.
[A certificate that 0.1.0 replaced](bug-unnoted-certificate-outlives-revoke.md) was never noted, which was a bug of its own.

**Cost.** A new command, and two new files among the credentials. Each handshake between members looks for the list.

**Test.** `TestAMembersOldCertificateCanBeShutOut` in `internal/server/gateway`. It used to expect `renew` alone to shut the old certificate out, which would split a cluster while the new one is being copied.
