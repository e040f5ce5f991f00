# A pair in a message replaces its request's tenant

State: fixed

**Found by** an independent test of ingest.

**How it showed.** `INFO copied rows tenant=acme`, sent with `X-Scope-OrgID: shop`, was stored with the tenant `acme`.

**Cause.** The header filled the field only where a line lacked it, and a field that ingest had read from the message passed for the sender's.

**What failed.** The header was made to replace any `tenant` that came from the message. An independent test found that this discarded an application's own member, from logfmt lines and from JSON inside a container's record. Masks and deletes on it then missed lines, so it was taken back.

Keeping both values, as `["acme","shop"]`, was built and run on a cluster. `tenant:shop` then found the lines, but four other things went wrong:

- A stored rule that drops `tenant:shop noise` dropped a line that it had kept.
- A mask for `-tenant:shop` let a secret through.
- LogQL's `{tenant="acme"}` found nothing.
- `stats count() by tenant` had a row for the array, and none for either tenant.

A third attempt let the header win only over pairs after prose, and kept theirs as `tenant_2`. Beside a gateway of 0.3.2, under a route for `tenant:shop`, a keyed request that went to both gateways was stored twice, in either order.

A new cluster version could keep such retries single. But `INFO paid tenant=acme card=4111` is also how `log/slog` writes a record's own field. A stored mask for `tenant:acme` would stop covering it at the upgrade, with no sign, which is [the leak that undid a like fix](bug-mentioned-service-escapes-rules.md).

**Fix.** The header wins over a record's members and its text, whose value becomes `tenant_2`. Rules try both values, which ends the leak, and receipts keep a retry single. See [the order of precedence](../../ingest/precedence.md).

**Test.** `TestNoTextReplacesATenant` in `internal/write/intake`.
