# If every clock is behind at `accept-loss`, the doubt ends early

State: open

**Found by** a review of what [another fix](bug-wrong-clock-ends-a-doubt.md) did not cover. It was shown on the controller's code with stand-in clocks, and not on real processes.

**How it shows.** Control is down for an hour, in which lines are saved. They are lost, the machines that remain start with their clocks behind, and the loss is accepted but never acknowledged.
The doubt ends a retention after the outage began, up to an hour before those lines would have expired. For that time answers are complete without them.

**Cause.** A doubt ends once the horizon passes its date. That is the latest of the clocks and of the time that the map knows to have passed, which stood still while control was down. Nothing that remains has the lost lines' arrivals.

**Fix, in part.** If the clocks are over a minute behind the time that the map knows to have passed, they are provably wrong. The doubt's reason then says so, and the retention does not end it until it is acknowledged.
The mark is in the reason because an earlier release would drop a new field. A controller of such a release ignores it. A restore's doubt is not marked.

**Cost.** Such a shard answers partial until `acknowledge`. So it does if the map's time is ahead of right clocks, or after a further loss or restore while the marked doubt is still on record.

**What stays open, and why.** The clocks may be behind by less, so that they show a time within the outage, or up to a minute before it. That minute allows for ordinary skew.
Take an outage of an hour with the clocks set back by 50 minutes, and an outage of 10 minutes with right clocks. The map, the clocks and the surviving lines can be the same in both, since only the lost lines had later arrivals.
In the second, the doubt must end a retention later. So no rule can keep it in the first, short of keeping every doubt until it is acknowledged.

Set the clocks before `accept-loss`.

**Test.** `TestADoubtOutlastsItsLinesThoughEveryClockIsBehind` in `internal/cluster/control` shows the part that is fixed, and `TestADoubtOutlastsItsLinesThoughEveryClockIsSetBackIntoTheOutage` the rest.
