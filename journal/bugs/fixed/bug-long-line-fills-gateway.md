# One line of 60 MiB takes a gateway past 1 GiB

State: fixed

**Found by** a test of ingest with very long lines, which saw 1.7 GiB.

**How it showed.** Of 17 shapes of such a line, those that are a JSON object with millions of members took a gateway to between 660 and 1,080 MiB. The others took at most 301.

**Cause.** Such a line stays text, but all its members were listed first, at 32 bytes each, in a slice that grew by copying.

**Fix.** An object lists at most 262,144 members, which is more than 1 MiB can hold. After those it lists only names with a role, such as a time or a level. The five shapes then took 188 to 337 MiB.

**Cost.** Past that many members, a level or a time is found only under one of its usual names, and not inside a wrapper.

**Test.** `TestMillionsOfMembersAreNotListed` in `internal/write/intake/normal`.
