# After an upgrade, an old delete took lines that it had spared

State: fixed

**Found by** an independent test of upgrades.

**How it showed.** Under 0.3.0, `* | logfmt request.body | where user:=ann` spared lines whose `request` is an array. After the upgrade, the next refill or restore erased them.

**Cause.** [Stages learned to read into arrays](bug-stats-of-array-members-are-silently-empty.md), and the language of stored rules kept its number. `TestAStoredRuleKeepsItsMeaning` had no such rule.

**Fix.** New rules are in language 2. Language 1 has been written with both meanings, so it takes only what both take.

**Cost.** A rule in language 1 spares a line on which the readings differ, unless the delete found and listed it. Lines that 0.3.1 has erased come back only from a backup.

**Test.** `TestARuleThatMayNotHaveReadArraysSparesWhatEitherReadingSpares` in `model/deletion`.
