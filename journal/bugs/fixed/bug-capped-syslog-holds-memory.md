# Syslog senders that are over their rate hold the memory that other senders need

State: fixed

**Found by** an independent tester of the clients and connectors.

**How it showed.** Thousands of hosts shared a certificate with a rate, and each sent a burst of 20 KB messages. While they waited for the rate, they held all of the gateway's ingest memory, and another token's requests got 503 for over a minute.

**Cause.** A connection gives up its memory between rounds. But a round does not end while it has over 4 KiB of a further message, and it waited for the rate there too. Each such connection held 128 KiB.

**Fix.** A sender waits for its rate only between rounds. Once it is over the rate, its round reads on in steps of under 4 KiB, and so ends with the message that it has begun.

**Cost.** Each connection can pass the rate by one more message, which its token then pays for.

**Test.** `TestASyslogSenderHoldsNoMemoryWhileItIsOverItsRate` in `internal/write/intake`.
