# `ship` loses a log whose directory moves under another parent

State: fixed

**Found by** a review of what earlier fixes left open.

**How it showed.** While `ship` was stopped, `mv logs attic/old; mkdir logs`. What the program still wrote to the old file was never sent.

**Cause.** A directory was sought only beside its old name.

**Fix.** `ship` looks once, when another directory has taken the place: where programs have files open for writing, and then outwards from the old place, within the file system.

**Cost.** The search for a directory that was deleted unseen lists up to 50,000 names. A directory beyond those, whose writer `ship` cannot see, is reported as gone.

**Test.** `TestALogsDirectoryIsFoundUnderAnotherParent` in `internal/write/ship`.

**What went wrong.** The first fix looked only as a run started. An independent test made the new directory just afterwards.
