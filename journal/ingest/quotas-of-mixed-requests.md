# A quota, when one request has lines for several datasets

**Decision.** Our own protocol keeps the quota: the other datasets' lines are saved at once, and the refusal says which files' lines wait. `ship` sets that request aside, and stops reading only those files.
For other products' shippers, which send in order, the quota gives way.

## The problem

A rule sent one pod's lines to a dataset with a quota of 20 kB/s. One `ship` followed that pod and a quiet one, and after a minute 6 of the quiet pod's 60 errors were stored. There were three queues, and each had to be opened:
the gateway held the whole request, `ship`'s four senders all held such requests, and its outbox then filled with them.

## What cannot be had

A shipper that sends in order, and is offered more than the quota, has three ways out. The excess is dropped, or it is stored, or the lines behind it wait. No reply of ours changes that.

| option | why not, or where |
| --- | --- |
| Hold the request, as before | Starves the quiet dataset. Kept only for a plain request with no key and no times, whose retry would repeat any line that had been saved |
| Save the other lines, and refuse | Frees one request. The next is still behind it, so it helps only a sender that can set a request aside. **Chosen for our own protocol** |
| Refuse single items of `_bulk` | Some shippers drop such items, and others take them for saved. The other protocols have no such reply |
| Keep the excess at the gateway | An acknowledged line would have one copy, and be missing from complete answers |
| Take it all, and charge the debt | The quota no longer limits that sender. **Chosen for other shippers**, since `sample` and a token's rate can |

My first plan was the last option for every sender but `ship`. The earlier bug [in which a quota went by the count of lines](../bugs/fixed/bug-quota-goes-by-line-count.md) stopped that: its sender mixes datasets over our own protocol, and the quota must hold it.

To excuse only the requests that mix would have made things worse. They run up a debt, and the next request that happens to have only the flood then waits for all of it, with quiet lines behind. So the gateway remembers for an hour that a sender mixes.
The debt of such a sender stops at a minute's worth. Otherwise a day at a hundred times the quota would shut out the dataset's other senders for a hundred days.

A sender's own dataset was checked before its body was read, so a full `default` held lines that a rule would have sent elsewhere. A request is now read first if its sender has used another dataset, and once in 30 s in any case.
Reading every request first would give up the queue that holds no memory, and shippers with few retries would be refused sooner.

## How `ship` learns which file floods

| option | why not |
| --- | --- |
| A request for each file | Two syncs a file and a second, for hundreds of pods |
| Blame every file of a refused request | A busy neighbour is blamed with the flood, for as long as that request waits |
| The refusal lists line numbers | The state would have to keep each line's file, and the gateway may count lines otherwise |
| **The refusal gives shares by `log_file`** | Chosen. The state's format is unchanged, and a new run learns it all again from one try of each request |

When the outbox is full of withheld requests, a quarter more is a reserve. A file may use it until it has half as much withheld as is left, as a switch shares its buffer among ports. So a file with a few lines for the full dataset goes on beside the flood.
Only a sixty-fourth of the outbox may be untried meanwhile. Without that, each restart would let the flood fill the reserve before the first refusal came.

## Evidence

Real processes, two gateways, an outbox of 8 MiB, and a quota of 20 kB/s. In each of 24 rounds one file got 10,000 lines for that dataset, a second got lines for both, and a third only quiet ones. `ship` was killed four times.
Each round's quiet lines could be found within 0.8 to 1.9 s. The outbox ended at 9.5 MB, and the noisy dataset at 2,883 lines. With the quota and the route removed, it had all 240,120, once each. That is one run, on a crowded Xeon.

## A tester's second look

The choice stands: of the three ways out, only this one loses nothing and starves nobody. But one line for another dataset lifted the quota for an hour, and `status` then said that the senders were slowed.

| how long another dataset excuses a sender | outcome |
| --- | --- |
| An hour after any line | One stray line lets an hour's flood in |
| A minute or two after any line | A dataset with a line every five minutes starves: its next line is behind three minutes of flood, which takes hours at the quota |
| **2 minutes, doubled for each further minute with a line, up to an hour** | Chosen. A stray line buys 2 minutes, and a steady trickle has earned its hour before the flood comes |

Real shippers then starved in two ways that the tests' requests had not shown. Each got 1,000 lines of flood a second, then 201 quiet ones, against a quota of 20 kB/s.

- The OpenTelemetry Collector sends a file in requests of 100 lines, and none happened to mix. Its queue filled with the flood, and 1 of 20 quiet lines was stored. Now a sender mixes if it uses two datasets, in whatever requests. The price: two shippers with one token, address and `User-Agent` count as one.
- Two rsyslogs that were let past kept the debt at its limit of a minute. So a third, whose first round had only flood, stored nothing more for as long as they went on. The debt bounded nobody but the innocent, so the excess is no longer charged.

A trickle that begins only during the flood, or after a gateway's restart, with gaps of over 2 minutes, can still wait behind it.
While a quota gives way, `status` calls the dataset overdrawn, `intake_past_quota_bytes_total` counts the bytes, and `ShardlightQuotaOverdrawn` fires after 10 minutes, which a stray line does not reach.

## What is left

- A file that floods holds its own later lines, for any dataset, once the outbox is full.
- A request is charged when it is acknowledged. So lines that were saved early count against their own dataset's quota only then.
- Their last try renews those lines, as any late retry does. They can outlast their retention by the time that the request waited.
- Each gateway learns by itself that a sender mixes, and forgets it in a restart. Until it has read lines for a second dataset, the quota holds that sender.

## When a quota gives way

A quota gives way only to senders that send in order. Once rules have sent one such sender's lines to several datasets, the gateway takes them all while a dataset that the sender still uses has room.
One line counts as use for 2 minutes. That time doubles with each further minute that has a line, up to an hour. The excess is not charged, so the dataset's other senders go on at the quota's pace.
A sender is a syslog connection, or one token, address and `User-Agent`. `ship` tells the sources of waiting lines apart by `log_file`, which is why all pipes count as one file.
