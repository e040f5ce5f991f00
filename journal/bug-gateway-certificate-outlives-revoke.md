# A stolen `gateway.pem` stays valid after `credentials revoke`

State: open

**Found by** the author of [`credentials revoke`](bug-member-cannot-be-revoked.md).

**How it shows.** After `renew` and `revoke`, a client still sends its request to a server that shows the replaced gateway certificate. A thief of `member/` who can take a gateway's address
so gets tokens and lines, until the certificate expires. The only remedy is new credentials, on every member and client.

**Cause.** The list names only members' certificates, and only members have it. A client has just `ca.pem`.

No fix can leave the clients as they are. Before `renew`, a client with that `ca.pem` must accept the certificate from the gateway's address. After `revoke`, the thief shows it the very same.
Nor can one gateway certificate serve both an old `ca.pem` and a stricter new one: the authority allows no intermediate, and one with the same name and key would accept the old certificate too.

**Left to try.** Neither was built:

- Replace the public authority in three steps: clients trust both, gateways change over, and clients drop the old. That covers other programs' clients, and senders' certificates must be issued again.
- Give clients a list beside `ca.pem`. Few log senders would read one.

**Test.** `TestAReplacedGatewayCertificateCanBeShutOut` in `internal/server/gateway`.
