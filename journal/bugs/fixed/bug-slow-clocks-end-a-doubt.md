# If every clock is behind at `accept-loss`, the doubt ends early

State: fixed

**Found by** a review of what [another fix](bug-wrong-clock-ends-a-doubt.md) did not cover. It was shown on the controller's code with stand-in clocks, and not on real processes.

**How it showed.** Control is down for an hour, in which lines are saved. They are lost, the machines that remain start with their clocks behind, and the loss is accepted but never acknowledged.
The doubt ended a retention after the outage began, up to an hour before those lines would have expired. For that time answers were complete without them.

**Cause.** A doubt ended once the horizon passed its date. That date is the latest of the clocks and of the time that the map knows to have passed, which stood still while control was down.

**Fix.** Whatever the clocks say, the lost lines arrived before the loss was accepted. So a doubt that nobody has acknowledged also waits for a whole retention on the controller's monotonic clock.

**Cost.** The wait is in the controller's memory, so a new controller starts it again. Answers then stay partial for longer, or until `admin acknowledge`.
A counter in the map would avoid that. But control can recover from an old map, date a doubt by its low count, and then merge a map with a high one, which ends the doubt early again.

**What failed or was guessed wrong.** The first fix marked a doubt as undated if the clocks were provably behind, by a suffix of its reason. That left every smaller error, and this file argued that no rule could do better,
since the two histories leave the same map. They do, but both are served by waiting for time that is measured and not read. The mark is gone.

**Test.** `TestADoubtOutlastsItsLinesWhateverTheClocksSay` in `internal/cluster/control`.
