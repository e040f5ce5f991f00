# Credentials

**Decision.** Members use mutual TLS from the cluster's own authority, and clients use scoped tokens.

## The problem

Beyond loopback every port must refuse strangers, with one set-up command, and
ingest and search must go on while control is down. No measurement decides this;
the options were weighed against those three needs, and only the chosen one was
built (16b2ac8).

## Tokens

| option | why not |
| --- | --- |
| random tokens, their hashes in the shard map | making the first token needs a running cluster and a token |
| HMAC with a key on every member | any member's disk could then mint admin tokens |
| **Ed25519 statements, with a revocation list in the map** | chosen |

Members hold only the public key. A gateway checks a signature once for each
token and remembers it. The cost of the choice is that a member which has never
seen a map cannot know what is revoked, so it answers 503 rather than guess.

The first guard checked a token only when a request began. A live tail never
ends, so a revoked engineer would have kept reading. Revocation now cancels
running requests (aa9447f).

## Certificates

A certificate for each member would tie identity to host names, and adding a
machine would need the signing key. Members share one certificate instead, and
trust the authority rather than a name. The limit: one member cannot be revoked
alone, and a stolen copy means new credentials for the cluster.

Syslog and RELP cannot carry a token, so those senders need client certificates.
etcd accepts any client certificate from its authority, which would have made
every sender a member of control. Hence two authorities.

## Loopback

Go's `http.CrossOriginProtection` lets cross-site GET requests through, since
the browser hides their replies. It does not hide how long they take, and a
search that stops early is quicker than one that finds nothing. So reads are
refused too.
