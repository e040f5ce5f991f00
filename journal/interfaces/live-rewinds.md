# Live begins at the press, by rewinding the tail

**Decision.** `/api/v1/tail` takes `rewind`, a duration. Each replica starts the tail where its log ended that long ago, which it knows from the milestones that it already keeps. The page asks for the time since the press, and an allowance for the request's journey.

## The problem

A tail began when its request arrived. The page covered the time since the press with a search, but a tail goes by arrival and a search by timestamps. So the page guessed, and [each guess](../bugs/fixed/bug-live-misses-lines.md) had a failure, seen in Chromium at 7ca0bd1d:

| guess | failure |
| --- | --- |
| Within 300 ms, no line with an old date arrives | With a stall of 200 ms, 20 lines never showed under a green "Live" |
| After 300 ms, fetch every matching line, up to 10,000 | Over a link of 320 ms: 6 s, 10,000 old lines and a false "began late", every time |
| Any line that is dated ahead may be new | 12,000 such lines buried the present, with the same false warning |

No search can tell when a line arrived, so no threshold is right.

## Options

Only the last was built. The others were rejected by reasoning.

| option | verdict |
| --- | --- |
| Always announce a gap at the start | True, and useless: every tail would be yellow |
| Keep a tail open before the press | It costs every idle page a tail, and a link or a new query has no "before" |
| Begin at a time, by the batches' arrival stamps | Gateways stamp those, and their clocks may be 2 s apart. A log is not in order of arrival, and one position gives no bookmark in the other replicas' logs |
| **Begin a duration ago, by milestones** | A milestone has the log's end, and the prefixes of the peers' logs that it held. Those are a tail's bookmarks, so the rest of the tail is unchanged |

## Why no line is lost

Each of three parties measures only a duration, on its own clock.

1. The page sends `rewind`. The request has arrived by the time that the first checkpoint comes back. If that is within `rewind` of the press, the tail began before the press. Otherwise the page drops the connection, and asks again with twice the time that it took.
2. The gateway adds the time since the request arrived, and a round's 900 ms, after which it would not hear the reply. A shard that misses the first round is asked again with more.
3. The replica takes the last milestone that is that old. With none, it reads a young log from its start, or leaves the request to another replica. As a last resort it jumps to its end, and the gateway announces a gap. A node of the release before ignores the field and jumps, so an upgrade needs no gate.

The backlog is now searched first, and is only context: the newest 100 lines, and those dated ahead if there are at most 100. If there are more, a hint says that they are not listed.

## Costs and limits

- The tail also shows lines from just before the press, and counts as new those that the backlog lacks. In 15 tails on three nodes, of which six had a node paused or killed at the press, it began up to 3.2 s early, and had no loss, repeat or gap.
- So 12,000 lines that were dated ahead, and stored a second before the press, still buried the present. The first test hid that, since it replaced the tail with an empty one. The page cannot tell which of those came after the press, so it drops none: if the backlog left such lines out, it lists the ones that come before the tail has caught up beneath the backlog, and says so.
- Live turns green after three round trips, or four if the allowance was too short. On the demo, with 320 ms added to each request, that took 1.2 s in one run.
- Milestones cover 600 busy seconds. A tail that is paused for longer before it has begun gets a gap.
- A gateway of the release before ignores `rewind`. Behind a balancer, during an upgrade, a new page can reach one, and its tail then begins at the request.

**Test.** `TestARewoundTailShowsAllThatCameSince` and `TestRewindingPastAReplicasMilestones` in `read/explore`, and `live_test.go` in `web`.
