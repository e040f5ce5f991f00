# The alert that the page proposes does not fit its range

State: fixed

**Found by** pressing Alert on ranges from 15 s to 30 days, after it had begun to follow the page's range.

**How it showed.** On a chart with steps of 5 s, the Prometheus job counted 5 s of every 30, and so missed most lines. On "Last 7 days", the rule for a plain query was refused, since a rule covers a day at most.

**Cause.** The range followed the page, but the scrape's interval and the rule's limit did not.

**Fix.** The interval is at most half of the range, as a rule's is. A rule with no statistics covers 5 minutes if the page's range is over a day. A rule with statistics keeps that range and is refused, since its threshold would mean something else over any other.

**Tests.** `TestScrapesOfAShortStepLeaveNoTimeUnseen` and `TestARuleForLinesFitsItsLimitOnALongRange` in `web`.
