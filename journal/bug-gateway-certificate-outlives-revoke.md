# A stolen `gateway.pem` stays valid after `credentials revoke`

State: open

**Found by** the author of [`credentials revoke`](bug-member-cannot-be-revoked.md).

**How it shows.** After `renew` and `revoke`, a client still sends its request to a server that shows the replaced gateway certificate. A thief of `member/` who can take a gateway's address
so gets tokens and lines, until the certificate expires. The only remedy is new credentials, on every member and client.

**Cause.** The list names only members' certificates, and only members have it. A client has just `ca.pem`. Nor do etcd's outgoing connections check the list, which no test shows.

**Left to try.** Neither was built:

- Let `revoke` replace the public authority. Every client then needs the new `ca.pem`, but other programs' clients are covered too.
- Give clients a list beside `ca.pem`. Few log senders would read one.

**Test.** `TestAReplacedGatewayCertificateCanBeShutOut` in `internal/server/gateway`.
