# Without credentials, etcd's port answers other web sites

State: fixed

**Found by** an independent tester of access control.

**How it showed.** A GET with a foreign `Host`, or marked as cross-site, got 200 from `/members`, `/version` and `/raft/probing` on a control member's third port.

**Cause.** etcd opened that port itself, with no guard in front.

**Fix.** Without credentials the member opens the port, and serves etcd's peer handler behind the guard of every other port. The name in its own `--advertise` is let through too, since peers call it by that.

**What was weighed.** TLS with a certificate that no browser trusts would change every stored peer URL from `http` to `https`.

**Cost.** None. With credentials etcd still serves the port, and demands the members' certificate.

**Test.** `TestEtcdsPortRefusesWebPages` in `internal/cluster/control`.
