# An Elasticsearch index name is cut at an escaped slash

State: open

**Found by** an independent tester of the clients.

**How it shows.** Date math has a slash, as in `<logs-{now/d}>`. Sent in the path of `_bulk` or `_doc`, it is stored as `_index=<logs-{now`. With an ID in the path, the request gets 404. A name in a bulk action is kept whole.

**Cause.** The path is split after it has been unescaped.

**Why it stays.** No fix was built. The name goes into a request's digest, and its length into the sizes by which batches are cut. So a gateway that read it otherwise would give a retry other batches than its first try, which needs a new cluster version.

**Test.** `TestAnIndexNameMayHaveAnEscapedSlash` in `internal/write/intake` is expected to fail.
