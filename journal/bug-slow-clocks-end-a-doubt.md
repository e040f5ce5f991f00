# If every clock is behind at `accept-loss`, the doubt ends early

State: open

**Found by** a review of what [another fix](bug-wrong-clock-ends-a-doubt.md) did not cover. It was shown on the controller's code with stand-in clocks, and not on real processes.

**How it shows.** Control is down for an hour, in which lines are saved. They are lost, the machines that remain start with their clocks behind, and the loss is accepted but never acknowledged.
The doubt ends a retention after the outage began, up to an hour before those lines would have expired. For that time answers are complete without them.

**Cause.** A doubt ends once the horizon passes its date. That is the latest of the clocks and of the time that the map knows to have passed, which stood still while control was down. Nothing that remains has the lost lines' arrivals.

**What was weighed.** Nothing was built, for lack of time to test it. A doubt could last until it is acknowledged, whatever the horizon.
That needs no clock, but every cluster that leaves a loss to expire would then answer partial for good.

Set the clocks before `accept-loss`.

**Test.** `TestADoubtOutlastsItsLinesThoughEveryClockIsBehind` in `internal/cluster/control`.
