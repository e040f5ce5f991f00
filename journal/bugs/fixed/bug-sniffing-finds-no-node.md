# An Elasticsearch client that discovers nodes stops sending

State: fixed

**Found by** a script that asks for the nodes as the Ruby client does.

**How it showed.** `GET /_nodes/http` answered 200 with no node. A client that sniffs replaced its addresses with that empty list, and failed from then on. Items of a `_bulk` reply also lacked `_id` and `result`.

**Cause.** Each handshake had been given the least reply that parses, though clients act on this one.

**Fix.** The list names the address that the client has just used. The gateway's own would lead it round its balancer, to a name that its certificate may lack. Where a proxy hides that address, the reply is 404, and the client keeps its own.
Always refusing would be simpler, but fails a client that must sniff before it starts. A name without a port is not taken to mean 80 or 443, since nginx's usual `$host` drops any port.

**Test.** `TestDiscoveryListsTheAddressThatTheClientUsedOrRefuses` in `internal/write/intake`. In `senders`, the real Node.js client sniffs directly, over TLS, through nginx, and behind three kinds of TLS balancer.
