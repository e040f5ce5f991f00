# A settings file could not merge an aliased list

State: fixed

**Found by** a review of the settings file.

**How it showed.** `<<: *list` was refused, though the same list written out was read.

**Cause.** Two readers followed the aliases: ours, and that of the YAML package, with rules of its own.

**Fix.** Each alias is replaced by its node once, as the file is measured. Nothing after that meets one.

**Test.** `TestAFileWithAliasesReadsAsItDoesWrittenOut` in `model/settings`.
