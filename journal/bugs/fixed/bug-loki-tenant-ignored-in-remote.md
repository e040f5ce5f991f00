# LogQL's `X-Scope-OrgID` does not narrow a remote, if this cluster has only `default`

State: fixed

**Found by** an independent tester of several clusters, before any release had them.

**How it showed.** With `cluster=us` and the tenant `pay`, a count was 47,878, which was every dataset of the remote. `pay` had 3,994 lines. Roles still held, but a proxy that sets the header to keep a client to one tenant did not.

**Cause.** The header is ignored while `default` is the only dataset, and only this cluster's datasets were consulted.

**Fix.** In a call that has a remote, the header always names datasets, as `dataset` does.

**Test.** `TestLokisTenantNarrowsARemoteThoughThisClusterHasOneDataset` in `internal/testing/spanning`.
