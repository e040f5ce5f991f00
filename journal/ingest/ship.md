# Exactly once from a file

**Decision.** `ship` writes each request to an outbox before it sends it, so that a retry has the same bytes and is stored once.

## Why an outbox

The cluster stores a keyed request once, and knows a retry by its bytes. The usual shipper
keeps only an offset, and after a crash reads the lines again. That cannot give the same
bytes: the file has grown, so the batch ends elsewhere; lines with no time get another; and
rotation may have truncated the file. Recording each request's byte ranges would fix only
the first.

So ship stores the request itself, and commits it together with the cursors (d8d7f88). The
price is four syncs and a compressed copy for each request, at most once a second unless
there is a backlog. The outbox also lets ship read ahead of rotation during an outage.

## Knowing a file

| by | fails when |
| --- | --- |
| name | it is renamed |
| inode | it is copied and truncated, or compressed, or the inode is reused |
| its first bytes | logs start with the same banner, or are still shorter than the fingerprint |

A cursor therefore has the inode, the first 512 bytes, and a hash of the 1,024 before its
offset, and follows content through copies and gzip. Rules run from the surest to the weakest,
each over every file before the next. Content alone never merges two files: names must allow
that one is a rotation of the other, since dated logs often start alike (938b90d).

## What the tests missed

Two hundred seeded stories, with a look or a crash between any two of logrotate's system
calls, passed (9df0ee6). Then a test with real processes and `kill -9` put a whole generation
out of order in 3 runs of 24, on a busy machine. The stories let rotation act only between
ship's steps, never inside one.

Reasoning about the code did not find the cause. A test that rotates every few milliseconds
beside a running scan failed 44 runs of 400 within seconds, and showed these faults (3c4a0d7):

| fault | fix |
| --- | --- |
| a listing taken during a rotation found a newer generation before an older | look again while a log is changing, read nothing of it meanwhile, and sort all its files afterwards |
| a copy that was still empty when opened was taken for a new file, and could be sent twice | an empty rotated file waits |
| a file truncated during a comparison was set aside, and its next copy taken for new | compare it again |
| **`ReadAt` is not one system call.** It read the old content's last bytes, and after a truncation went on in the new content, giving half a line. Once in 6,000 runs | check the content again after every read that found text |

After that, 8,000 runs passed. Generations whose times of modification tie can still be
misordered, which takes two rotations within about 4 ms.

## Snappy, not zstd

The goal is 2 CPU-µs a line, and zstd at its fastest was 42% of ship's 3.1. On the fleet's
259-byte lines, in 2 MiB requests:

| | bytes a line | CPU-ns a line |
| --- | --- | --- |
| zstd (d8d7f88) | 39 | 930 |
| S2 | 67 | 360 |
| **Snappy** (69338ee) | 68 | 325 |

The fleet's traffic rises from about 50 to 90 MB/s over all gateways, and the outbox lasts three
hours in place of six. We took that for a third less CPU on 4,000 hosts' backlogs. S2 gained
nothing, and Snappy is a format that others can read.

## Memory

Following one log, ship had 33 MB resident against a goal of 30. We expected the heap, but
`GOGC=25` saved 1 MB. Only 9 MB was ship's own. The rest was the 43 MB binary, mapped in
blocks as every package, etcd's included, initialised itself. Ship now unmaps its code once
after starting, and what it runs comes back: 27 MB. That frees nothing by itself. It turns
7 MB of mapped code into ordinary page cache, which the kernel reclaims first. A second, smaller
binary would do better, but there is to be one program.

## What did not help

Quoting JSON strings a word at a time, which halved the cost of unescaping them, changed nothing
that we could measure: 2.3 to 2.8 CPU-µs a line of plain text against 2.5 to 2.8, on a busy machine.
It was never committed. Plain text and logfmt remain 10 to 15% over the goal.

## Speed by format

On 8 cores of a quiet 32-core AMD EPYC, with lines of about 250 bytes, at commit 87f1bf5. Each is the median of three runs of
`GOMAXPROCS=8 go run ./tools/bench --targets ship --shape plain --scale 0.5 --duration 10s`, with the range.

| a file of a million lines | ship's CPU-µs a line | thousand lines/s |
| --- | --- | --- |
| JSON | 1.81 (1.73 to 1.98) | 488 (450 to 513) |
| logfmt | 2.19 (2.12 to 2.38) | 435 (407 to 460) |
| plain text | 2.38 (2.28 to 2.52) | 381 (355 to 388) |

Following one log at 300 lines a second takes 0.43% of a core (0.41 to 0.55), and at most 31 MB
(29 to 31). Most of that is pages of the binary.

## Rare cases that the manual leaves out

| case | outcome |
|---|---|
| A tar archive that you name starts with a log that `ship` has seen | It counts as a rotation of that log. Logs that were joined, as by `cat`, count as the first of them |
| UTF-8 is appended to a UTF-16 file | `ship` stops there and exits 1 |
| Rotated files have the same text, or compression changes their modification times | Lines with equal timestamps can lose their order across those files |
| A log is copied to another directory, and the original stays | Its timestamps are distinctive only if one is finer than a millisecond, or they have eight different fractions of a second |
| A log is deleted while a program writes it | `--follow` reads on, and exits 1 if stopped meanwhile. If it cannot see writers, it holds the file's disk space until the next log is written, or for an hour of silence |
| A compressed pipe is interrupted | It resumes only if all its writers still run, and show in `/proc`. A tar or UTF-16 stream never resumes, nor does a run's second compressed stream |

A log that was rotated into a tar archive makes every run exit 1, until you unpack it under a rotated name and move the archive away:

```sh
tar -xOf logs.tgz app.log > /var/log/app/app.log.1 && mv logs.tgz /srv/archives
```

When lines that are over a quota fill the outbox, all pipes count as one file.
