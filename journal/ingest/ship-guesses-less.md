# `ship` guesses less

Nine of the known issues were `ship`'s, and most came from a guess that an earlier fix had added. Each guess was right for the history that had prompted it, and a later test soon found another history with the same files.
One rule replaces them: skip only what a checksum proves, send only what was named or continues a named log, and otherwise stop, say so, and exit 1.

## Tar archives

An archive that started with a log's text took over that log's cursor, and 395 lines then judged its members one by one. They sent files that nobody had named, stored 3,516 lines for 3,020, and reported a loss that was none.

| option | result |
| --- | --- |
| Skip members by their names | Tried earlier. It lost the lines of a log that was packed under a working name |
| Record each skipped member | Not built. It saves lines only if somebody names the archive before it is deleted |
| Leave the archive unread, and fail | Chosen. Nothing leaks or repeats, and one `tar` command recovers the lines |

Archives are judged after all other files, so that a log which is first seen in the same scan counts, and so does a real copy that has taken the cursor.

- An archive that nobody named fails a run only if it has a log that is gone, or a member with a log's name and unknown text. Otherwise each backup beside a healthy log would fail every run.
- `tar` makes an empty file first, which a glob takes for a new log. That cursor is given up when the file turns out to be an archive.
- A refusal is not recorded. The log's cursor is kept instead, for as long as the archive exists. If it expired, the archive would become "any other", and be sent whole.
- A state of 0.3.3 may stand inside an archive, with members ahead that were sent from their own files. Those marks are still obeyed, each after its checksum.

The cost: an archive that is made again repeats all that follows its first changed line, with a notice.

## Other logs with a generation's name

An unseen generation can only come from a rotation. So each live log's cursor records since when it has been neither renamed nor truncated, and a file that appeared after that is another log.

That alone was not enough, in three ways.

- It lasts only until the log is rotated, and logrotate rotates `worker` and `worker-2` together. So a stranger is remembered: by its inode and first bytes, and by its name if that is an instance's, such as `-2`. A name such as `.1` is not remembered, since the next real generation takes it.
- A stranger may first appear during a rotation. If the log's known text went to `worker.1`, then `worker-2` is not that rotation's kind of name. A run with real logrotate still sent `worker-2.1.gz`: under `compress`, the log's cursor stays in its deleted file for ten seconds. So the archive that waits for that cursor counts too, and a name such as `worker-2.1` needs the log's own text to have been seen under its like.
- The first version lost lines in 2 of the random crash loops. Under `renamecopy` a generation is born long after its log was renamed, and when all generations have the same text, it may get no cursor. So a file that has the first line of a known generation is still sent, unless it has an instance's name.

One case has no answer: `worker-2` starts with all that was sent of `worker`, which has been written since. It may be a copy from before a truncation and a refill. It is skipped, and that run exits 1.

An independent test with real logrotate then found [three more ways in](../bugs/fixed/bug-ship-sends-other-instance-after-rotation.md), and turned the default round for an instance's name: it is skipped unless the log's own text has been seen under its like.

Two tests failed at first, and both wrote a generation directly, beside a log that never changed. One had faked a rotation, and now makes a real one. The other was right: under `*.log`, `app-DATE.log.gz` is what has become of a file that was asked for, whatever `app.log` does.

## Times inside sentences

A late time counted as a mention if it was over a day old, alone among eight lines without times, and not followed by another within 200 lines. Two banners defeated that. Now a time behind several words dates its own event only, whatever its neighbours are.

The first attempt changed only who borrows the time, and the file was still backdated: the lines after a dated line were joined to its event. So such an event now takes only a stack trace or indented lines. That split MySQL's slow log at `# Time: DATE`, so a lone label for the time is no sentence.

The cost: a mention dates its own line, which the count had spared. An old log with its time in a late column and no level stores its unindented continuation lines at the time of shipping, with a notice. `--time-format` mends that. [Rails and apt](../bugs/fixed/bug-ship-splits-rails-requests.md) write such logs, so their layouts are known by name.

## UTF-8 after UTF-16

Both bytes of about a quarter of the common Chinese letters are printable ASCII, and one byte of 上 and of 《 is a newline. So "a line of valid UTF-8" also matches sound text, such as 不上.

| rule | on 50,000 random runs of common letters |
| --- | --- |
| A line of 24 bytes, or a shorter one that one wide ASCII letter follows | Stopped after 125 KB of sound text |
| A line of 24 bytes with 8 different values, or a shorter one that three wide ASCII letters or the end follow. A wide newline's first byte ends no line | Read all of it, in both byte orders. Chosen |

To decode the rest as UTF-8 would turn a wrong guess into garbled text. To stop turns it into a notice.
A short UTF-8 line is still missed if it starts inside a wide line, or if wide text follows that does not start in ASCII. In big-endian text it is also missed if its length is even and more text follows.

## Details that the manual leaves out

- A name alone does not make a file a rotated log. If `worker-2` appears while `worker` is neither renamed nor truncated, `ship worker` skips it, with a notice. It also exits 1 if it cannot tell, because `worker` was empty or missing at the last look and has never been seen to rotate.
- Under `copytruncate`, if a log was empty at the last run, nothing shows which file is its copy. So `ship` skips a likely one, names it and exits 1.
- A log that was rotated into a tar archive is not read, because the archive may hold other files. An archive that is named is sent whole, unless it starts with a log that `ship` has seen.
- A copy is recognised by a checksum of what was sent. A lasting copy in another directory needs finer times because hosts on one schedule write the same seconds. A log with only old dates that is copied and then grows is sent again, because that looks like a second run of a job.
- `ship` assumes a writer where it cannot see writers, as in another user's file. Stopping it while it holds such a deleted log fails only if the file was written after its deletion, or within a few milliseconds before it.
- To keep `ship` from finding a downloaded log half-written, fetch to another name and rename.
- Gateways are upgraded before `ship` because they do part of the parsing.
- A log with no times that has never grown, and is emptied and refilled with the same bytes, is sent again with a notice, unless it is over 64 KiB and has been read or touched since.
