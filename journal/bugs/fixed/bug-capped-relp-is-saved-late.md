# A RELP sender that waits over 90 s for its rate has messages stored twice

State: fixed

**Found by** a script of an independent tester of the clients and connectors.

**How it showed.** rsyslog sent 1,500 messages of 2 KB under a rate of 5 kB/s, and 1,566 were stored. After 90 s with no reply it sends its messages again on a new connection, and the old one saved them all the same.

**Cause.** A connection's rounds grew to 1 MiB, which takes that rate 200 s to cover.

**Fix.** Under a rate, a round reads about a second's worth, so replies keep coming. That is not enough if one message takes the rate 90 s, or if dozens of backlogged connections share the name.
So a RELP connection that has waited 45 s gets a round all the same, of the least size. The token is not charged for it.
Forty connections of rsyslog, with messages of 40 KB under 2 kB/s, then stored 480 of 480. Before, they stored 517.

**What failed.** A fix closed the connection after 70 s, with its messages unsaved. No message was repeated, but only 886 were stored, even once the rate was off. rsyslog logged nothing. It seems to have
handed all the others to its socket, and not to notice a close while it has nothing more to send. That is worse than a repeat, so the fix was undone.

The first version of the 45 s charged each such round to the token. With enough connections the debt then grew faster than time passed, and no other sender of that name got a turn.
An independent tester of that fix ran 20 backlogged connections under 2 kB/s, and a quiet syslog sender had 0 of 24 lines stored after 246 s. With those rounds uncharged it has all 24, in turns about 80 s apart.
Nor do replies help a sender that is [blocked in a write](bug-capped-rsyslog-blocked-in-a-write.md).

**What was weighed.** Turns in order cannot help once the senders' smallest rounds together take the rate over 90 s.

**Cost.** Each RELP connection can send up to 8 KiB, or one message, every 45 s whatever its rate. That is 730 kB/s for 4,000 hosts.

**Test.** The tests of RELP in `internal/write/intake/capped_test.go`.
