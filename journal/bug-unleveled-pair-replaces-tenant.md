# A pair in a message replaces its request's tenant

State: open

**Found by** an independent test of ingest.

**How it showed.** `INFO copied rows tenant=acme`, sent with `X-Scope-OrgID: shop`, was stored with the tenant `acme`.

**Cause.** The header filled the field only where a line lacked it, and a field that ingest had read from the message passed for the sender's.

**What failed.** The header was made to replace any `tenant` that came from the message. An independent test found that this discarded an application's own member, from logfmt lines and from JSON inside a container's record. Masks and deletes on it then missed lines, so it was taken back.

**Left to try.** Keep both values, as a repeated name does. That must not change the line's ID.

**Test.** `TestNoTextReplacesATenant` in `internal/write/intake`.
