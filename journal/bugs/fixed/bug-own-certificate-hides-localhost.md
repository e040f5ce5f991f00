# An operator's own certificate that lists `localhost` fails the documented Prometheus configuration

State: fixed

**Found by** an independent tester of the operator's tools.

**How it shows.** `gateway.pem` is from the operator's own authority, and has `localhost` among its names. Every member shows it to a client that asks for `localhost`, so one that trusts only `ca.pem` refuses the handshake.
The docs said that `ca.pem` always serves. Prometheus needs the operator's authority as its `ca_file`.

**Why `localhost` cannot serve.** One client asks for `localhost` and trusts `ca.pem`. Another asks for `localhost` and trusts only the operator's authority, as on a gateway's own machine.
Both follow the docs of a release. Their hellos are the same, so they get the same chain, and a handshake proves the key of only its first certificate. That has one signer:

- If it is the operator's authority, the chain must lead from that to `ca.pem`. But `ca.pem` has a path length of 0, so it vouches for no other authority.
- If it is `ca.pem`, the chain must lead from that to the operator's authority. That takes the authority's key, which the cluster does not have.

**What failed.** Each was tried with a real gateway and curl.

| the gateway shows | trusting `ca.pem` | trusting the operator's authority |
| --- | --- | --- |
| the operator's certificate, as today | refused | works |
| `localhost.pem`, in a build that prefers it | works | refused |
| the operator's, with `localhost.pem` after it | refused | works |
| the operator's, with its authority signed by `ca.pem` | refused: path length constraint exceeded | works |

The second row would cut off working clients at an upgrade, which is worse than a refusal when Prometheus is first set up.

**Fix.** Members have a reserved name, `any.shardlight.internal`, which no operator's certificate lists, and the job that scrapes them all asks for that. The recipes that reach only a gateway keep `localhost`: nginx sends no name by default, and credentials lack the new one until they are renewed. We had called the bug unfixable, because we held the name fixed.

**Test.** `TestCAPEMServesForAnyMemberWhateverTheOwnCertificateLists` in `internal/auth/creds`.
