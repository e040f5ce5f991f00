# Skip a lasting copy only if it is dated, and mark what was cut

**Decision.** `ship` takes a file for a copy only if its checksum fits, and either its source has gone or been truncated, or its text is *dated*: it has a time with a fraction, or two different times.
Any other file is sent, with a notice. Text that cannot be finished is kept, marked with `line_cut=true`, or refused.

## The problem

Fourteen known ways to lose, repeat or tear lines were left, and each fix had added a guess: how slowly a file grew, whether its log had ever been truncated, whether it was born before its neighbour was seen.
Each guess chose between two histories that leave the same files, so it moved the error from one to the other.

## Options

| option | result |
| --- | --- |
| more guesses | several had [caused](../bugs/fixed/bug-ship-repeats-copies-after-twin-fixes.md) [regressions](../bugs/fixed/bug-ship-resends-skipped-copies.md) of their own |
| a new matcher of 63 lines | exact in 1,000 dated histories, but lost lines in 89 of 1,000 undated ones |
| one rule on dates, with the rules for sources that have gone left as they are (chosen) | below |

## What it gained

The two random tests came first. They add `olddir`, lasting copies, and crash loops under `copytruncate`.

| step | dated histories that failed | undated ones |
| --- | --- | --- |
| before | 59 of 200 | 41 of 200 |
| the rule on dates, and old directories | 3 of 100 | 2 of 100 |
| a half-written copy in an old directory waits, and a lost file is sought for a minute | 4 of 400 | 0 of 400 |
| an old directory that is away with its log's waits for it to come back | 0 of 1,000 | 0 of 1,000 |

The real logrotate then ran five rotations in each of 384 set-ups: four ways to rotate, three to compress, four places for old files, two kinds of name, dated or not, and `ship` following or run now and then.
All were exact but for two groups. Undated logs under `copy` repeated, with a notice. Lines were lost, with a notice, in 48 set-ups whose `olddir` was neither named, nor below the log, nor seen to receive an open file.

## Where the definition is narrower, or wider

- Fewer than eight times may be a banner's. They count only if one is from after the source's text began.
- Workers that start together write the same seconds. A named `worker-1` needs a fraction.
- So do hosts on one schedule. A file that is no known generation of the same log needs [a time finer than a millisecond, or eight different fractions](../bugs/fixed/bug-ship-skips-other-hosts-archives.md).
- A copied directory is still known by the times of modification that `cp -a` keeps, or by one line from the old file's life.
- A copy that an earlier release had skipped beside its source stays skipped, so an upgrade does not repeat it.

The first rule doubted only a single time among other lines, so a crash loop that printed two fixed dates, or only its time of build, lost generations: 12 of 18 histories failed.
The file's birth is no measure either, since a log that is truncated is older than every build, and a copy is younger than its lines. So a cursor notes when the generation before it ended.
Eight or more old times may be a fetched log, or a job that says the same in each run. They count only if copying explains the file, and its source has since stood still.
To distrust all old times was rejected, since every copy of a fetched log would repeat. A copy whose source has grown [may be an earlier run](../bugs/fixed/bug-ship-skips-shorter-replay.md), so it is sent.

A log that is replaced or truncated, with no copy in sight, fails the run. An `olddir` that was never seen looks just like a job that overwrites its log, so both exit 1. [Ordinary rotation does not](../bugs/fixed/bug-ship-exit-status-misjudges-loss.md).

## What failed

- Dates were tried in place of all of `fork.go`. Without the names that it learns in a copied directory, generations were lost. Without its rule for a directory that comes back, whole logs repeated. Only its counts of timed lines went.
- The package did not shrink: it went from 8,529 lines to 8,700, without `parse`. Old directories, globs, archives' members and marks took more than the guesses had.
  Fifteen other rules were then switched off, one at a time, and nine failed a test. Two of the rest, `byDeletedFile` and `byOpenFile`, were deleted together, and 13 of 600 histories of renamed directories failed, those inspected by losing lines. All were kept.
- The first rule accepted any archive in the log's directory, and skipped `b.log.1.xz` as a copy of `a.log.1.bz2`. A copy must now be named as a generation of that log.
- With restarts gone, gzip on a pipe went back to the library's reader, which holds a member's last text until the next member begins. `gzipMembers` reads one at a time.

## Pipes

Continuing another run's packed stream took 173 lines of guesses, and still stored lines that nobody wrote. A run now looks into the pipe, and goes on only if a new text begins there.
To read and drop the rest was rejected, since one read could hold both the old stream's end and a new writer's first lines. The price is that a supervisor's pipe must be made anew.

Restarts inside gzip, which kept a spool small, were then of use only for the last second of a stream that cannot go on anyway. They went, and a packed spool is bounded at 256 MiB. Beyond that, a kill loses up to a second of lines, so the next run says so, and exits 1. Old spools are still read from theirs.
The witness of a large named pipe went too: such a pipe is taken for the same, and the line that spans the restart is marked.

## Rotation in detail

Ship keeps a checksum of all that it has sent of each file. It takes another file for a copy only if the checksum fits, and either
the source has gone or been truncated, or the text is *dated*: it has a time with a fraction, or two different times,
and these are no older than the file, or at least eight. So a banner's date of build does not count.
Any other file is sent whole, with a notice if it starts with text that was seen before.

| what happens, while ship runs or while it is stopped | what ship does |
| --- | --- |
| the log is renamed, or copied and truncated | finishes the old text, then reads the new from its start |
| a generation is compressed, appended to an archive, or copied and deleted | goes on in the new file |
| it rotates several times unseen | reads each generation, the oldest first |
| a copy stays beside its source, as a backup or with logrotate's `copy` | skips it if it is dated, and otherwise sends it after 5 seconds |
| a generation is shredded | leaves its random bytes unread, unless the file is still there a minute later |
| the log is written compressed, as `app.log.gz` | once it has changed, treats it as any log |
| a longer copy is renamed over it, as by rsync, or it loses its last lines | sends what is new |
| it is a link that moves to each day's file | reads each file whose name differs only in its numbers |
| its directory is renamed, and another takes its place | says so, follows the old files and the new, and reads what is left unseen in the old one, tar archives included |
| that other directory is a copy | skips what was copied, if the files kept their times or the lines are dated |
| it goes away, and comes back within 30 days | goes on where it was |
| it is deleted or truncated, with no copy | finishes it if it can, and otherwise reports from which byte it is lost |

Such a report makes ship exit 1, unless the file had been read to its end, and was a rotated generation or a log that had rested for 10 minutes and has nothing in its place.
A deleted log that ship held open to its end is no loss. A truncation with no copy, as by `copytruncate` with `rotate 0`, always may be.
