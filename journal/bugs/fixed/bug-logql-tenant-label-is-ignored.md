# LogQL reads `__tenant_id__` as an absent label

State: fixed

**Found by** an independent test of LogQL against Loki's documentation.

**How it showed.** Over two datasets, `__tenant_id__="b"` found nothing, and `!="b"` found everything.

**Cause.** Nothing derives the label from a line's dataset.

**Fix.** A matcher, filter or grouping that names it gets 400, which says to use `X-Scope-OrgID`.

**Cost.** A pushed label of that name cannot be named in LogQL either.

**Test.** `TestTheTenantLabelIsRefused` in `internal/model/query/logql`.
