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
| **Survey beside the first read, and wait up to a quarter of its timeout. Survey before a first write, for up to 1 s** | Chosen |

A gateway that missed the survey is sent the others' ID with its first request, and answers 421 if it is of another cluster. So a failover never writes to the wrong one.

## Cost and limits

With every gateway up or dead, the first answer waits for the furthest gateway's reply to one probe. Beside a frozen gateway, a client's first read takes 500 ms at the default timeout, where it took under 100 ms. Each run of a command is a new client. Later reads pay nothing.

A command cannot tell if the other cluster's gateways are all down, slower than that wait, or of a release that sends no header.
