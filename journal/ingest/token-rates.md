# A rate for each token

**Decision.** A rate belongs to a token's name, lies in the shard map, and is enforced by each gateway alone. A sender waits before it is given memory,
and pays for a request's decompressed size after that is read.

## The problem

A service with 30% of the stored bytes ranked last of 21 by lines. No metric named a sender, and nothing could slow one while the cluster had room.

## Options

Only those in bold were built.

| for | option | verdict |
| --- | --- | --- |
| where the rate lies | signed into the token | Needs no state. But a rate is wanted during an incident, and changing it would mean a new token on every host |
| | a gateway's flag | Needs a restart of each gateway |
| | **the map** | Reaches gateways at once, and outlives control's disks as the retention does |
| whom it names | the token's ID | A rotation would drop the cap, and split the metric |
| | **its name** | Also covers the certificates of syslog senders |
| its scope | the cluster | Gateways would have to share counts, or divide the rate. A sender that keeps to one gateway of ten would then get a tenth |
| | **each gateway** | Simple to state, and needs nothing while control is down |
| when to wait | after decoding, when the size is known | The capped sender would hold the memory that others need |
| | **before admission, paying afterwards** | One request can overdraw. Fifty senders whose bodies expand tenfold stay within 7% of the rate over 100 s (`TestATokenKeepsToItsRate`) |

Turns are given out only 2 s ahead. A token that owes more looks again four times a second, so lifting a cap frees its senders at once.
