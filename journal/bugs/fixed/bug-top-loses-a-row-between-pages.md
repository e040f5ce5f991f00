# A complete top lacked a group if its leaders lost lines between two pages

State: fixed

**Found by** reading every question of several rounds, in search of siblings of [a top that lost a row between rounds](bug-top-loses-a-row-between-rounds.md).

**How it showed.** `stats max(n) by id | top 40` was complete, with a low group in place of a higher one. That needed a shard's leaders to fill more than a page, a later page from another replica, and leaders that were deleted or expired meanwhile.
A page has 4 MiB divided by the number of shards, so a long top on a large cluster takes several.

**Cause.** For a top by `max` or `min`, a shard drops each group that enough others beat. It sends the rest in the order of their hashes. The first page so lacked groups because of leaders that were due on a later page.
The next replica no longer had those leaders, and it sends nothing from before the start of its page.

**Fix.** Each page says the highest result at which its shard has dropped a group. If a whole sum has too few groups that reach the highest such cutoff, the gateway ranks again, or sums all groups. A shard's only page carries no cutoff, so the usual question costs no more.
A node of the previous release sends no cutoff, and keeps the fault until it is upgraded.

| option | why not |
| --- | --- |
| Refuse a later page unless the node has kept its cells | A hedge would then win with its refusal, and each slow page would cost a sum of all groups |
| Send the leaders in one page | Groups that tie can be without number |

**The other reads of several rounds** were read for the same fault, and need no change:

| read | why lines that go meanwhile do no harm |
| --- | --- |
| Counts by a field, and a top by a plain count | The bound on unlisted values only gets looser, and is compared with the final counts |
| Lists of values, and patterns | They promise exact counts and say what is unlisted, but not that the list has the largest |
| Sorted lines | Each round goes on from the last line that was given, and drops nothing for good |
| Percentiles, and other pages of cells | A cell lies in one page, and does not depend on other groups |
| Subqueries | The inner question is one of these, and must be complete |

**Test.** `TestLeadersThatLoseTheirLinesBetweenPagesMakeWayForTheNext` in `read/search`.
