# An Elasticsearch index name was cut at an escaped slash

State: fixed

**Found by** an independent tester of the clients.

**How it showed.** Date math has a slash, as in `<logs-{now/d}>`. Sent in the path of `_bulk` or `_doc`, it was stored as `_index=<logs-{now`. With an ID in the path, the request got 404.

**Cause.** The path was split after it had been unescaped.

**Fix.** It is split first. The name goes into a request's digest, so such a request is stored twice if its tries meet both releases.

**Test.** `TestAnIndexNameMayHaveAnEscapedSlash` in `internal/write/intake`.
