# A stolen `gateway.pem` stays valid after `credentials revoke`, if an earlier release made it or the client is Java

State: open

**Found by** the author of the fix for [gateway certificates](../fixed/bug-gateway-certificate-outlives-revoke.md).

**How it shows.** A client with the new `ca.pem` still trusts a replaced gateway certificate that commit 1df2c7c or an earlier one made, until it expires. A Java client trusts any replaced one.
The remedy is new credentials, on every member and client.

**Cause.** `ca.pem` excludes a certificate by the name of its generation, which those lack. Their other names are the present certificate's too. Java does not apply a trusted certificate's name constraints.

**In part.** `renew` notes such a certificate as it replaces it, and `revoke` then says so, and exits 1. It cannot know of one that an earlier `renew` replaced.

**Left to try.** Replace the public authority in three steps: clients trust both, gateways change over, and clients drop the old. It was designed, and not built.
The old `ca.pem` has a path length of 0, so it can vouch for no successor. If `revoke` changed over, every sender would stop until it had the new file. If the next `renew` did, a client that had missed the file would stop two years later.

**Test.** `TestAGatewayCertificateOfAnEarlierReleaseCanBeShutOut` in `internal/auth/creds`.
