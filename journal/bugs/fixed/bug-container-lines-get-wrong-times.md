# `ship` stores a container's lines hours or decades from the runtime's time

State: fixed

**Found by** an independent tester of the clients and connectors.

**How it showed.** In a backlog, a line was joined to one that the runtime had stamped three hours earlier, and took its time. `{"time":250000000}` and `1500000000 bytes copied` went to 1977 and 2017.
`ERROR charge failed order=77 date=2020-…` went to 2020, in a plain file too.

**Cause.** Joining ignored the runtime's times. Any time with a year and a zone outranked them. `ship` lacked the gateway's rule that pairs after prose are details.

**Fix.** Lines stamped over a second apart do not join, just as when they are followed live. The runtime's time serves if the text's is over a year before it or a day after it. A smaller bound would misdate
the lines of a container that replays a file. Pairs after prose give the time only if they have a message or a level of their own.

**Cost.** A stack trace that pauses for over a second becomes two lines.

**Test.** `TestContainerLinesThatWereWrittenApartAreNotJoined`, `TestTheRuntimesTimeBeatsOneThatIsFarOff` and `TestATimeAmongTheDetailsOfProseIsNotTheLines` in `internal/write/ship/parse`.
