# One kind of setting, and one cluster version

**Decision.** Every setting is a named entry with a revision, and sets merge entry by entry. A change is confirmed once
most of the nodes that hold replicas have saved it and know of nothing else. One number in the map gates formats, and
rises by itself once every member supports a higher one. This builds on [what a recovered control may do](recovered-settings.md).

## The problem

Three settings were each spelled out in the map's codec, the heartbeat's, a merge, a comparison and a test for sameness.
Datasets, roles, rules and alerts would have added five more. Reading that code against the promise that a setting never goes back showed three gaps:

- A change was confirmed once etcd had it, before any other disk did.
- All rates shared one date. A recovered control that set one rate undid every other change that it had missed.
- A change was ordered by clocks alone. Once one had been dated far ahead, the dates turned into a counter.

There was no way to tell which program a member ran either, so new fields were smuggled past old members: in a spare bit, or in an English sentence.

## Options

| For | Option | Verdict |
| --- | --- | --- |
| order | a counter | two recoveries from one map count to the same number, and the history with more retries wins. The model finds that within about 200 histories |
| order | the time, raised so that it rises | a counter again, for as long as one date lies ahead |
| order | **an era and the time** | a clock behind the last change opens a new era, in which times order changes again |
| order | a ballot that most nodes promise first | needs no clock, but refuses every change while most nodes are down or full. That is when operators revoke tokens and shorten retentions |
| confirming | once etcd has it | lost with control's disks. The model finds that in its first history |
| confirming | once any one node has saved it | two confirmed changes need not meet. Found within 70 histories |
| confirming | **once most nodes that hold replicas have saved it, and report control's own sum** | two majorities meet, so a control that has missed a confirmed change learns of it before it confirms another. Without a majority the change is in force, and the command says that it is unconfirmed |
| noticing | a count or a latest revision in each heartbeat | misses an old entry that control lacks, once control has made a newer one |
| noticing | **a hash, and control asks for the map behind any that it does not know** | 16 bytes a heartbeat for any number of kinds. A member that only missed a change offers its map once, and starts no recovery |
| storing | a file of their own on members | two files can disagree after a crash or a partial restore, and a gateway must never start with a map and no revocations |
| storing | **with the map on members, apart in etcd, and only changed entries in a delta** | etcd keeps up to 128 revisions of the map, and none repeats the settings |
| removing | a tombstone for the whole section at each `apply` | frees old tombstones, but a recovering control would remove entries that its preview never showed. Used only to convert the old list of rates |
| version | the operator raises it | keeps a way back for longer, but a step that is forgotten leaves features off. There is a way back until the last member is upgraded |

An entry gets a new revision whenever a request states it, even with the same value. Otherwise confirming "14d" on a stale control
would protect nothing against an unconfirmed "1d" on a node that is away.

With 600 nodes and 10,000 revoked tokens, a delta that changes nothing is 12 bytes, where the list alone took 140 KB of each. The map in etcd is 45 KB,
and a member's file 435 KB, since an entry is larger than a bare ID. On a crowded machine a change took 8 ms of the controller's time, and reading a setting 0.3 µs.

## What the model found

`settings_model_test.go` runs the real controller against nodes that stop, fill their disks and have wrong clocks, and gives control empty and old disks.
After 1,665 histories it found a fault that the map had had all along. A member with another map of control's own version needs a new version, and that
was judged on the merge of all offers. One more offer could make the merge equal to control's map, and the member then took deltas on the wrong base for good.
Each offer is now judged by itself, and every heartbeat's sum is compared with that of the version it names. 45,000 further histories were clean.

The default 100 histories miss some planted faults, such as trusting a sum that is not on disk yet, so those have tests of their own.

## What is left

An unconfirmed change could win over a later, confirmed one, until controllers [claimed their eras](../bugs/fixed/bug-unconfirmed-setting-wins.md).
Two majorities meet only if the nodes keep their disks, and a stale map still names most of the nodes that hold replicas. Beyond that, [the order rests on the clocks](../bugs/undecidable/bug-settings-whose-majorities-do-not-meet.md).
