# A yield that does not sleep

**Decision.** `gosched.Yield` waits for the runtime's next poll of the network, by writing to a pipe, and no longer sleeps.

## The problem

In [the run of 600 one-core machines](../testing/one-core-fleet.md) most answers were partial while the nodes' processes used half a core, and none ever used over three quarters.
We had suspected queues and hedges. But a limit so close to a half pointed at something that rests as long as it works, and long work yields once a millisecond.

The yield slept for 1 µs. If that has not passed when the scheduler first looks at its timers, the scheduler goes on to block in `epoll_wait`,
with the time that it read before, and rounds the wait up to a millisecond. So a busy node stood idle. The quicker the processor, the more often.

## The options

Each processor works for 1 ms and then yields. `go test ./internal/base/gosched -run '^$' -bench Yield -cpu 1,2` repeats the last row.

| time lost to a yield | 1 processor | 2 |
| --- | --- | --- |
| `Gosched`, and a sleep of 1 µs (d627d13) | 539 µs; 47% of yields took over 500 | 327 µs; 27% |
| **a pipe, and then `Gosched`** | 7 µs | 9 µs |

[The earlier choice](long-searches.md) measured only how soon sockets were served, which idleness helps. `Gosched` alone never polls.
It now comes last, since a poll runs the latest event first, and that is the pipe's. Sealing and merging yield in the same way, so they were slowed too.
