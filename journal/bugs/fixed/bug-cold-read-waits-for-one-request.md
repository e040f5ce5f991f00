# A store that spoils one request in ten makes every large cold search partial

State: fixed

**Found by** a measurement of the archive behind a faulty proxy.

**How it showed.** While the proxy failed, cut or held up one request in ten, nine counts of 1,200 cold segments were each partial at 5 s.

**Cause.** A search needs every read. One that was held up had 20 s, and later searches waited for the same download. Three tries were also too few for thousands of reads.

**Fix.** A read that takes four times the usual is raced by another, and one that fails has up to 8 tries. Each success pays for a quarter of such a spare try, so a store that is down or slow gets few.

**Cost.** Up to a quarter more requests while the store is erratic.

**Not covered.** Reads of the catalog are not raced. A check of clients' records also saw 363 of some thousands of cold reads partial under single faults, which was not traced. [A node that is cut off from the store](bug-one-node-cut-from-store.md) may explain some.

**Test.** `TestReadsOutlastAStoreThatSpoilsOneInTen` and `TestAStoreThatIsDownOrSlowGetsFewSpareTries` in `internal/storage/cold`.
