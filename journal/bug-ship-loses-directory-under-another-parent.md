# `ship` loses a log whose directory moves under another parent

State: fixed

**Found by** a review of what earlier fixes left open.

**How it showed.** While `ship` was stopped, `mv logs attic/old; mkdir logs`. What the program still wrote to the old file was never sent.

**Cause.** A directory was sought only beside its old name.

**Fix.** A run looks once, as it starts: where programs have files open for writing, and then outwards from the old place, within the file system.

**Cost.** A start after a directory was deleted and made again lists up to 50,000 names. A directory beyond those, whose writer `ship` cannot see, is reported as gone.

**Test.** `TestALogsDirectoryIsFoundUnderAnotherParent` in `internal/write/ship`.
