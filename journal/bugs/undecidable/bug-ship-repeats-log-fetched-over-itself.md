# `ship` repeats a log that is fetched over itself

State: undecidable

**Found by** a test of the real programs.

**How it showed.** `scp` or `curl -o` wrote a log again while `ship` looked, and 9,544 lines of 5,050 were stored.

**Cause.** The half-written file passed for one that a loss of power had cut, so the cursor went back and forgot its later checksums.

**Failed attempt.** A file with unique times that seemed to be only a start of what was sent had to rest for 5 s before the cursor went back. A test of the real programs cut a log whose program wrote on. It never rested, so `--follow` sent nothing and said nothing. Checksums cannot tell the two apart until the file reaches the next checkpoint, and lines that wait are lost if it is truncated. A repeat is the safer failure.

**Considered, and not built.** To wait only while the file's last line is no later than the last that was sent would end that stall, but a clock that a loss of power has set back still makes new lines wait. To keep the later checkpoints and never wait loses nothing, but they are sparse, so a fetch that is seen more than once still repeats most of the file.

**What it does.** It reads on from the last line that a checksum shows to be sent, or from the start if the file was found nearly empty. Either notice says that lines which come back are stored again.

**Tests.** `TestALogThatIsFetchedOverItselfRepeatsWithANotice` in `internal/write/ship`. `TestALogThatLostItsEndIsReadBeforeItRests` guards against the attempt.
