# The first machine to boot sets the time, though its clock is wrong

State: fixed

**Found by** an independent tester of the core.

**How it showed.** Three machines each had a control member, a node and a gateway. After a loss of power one came back 3 s before the others, with its clock a day behind. For over a second its gateway answered default searches complete without the newest lines, and 30 acknowledged lines were dated a day back for good. If the third machine was dead, that lasted until it returned: 710 of 710 lines.

**Cause.** After a second with no majority, a gateway took the time on which it and the nodes that it heard agreed. With one node heard, that can be one clock counted twice. It kept that time while the next machine contradicted it.

**Fix.** One machine of several never sets the time. Lines wait for a second machine, which they need anyway. A search for a relative range runs on that one machine's time, and lists every shard as missing, on later pages too.

**What failed or was guessed wrong.** These were only reasoned about. Refusing such searches as busy would hide a lone survivor's lines from a gateway that has restarted. Dropping the time once another machine contradicts it is too late for a search that is under way when that machine connects.

**Cost.** A search in that state waits for an eighth of its timeout, in case another machine is heard.

**Test.** `TestTheFirstMachineUpDoesNotSetTheTime` in `internal/read/search`. The finder's script holds. With the third machine dead it ends in [a refusal](bug-guessed-time-deletes-new-lines.md), so a copy that allows one was run.
