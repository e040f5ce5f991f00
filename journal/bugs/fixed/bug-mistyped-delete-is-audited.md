# A delete with a mistyped path writes its secret to the audit

State: fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** `POST /api/v1/admin/delete/`, with a trailing slash, got 400. The audit had its body, with the query.

**Cause.** The audit recorded the body of any request under `/api/v1/admin/`, except on the delete's exact path.

**Fix.** It records only a body that is a well-formed admin request, which has no field for a query. Control acts on no other.

**What was missed.** [Text after a first, valid JSON object](bug-admin-ignores-a-second-request.md) was still recorded.

**Cost.** The entry of a malformed admin request has no `request`.

**Test.** `TestAuditAndCredentials/actions` in `internal/server/gateway`.
