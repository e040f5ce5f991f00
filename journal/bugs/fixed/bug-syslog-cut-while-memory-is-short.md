# A large syslog message is cut, and its connection closed, when memory is short

State: fixed

**Found by** a review of the syslog port.

**How it showed.** In a test, a message of 700 KiB that waited two minutes for memory was cut, and what its sender wrote next was lost.

**Cause.** The wait counted against the minute that a sender has to finish a message. And if the queue for that memory was full, the session ended at once.

**Fix.** The wait is left out of that minute, and a full queue is tried again. RELP shares the code.

**Cost.** None.

**Test.** `TestASyslogMessageThatWaitsForMemoryIsNotCut` in `internal/write/intake`. It leaves out the full queue.
