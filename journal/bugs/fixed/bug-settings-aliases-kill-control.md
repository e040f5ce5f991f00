# A settings file's aliases take all of control's memory

State: fixed

**Found by** an independent test of limits.

**How it showed.** A dry run of `apply`, with 80,000 aliases of a text of 250,000 letters, killed the controller.

**Cause.** The YAML package bounds aliases by their nodes, not their bytes. The entry was encoded, as 20 GB, before its size was checked.

**Fix.** `readDocument` first measures the file with its aliases written out, in one pass, and refuses one over 8 MiB with the line.

**Cost.** A new limit, far above that of a section.

**Test.** `TestAliasesAreCountedInBytes` in `internal/model/settings`.
