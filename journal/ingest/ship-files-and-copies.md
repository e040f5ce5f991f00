# Record every file, and never merge two on their text alone

**Decision.** Ship keeps a durable cursor for every file that it has seen, read or not. A file counts as a copy only
if its text fits *and* rotation could have made it. A missing file's cursor is not dropped to make room.

[Dated text](ship-dated-text.md) has since replaced the guesses about copies whose source is still there.

## The problem

At b2e3646, ship lost or repeated lines and exited 0 in four ways, each from a shortcut:

| fault | shortcut |
| --- | --- |
| a file seen with a full outbox, then rotated: 0 of 100 lines | a cursor was saved only once something was read |
| an empty file, written and renamed to an unusual name, was never sent | the same |
| three generations of a crash loop were stored as one | any file that was a prefix of an open one was a copy |
| 400 logs away for 1.5 s: 144 sent again | only 256 missing cursors were kept |

The random test missed them because every line in it was unique, and ship always read what it saw.

## Options

- **Inodes alone** (reasoned about). Simple, and right for renaming. It repeats every copied, compressed or restored file.
- **A hash of all that was read** (reasoned about). It cannot help here: a crash loop's generations *are* equal. It is needed
  all the same, for [files that only begin alike](../bugs/fixed/bug-ship-skips-files-that-begin-alike.md).
- **Wait, and see whether the source goes away** (reasoned about). It tells rotation's copies from equal generations, but sends
  every backup again. It stays as the last resort, 5 seconds, where the evidence is unclear.
- **The order of births** (chosen). `statx` gives a time of birth that no program sets. A copy is born after its source and
  while the source exists; only the live file is copied; nothing is compressed twice. Birth also tells a reused inode from its last file.
  Where a file system keeps none, names and times of modification decide, and the live file's prefix is a copy, as before.

For names, we considered sending any neighbour that starts with the log's name. That would send `app.log.lock`. Instead, when a
copy is found by content under `app_1.log.gz`, the log learns the shape `app_#.log`, which finds generations that were never seen.

## What the new random test found

`TestRandomHistories` adds equal generations, a full outbox, an absent directory, four naming schemes, three compressors
and expiry. The first version of the model passed every older test, and failed about 84 of 600 histories.

| wrong guess | correction |
| --- | --- |
| a file born after its source went missing is no copy | missing is not gone. The bound starts only when the end was seen, or a sibling is found by inode |
| a half-written `.gz` can be matched like any file | it waits while its plain file stands beside it, or it takes an equal generation's cursor |
| a compressed prefix of the live file, born after it, is its copy | logrotate creates the new file *before* it compresses the old |
| a file once seen to be a copy has first claim on the cursor | a backup then beat the rotated file, which was sent again. It has the last claim |
| a file that no longer fits its cursor is new | it may have been truncated since its head was read, which left a second cursor for one text |

After those, 2,000 of 2,000 passed (`go test ./internal/write/ship -histories 2000`). The test leaves out what no shipper can
see: a file truncated and refilled unseen with the same text. It also lets ship notice deletions before more equal generations come.

Two more runs are worth knowing. A command test then showed that a compressed file could take the cursor of an unrelated file which
that run had not named, so a cursor whose file still exists now stays with it. And `TestExactlyOnceThroughKills` failed once, on a
crowded machine, with its message not kept. 170 further runs passed, 80 of them eight at a time on four cores, as did 4,000 of
the race test. The cause is unknown, and may lie in ship or in the test's cluster.

## Encodings

Decoding in the reader, as for a byte-order mark, would decode a followed file from its start at each growth. So `--encoding`
leaves cursors in raw bytes, and finds a line's raw end by decoding into a buffer of exactly its length.
Invalid UTF-8 is sent with a notice and not refused, because one byte from a stranger in an access log must not stop it.

The xz library reports a clean end for a file cut between blocks. A test of every cut found that, and ship now checks the stream's last bytes.

## A proxy's 413

Smaller requests from the start would not help an outbox that is already written, nor a lower limit. The cluster knows a retry by its
*decompressed* bytes, so ship first recompresses with zstd, which keeps the request's identity. Only then does it halve, recording each
split first. Recording only the splits repeated 921 lines of 5,000 when the limit fell between runs, so acknowledged parts are recorded too.
