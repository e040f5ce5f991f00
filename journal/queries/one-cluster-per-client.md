# A client's gateways are of one cluster

**Decision.** Every reply of a gateway names its cluster in a header. A client with several URLs asks them all at first, and fails while two differ.

## The problem

`search --url EU,US`, with two clusters that share credentials, printed the first one's lines and exited 0. The list is for failover, but it reads as "search both". Worse, `ship` would have sent lines to the other region whenever the first gateway failed.

## Options

| option | outcome |
| --- | --- |
| Compare only when the client fails over | Free, but the usual case never fails over, and stays wrong |
| Pin the first cluster's ID for the client's life | A `ship` that follows files would refuse a rebuilt cluster at the same addresses for ever. So the client keeps each gateway's latest ID, and asks again while they differ |
| Ask `GET /api/v1/ingest`, which gives the ID | It needs a token that may write. `/healthz` needs none |
| Wait 1 s for a silent gateway | Tried first. It broke the promise that a frozen gateway costs a read a quarter of its timeout |
| Wait only the 50 ms after which a slow gateway is left | Another region is often further than that, and it is the case to catch |
| Survey beside the first read, and wait up to a quarter of its timeout. Survey before a first write, for up to 1 s | Built next. Each run of a command is a new client, so beside a frozen gateway every search took 500 ms, and outages are when engineers search |
| Judge distance by the time to connect | A proxy accepts at once, however far its gateway is |
| Remember each URL's cluster in a file | No help on a first run, and the file goes stale |
| **That survey, but a gateway that has answered vouches for the silent ones** | Chosen. The shard map already lists the gateways' addresses |

After 20 ms the client sends each gateway that has answered the addresses of the silent ones: as in their URLs, and as it dialled them, so names work too. The gateway repeats the addresses that its map lists. `/healthz` needs no token, so it tells of no others.

A gateway that missed the survey is sent the others' ID with its first request, and answers 421 if it is of another cluster. So a failover never writes to the wrong one.

## Cost and limits

With every gateway up or dead, the first answer waits for the furthest gateway's reply to one probe. A frozen gateway adds 20 ms and a round trip. If it is reached through a proxy, or at another address than it advertises, a client's first read still takes 500 ms at the default timeout. Later reads pay nothing.

A command cannot tell if the other cluster's gateways are all down, slower than that wait, or of a release that sends no header. Nor can it if such a gateway is slow, and has taken over an address that the first cluster still lists.

## What the check costs

The client asks each gateway before its first answer or write. A silent gateway delays that only if the cluster does not list its address, as behind a proxy. The delay is a quarter of a read's timeout, and 1 s at most.
