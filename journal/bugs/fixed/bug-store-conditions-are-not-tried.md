# The archive took a store's acceptance of a condition for its enforcement

State: fixed

**Found by** reading what stores document. MinIO accepts `If-Match` on an absent key, and Google's store documents `If-None-Match` only for reads.

**How it showed.** An upload counted as [fenced](bug-very-late-upload-follows-erasure.md) in a store that would have completed it after its placeholder was removed. And only control tried `If-None-Match`, once. A node that reached the bucket through another proxy, or after its server was replaced, would have overwritten commits.

**Cause.** The trial of `If-Match` made only a write that ought to succeed.

**Fix.** The trial also fills a placeholder that it has removed, which must fail. A store that allows that is treated as one with no such condition. Every member tries `If-None-Match` before it creates anything. Both findings last a minute. A read also fails if the store ignores `Range`, where the wrong bytes used to pass for damage.

**What was given up.** We looked for a real fence on such a store. It does test `If-Match` against an object that exists, so a removal could leave a small marker in the object's place. But a late duplicate of any upload can follow any removal, so every removed object would need its marker for good. The wait of 2 minutes and the repeated sweeps remain the defence there.

**Cost.** About 12 small requests in each minute in which a node uploads, and for each upload in a store that does not fence.

**Test.** `TestAnUploadIsFencedOnlyByAConditionThatTheStoreEnforces`, `TestNothingIsCreatedInAStoreThatIgnoresIfNoneMatch` and `TestAStoreThatIgnoresRangeGivesNoWrongBytes` in `internal/storage/objstore`. They use a server that follows Amazon's rules but for one. The older tests' server kept no objects, and so was itself such a store. Neither MinIO nor Google's store was run.
