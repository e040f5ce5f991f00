# A delete that is repeated after its record was given up awaits no node

State: fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** Every copy of a delete's record is lost and given up, an older backup is restored, and the delete is run again, as the manual says.
With a node down, `status` said that the lines were erased from every disk, and that node still had them.
By reading, a replica that had yet to get the map could also show them after the command had returned. Three runs did not show that.

**Cause.** The same lines make the same record, so control only took back its mark as lost. Fences, the wait for gateways and erasures all go by the number of deletes, which had not changed.
A restore that supplied the record did the same. Nor did the repeated delete remove what had expired since the first.

**Fix.** Control also lists a delete with no lines, which is fenced and erased as any other is.

**Cost.** `status` counts one more delete. Supplying the record again is refused, as a new delete is, while control has yet to hear from some node.
So while a node is gone for good, a restore of a backup that has the given-up record exits with 1, where the release before restored it. `admin end-recovery --yes`, which `status` suggests, lets it through. An independent tester of restores found that.

**Test.** `TestADeleteThatIsRepeatedAfterItsRecordWasGivenUpAwaitsEveryNode` in `internal/cluster/deletes`, on real processes, and `TestARecordThatIsSuppliedAgainNeedsANewFence` in `internal/model/shardmap`.
