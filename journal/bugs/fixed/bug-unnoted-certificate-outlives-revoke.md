# A members' certificate that 0.1.0 replaced cannot be revoked

State: fixed

**Found by** the author of [`credentials revoke`](bug-member-cannot-be-revoked.md).

**How it showed.** Release 0.1.0 renewed the credentials. After an upgrade, `renew` and `revoke`, the certificate from before that renewal still passed a node's handshake, until it expired.

**Cause.** The list is of serial numbers, and 0.1.0 noted none.

**Fix.** `renew` gives each members' certificate a name for its generation, and one for each before it. `revoke` writes the present number to `member/generation`, and members then demand that name.
So every earlier certificate is refused, noted or not, and every later one passes. A rule by date of issue was considered, but etcd can check only a name. It checks that on its outgoing connections too, where it never read the list.

**What it broke.** An independent tester renewed from a directory that had been put back from a backup, and with an earlier release. Both issue too early a generation, which every member refuses.
The authority cannot know what it has forgotten. So a running member now keeps its old certificate in that case, and one that starts says how to mend it (`TestARenewalOfTooEarlyAGenerationShutsNoRunningMemberOut`).

**Cost.** One more file in `member/`, and one more name in the certificate at each renewal. After a `revoke`, a certificate from an earlier release's `renew` is refused. Members of an earlier release ignore the file.

**Test.** `TestACertificateThatTheFirstReleaseReplacedCanBeShutOut` in `internal/server/gateway`, and `TestARenewalAfterARevocationIsLetIn` in `internal/auth/creds`. No test covers etcd's outgoing connections.
