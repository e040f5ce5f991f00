# An operator's own certificate that lists `localhost` fails the documented Prometheus configuration

State: cannot be fixed

**Found by** an independent tester of the operator's tools.

**How it shows.** `gateway.pem` is from the operator's own authority, and has `localhost` among its names. Every member shows it to a client that asks for `localhost`, so one that trusts only `ca.pem` refuses the handshake.
The docs said that `ca.pem` always serves. Prometheus needs the operator's authority as its `ca_file`.

**Why no fix is possible.** One client asks for `localhost` and trusts `ca.pem`. Another asks for `localhost` and trusts only the operator's authority, as on a gateway's own machine.
Their hellos are the same, and they need different certificates. The second works today, and preferring `localhost.pem` would break it.

**Test.** `TestCAPEMServesForLocalhostWhateverTheOwnCertificateLists` in `internal/auth/creds`.
