# Cold lines: one boundary, and the replica's own copy wins

**Decision.** Each replica keeps a *boundary*: a time for each dataset, and a version of the catalog. It answers from its own batches, and from the archive's that lie before the boundary and that it does not hold.
Listings carry the boundary as they carry the horizon. Recovery only raises it.

## The problem

Replicas cut and order their batches differently from each other and from the archive. So no file on a node equals a segment in the store, and each replica drops its copy at its own moment.
Every answer must still have each line once, and nothing recent may wait for the store.

## The options

Only the last was built.

| option | outcome |
| --- | --- |
| replicas adopt the archive's segments, and mask their own copies | A write must ask whether its batch is cold, so a resend waits for the store. Marks, cursors and tails need a second index of positions |
| each replica notes which segments it holds in full | It must read every segment's index, and keep the result and the catalog on its disk. A new segment counts as cold until it is read, so a recent search could wait for the store |
| a boundary by arrival | One sender whose clock is a year ahead makes every search reach cold lines, and hides them from a growth's survey |
| **a boundary by the later of arrival and timestamp** | No cold line has a recent time. A recent search makes one comparison, and a restart needs no catalog |

The cost is that a file with a batch dated ahead is rewritten in place of being removed, and that recovery must save such batches again.

**The catalog's mask does not decide.** A resend may reach one replica, be uploaded, and mask the saved copy. If that replica dies, the only unmasked copy is in a segment that is not yet cold.
So a masked copy yields only to another cold one, and a rewrite keeps masked copies.

**Eviction is recorded in the catalog first.** A damaged segment is normally dropped and uploaded again. Dropping a cold one would make answers complete without its lines.
The boundary cannot tell the two apart, since it passes the segments that failed their read-back. The mark is one more commit for each segment. It is no edition, so it voids removals and no uploads.

**Recovered lines stay in the store.** Copying 14 days back would be an ingest of 2.4 billion lines a shard.

## The index

A segment's own filter costs three requests, and 400 busy days are 70,000 segments a shard. An index has 40 bits of each key, in pages of one size, so a look-up is one request with no directory.
By arithmetic it takes under 4 bytes a key, and one absent key in eight passes for one segment.

| merged at once | indexes over 400 days: mean, worst | times that a key is written |
| --- | --- | --- |
| 4 | 26, 35 | 7 |
| **8** | 31, 45 | 5 |

The small indexes are mostly of hot days, which no search looks up. Pages of varying size would waste no room, and would double the requests.

## Measurements

One shard on three nodes, which shared three cores with SeaweedFS. A proxy added 30 ms to each request. The archive had 3.7M container lines, and then 400 segments of 5,000 lines, one a day. Each figure is from one run.

| work | time | requests |
| --- | --- | --- |
| `admin recover`, with the container lines alone | 1.6 s | |
| a count of them all, straight afterwards | 0.24 s | 42, with the warming |
| 30 jobs a second on them, from the cache, beside ingest | p50 20 ms, p99 69 ms | |
| `admin recover`, with the 400 days too | 6.9 s | |
| a rare ID over 400 days, not in the cache (5 IDs) | 77 to 84 ms | 15 |
| a count of a word over 400 days, not in the cache; and again | 1.1 s; 4 ms | 442; 0 |

A hot job's CPU is unchanged within the noise. `BenchmarkShard/container` gave 1.44 to 1.47 ms before, 1.03 to 1.46 ms now, and 1.34 to 1.50 ms with a boundary, in three alternating runs.

A busy shard's 70,000 segments were not tried.

## What went wrong

- **Hot searches waited for the store after all, at the gateway.** Sixty counts on a store that hung filled the admission window, and recent searches were refused as busy after 500 ms.
  A node's progress report now says that it waits for the archive, and the search leaves the window. Recent searches then took 1 to 2 ms.
- **An answer without the archive was first sent as unproven.** A gateway that has just started drops those, so the answer was empty. It has a field of its own.
- **A scan showed a batch that a look-up denied.** `TestHandOver` found it, in a segment with one expired dataset. A diverted batch could have been counted twice. Expired batches are now masked.
- **The index slowed rare IDs to a p50 of 44 ms when every segment was in the cache.** It is now skipped then.
- **The page's list of fields opened every segment,** and went over the budget. The catalog now has a hash of each segment's names, and one of each kind is opened.

## What is left

**`TestHandOver` has failed twice with no cause found,** each time after the loss of all replicas. The first time a batch was missing. The second time its lines or its look-up were wrong, and the detail was not kept.
Neither seed failed again. Three gaps were closed afterwards, and none is known to be the cause: a raised boundary did not by itself make the log dirty,
a recovery could use a catalog that was read before the loss, and a rewrite could lower a segment's number of deletes.

One round of the `archive-*` scenes, on three overloaded cores, had busy and late answers in its last 17 s, and no wrong one. Whether cold reads added to that overload is not known.

A cold segment that is lost for good keeps its times partial, and `admin flush` failing, until it expires. No command gives it up.
Cold lines never return to the nodes, even if `hot` is raised. A scan cannot know its size beforehand, so only its timeout bounds it.
