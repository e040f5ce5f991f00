# Half of a syslog message is stored as if it were all of it

State: fixed

**Found by** an independent tester of the connectors.

**How it showed.** A gateway was restarted, or a link broke, while an octet-counted message was arriving. `amount=125000` came back
in a complete answer as `amount=12`, with no mark.

**Cause.** At a connection's end the framer took whatever was left for a message, and ignored the length that had been declared.
It also could not tell the sender's own close from a reset, the gateway's stop, or a minute's silence.

**Fix.** The fragment is saved with `line_cut=true` if its declared length was not reached, if the connection did not end by the sender's
choice, or if the sender had ended its earlier messages. A lone message with no newline and a clean close, as `printf | nc` sends, is whole.
The kernel reports a reset to one read only, and the next sees a clean end, so the session remembers which came first.

Two leads in the same framer were true. A line such as `404 <html>` was read as a length, and swallowed the messages after it: a length now needs a digit after the `<`.
The later pieces of a message over 4 MiB were searched for a header of their own, and so lacked its time, level and host: they now take the first piece's.

**What was weighed.** rsyslog drops such a fragment. A sender that is killed in a write never sends the rest, and its last words may be the ones that matter, so it is kept.

**Cost.** A sender that ends every message but its last gets `line_cut` on that one. Nothing tells it from a sender that was killed.

**Test.** `TestASyslogMessageThatIsCutIsMarked` and `TestEveryPieceOfASyslogMessageHasItsHeader` in `internal/write/intake`, and `TestBothFramingsAtAnyReadBoundary` in its `syslog`.
