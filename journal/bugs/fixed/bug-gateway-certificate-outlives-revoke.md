# A stolen `gateway.pem` stays valid after `credentials revoke`

State: fixed

**Found by** the author of [`credentials revoke`](bug-member-cannot-be-revoked.md).

**How it showed.** After `renew` and `revoke`, a client still sent its request to a server that showed the replaced gateway certificate. A thief of `member/` who could take a gateway's address
so got tokens and lines, until the certificate expired. The only remedy was new credentials, on every member and client at once.

**Cause.** The list names only members' certificates, and only members have it. A client has just `ca.pem`.

**Fix.** Each gateway certificate has one more name, for its generation. `revoke` signs `ca.pem` again, with the same subject and key, and with a name constraint that excludes the earlier generations.
The old file and the new both accept the present certificate, so clients can get the new one at any pace, and senders' certificates stay valid.

Against real gateways, this release, 0.1.0, curl, Node and rsyslog then each refused the replaced certificate, and took the present one with either file.

**What stays.** No fix can leave a client as it is. Before `renew`, a client with the old `ca.pem` must accept the certificate from the gateway's address. After `revoke`, the thief shows it the very same.
A certificate that [an earlier release made](../open/bug-earlier-gateway-certificate-outlives-revoke.md) has no such name, and Java ignores the constraint.

**Wrong guess.** That an authority with the same name and key must accept the old certificate too.

**Test.** `TestAReplacedGatewayCertificateCanBeShutOut` in `internal/server/gateway`, and `TestRevokingShutsOutReplacedGatewayCertificatesAndNoOthers` in `internal/auth/creds`.
