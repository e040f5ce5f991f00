# Another cluster's folder is taken at the upgrade from 0.1.0, if its node starts first

State: open

**Found by** a review of the costs of [labels](identity.md#folders).

**How it shows.** A node has another cluster's `shards/`, and is upgraded over 30 s before its fellows. It gives the folder a label, and complete answers then have the other cluster's lines.
A shard with two members, or with one fellow down, takes the folder as well.

**Cause.** Release 0.1.0 names no cluster in a folder. One with no label is accepted unless two fellows disown it, so silence counts in its favour.

**What was tried.** The folder stayed closed until a fellow said that it had met it, or a loss was accepted. Tests on real processes found two faults, and the change was undone:

- If a pair's other member was dead or started empty, the only whole copy stayed closed. `status` took it for a failing disk, and advised emptying it.
- A node that had been dropped before the upgrade needed nobody's word, as if `accept-loss` had given it up. Its foreign folder still spread.

**Left to try.** Tell an empty fellow from a silent one. Exempt only nodes that were given up. Report a folder that waits as such, so that `status` and `accept-loss` count it as a copy.

**Test.** `TestAnotherClustersFoldersAreSetAsideIfTheirNodeIsUpgradedLongBeforeTheRest` in `internal/server/node`.
