# Syslog over TLS loses a sender's last lines when it closes the connection

State: fixed

**Found by** an independent tester of the clients and connectors.

**How it showed.** rsyslog forwarded 5,000 lines over TLS 1.3 to an idle cluster, with `RebindInterval` set. Between 2,804 and 4,158 were stored. A restart of rsyslog after a burst lost some too. Nothing was logged.

**Cause.** In TLS 1.3 a server sends a session ticket after the handshake. A syslog sender never reads, so the ticket stayed in its socket. Linux answers a close with unread bytes by a reset, and drops all that it has yet to send.

**Fix.** The syslog port sends no tickets. RELP's senders read their replies, so that port still does.

**Cost.** Every syslog connection makes a full handshake.

**Test.** `TestASyslogSenderIsSentNothingAfterItsHandshake` in `internal/write/intake`.
