# A node that has lost its map crashes when it hears a witness

State: fixed

**Found by** `TestANodeWithAnUnreadableMapOrIdentityRejoins`, once, on a crowded machine. [The list of gateways](../../cluster/listed-gateways.md) brought it in, and no release had it.

**How it showed.** A node with replicas and a damaged map panicked as it started.

**Cause.** It took the first waking of its reconciler to mean that it had a map. A gateway's greeting and control's first reply now wake that too.

**Fix.** It waits for the map itself.

**Test.** `TestAGatewaysGreetingStopsNoNodeThatHasNoMap` in `internal/server/node`.
