# A resend of lines that are dated ahead undoes a delete, after a recovery

State: fixed

**Found by** an independent test of recoveries.

**How it showed.** A keyed request was dated ten minutes ahead, one of its lines was deleted, and the rules changed. The cluster was recovered from an archive that lacked the request. Its resend brought the deleted line back.

**Cause.** The [survey](../../replaced/first-tries.md) covered the batches that shards held, and not those that only a delete lists. So the resend passed for new, and got other IDs.

**Fix.** A survey has the times of deleted lines that lie ahead. And where a survey rules out a batch whose home is missing, another shard is asked whether a delete lists it.

**Cost.** One more question for an old or ahead-dated request whose home is missing, in a cluster that has had a delete.

**Test.** `TestASurveyCoversABatchThatOnlyADeleteLists` in `server/node`, and `TestADeletesListIsHeardWhileTheHomeIsMissing` in `write/intake`.
