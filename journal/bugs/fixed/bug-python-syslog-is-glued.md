# After a first message that comes in two reads, Python's syslog is held back and glued into one line

State: fixed

**Found by** an independent tester of the clients and connectors.

**How it showed.** The first message of a `SysLogHandler` connection had newlines, and was over 64 KiB or had a delayed segment. None of the next 20 messages could be found. At the close they were stored as one line.
With 800 messages, the gateway took the connection for stuck after a minute and closed it, and the last 24 were lost.

**Cause.** Until a NUL has come, a sender looks like one that ends its messages with newlines, so the first message was cut there. Its last line had no priority, and only a newline ended such text.

**Fix.** Once a connection has had a priority, a NUL ends text with none just as it ends any message. That also covers the last piece of a message over 4 MiB.

**What stays.** That first message is stored as its lines. Up to its NUL, its bytes are those of a sender that uses newlines, whose lines must not wait.

**Cost.** None.

**Test.** `TestAMessageThatIsCutAtItsNewlinesLeavesTheNextOnesWhole` in `internal/write/intake/syslog`.
