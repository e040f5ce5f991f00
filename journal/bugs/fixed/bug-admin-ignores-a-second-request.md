# An admin request's text after its first JSON object is ignored, and audited

State: fixed

**Found by** an independent tester of [the audit's fix](bug-mistyped-delete-is-audited.md). The developer who fixed it saw that deletes had the same mistake.

**How it showed.** A body of `{}` and a secret went whole into the audit. A delete with two JSON objects, one to a line, was answered as if it had only the first.

**Cause.** Three places each decoded one JSON value from the body, and none looked at what followed.

**Fix.** All three use `base/strictjson`, which refuses any text after the value. The request gets HTTP 400, and its body is not audited.

**Cost.** None.

**Test.** `TestAuditAndCredentials/actions` in `internal/server/gateway`.
