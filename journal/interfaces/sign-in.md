# Roles, and a sign-in that needs nobody once it is made

## The problem

Any search token read every line, and engineers shared tokens or came through a proxy that gave them all the same access.
Logs are needed most in an outage, which may take the identity provider or control with it. So whatever names an engineer
has to be checked by one gateway alone, and yet taking access away has to work at once.

## Roles

A token states role names, and the settings say what each reaches. The other choice was to sign datasets into the token.
Tokens last for good and sit on 4,000 hosts, so every change would then mean new tokens.

Scopes became built-in roles, in the same field of the token, so old tokens needed no new format. A release that knows no roles
reads `payments` as a scope that permits nothing. `search` reads only `default`: had it kept "everything", creating a dataset
for card numbers would have shown them to every old token.

Access is fixed when a request is admitted, and the request is cancelled if its client loses a dataset. Looking it up again
at each use was tried first, at the seam. It leaves a gap: a read chooses its datasets once, so it could take one that was
granted after admission, and keep it when that was taken away. A request is ended even if it did not name the lost dataset.
That costs a tail one reconnection, and spares the guard from knowing what requests ask.

A sender whose role may write nothing gets 503, where a wrong scope gets 403. A role can be mended in the settings, and shippers discard lines on a 4xx.

A cluster has no list of its tokens, since they are signed offline. `apply` is told of those in the credentials directory and
those that its gateway has been shown, and names the role for any others.

## What a sign-in is

| option | provider down | control down | gateway restarts | taking access away |
| --- | --- | --- | --- | --- |
| the provider's ID token, refreshed | fails within minutes | works | needs the provider's keys | at the next refresh |
| a session in etcd | works | no new sign-in | works | at once |
| a session in a gateway's memory | works | works | lost; and it holds at one gateway only | at once |
| name and groups, sealed with a shared key (chosen) | works | works | works | roles at once; a sign-out through the settings |

The cookie holds groups and not roles, so a change of roles applies to the next request. A change of groups at the provider
waits for the next sign-in, up to 12 hours, unless an admin signs the engineer out. A browser keeps 4,096 bytes, which
is about 70 groups named by UUID. Past that only those with roles are kept.

The key is a file of its own. Deriving it from the members' certificate needs no file, but each renewal would sign everybody
out, and gateways would refuse each other's cookies while the directory was being copied. Deriving it from the token key, as
`delete.key` is, could never be changed after a theft. So `renew` keeps it, and `credentials revoke` replaces it.

Removing the cookie alone would leave a copy working. So a sign-out is also an entry in the settings. It is not put with the
revoked tokens, which are kept for good and would fill within months. Old entries go under one tombstone for the whole kind.

## The terminal

The device flow needs no port, but providers differ on offering it, and it needs a second client registration or the secret on every laptop.
So the terminal borrows the page's flow, and the gateway hands the sign-in over as in RFC 8252: to a port on loopback, as a
code that only the terminal's PKCE verifier opens. Over SSH the address is pasted. The provider needs one redirect URL in all.

## Testing that nothing shows

Searching replies for a forbidden word misses counts, absent hints and ranks. So the test records every answer to a role,
adds lines to the datasets that it may not read, has an admin ask the same to fill every cache, and requires the answers to be the same.
It does so in memory tables and in segments. It lists the gateway's routes, so a new one fails it until it is given questions.

It found no leak. Three were then planted, and it caught each: hints remembered across lists of datasets, the cache of field names
keyed without them, and a mixed segment's own list of names. Three differences that it first reported were not leaks: the order
of a line's fields, which line is a pattern's sample, and which value a hint quotes.

What still depends on other datasets is in [Security](../../docs/security.md#what-a-role-cannot-see).

## Sign-ins from 0.3.0

`admin sign-out` also ends all sign-ins from 0.3.0, which do not list the engineer's e-mail address, user name and subject.

## Details that the manual leaves out

- If you revoke a token's ID that is mistyped, or from before 0.3.2, the command revokes the ID as given, and exits 1.
- If `member/signin.key` is missing or unreadable, the gateway accepts no sign-in. Members log any file that they cannot use. `credentials renew` makes a missing key.
- An engineer's name is their e-mail address, unless the provider calls it unverified, or else their user name or subject. `sign-out` takes any of the three.
