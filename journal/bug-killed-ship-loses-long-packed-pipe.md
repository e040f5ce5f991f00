# `kill -9` of `ship` loses lines of a long compressed or UTF-16 pipe

State: open

**Found by** the author of [the spool](bug-killed-ship-loses-piped-lines.md).

**How it shows.** More than `--outbox-mib` of gzip or UTF-16 is piped into `ship`, which is killed. The lines that it had read and not yet put in its outbox are never sent.
With `--outbox-mib 1` and 15,000 lines, four runs stored 2,258, 12,832, 13,534 and 13,614.

**Cause.** A decompressor's state cannot be saved, so the spool keeps such a stream from its start. `pump` drops it once it passes `--outbox-mib`. UTF-16 goes through the same unpacking, and is treated alike.

**Left to try.** None of these was built:

- UTF-16 can be read again from any whole character, so its spool can be trimmed like a plain one, given the byte order.
- A gzip member or a zstd frame starts afresh, so the spool need go back only to the last one's start.
- Within one member, keep the spool whatever its size, and stop reading when the disk is full.

**Test.** `TestAKilledShipLosesNoLineOfALongPackedPipe` in `cmd/shardlight`.
