# A RELP sender that waits over 90 s for its rate has messages stored twice

State: open

**Found by** a script of an independent tester of the clients and connectors.

**How it showed.** rsyslog sent 1,500 messages of 2 KB under a rate of 5 kB/s, and 1,566 were stored. After 90 s with no reply it sends its messages again on a new connection, and the old one saved them all the same.

**Cause.** A connection's rounds grew to 1 MiB, which takes that rate 200 s to cover.

**What is fixed.** Under a rate, a round reads about a second's worth, so replies keep coming. That script then stores each message once.

**What is open.** The wait is still over 90 s if one message takes the rate that long, or if some dozens of backlogged connections share the name.

**What failed.** A fix closed the connection after 70 s, with its messages unsaved. No message was repeated, but only 886 were stored, even once the rate was off. rsyslog logged nothing. It seems to have
handed all the others to its socket, and not to notice a close while it has nothing more to send. That is worse than a repeat, so the fix was undone.

**Left to try.** Give connections their turns in order, and charge each its round in advance.

**Test.** `TestARELPSenderThatIsOverItsRateKeepsGettingReplies` and `TestARELPSenderGetsRepliesWhateverItsTokenOwes` in `internal/write/intake`.
