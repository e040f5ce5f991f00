package intake

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/write/intake/normal"
	"github.com/shardlight/shardlight/internal/write/intake/syslog"
)

// A RELP sender stops at 128 messages that are unacknowledged, so a long first
// pause would cap its rate.
var (
	syslogLinger = linger{first: 50 * time.Millisecond, enoughBytes: 64 << 10}
	relpLinger   = linger{first: 8 * time.Millisecond, enoughBytes: 16 << 10, awaitsReplies: true}
)

// relpHold ends before rsyslog's 90 seconds, after which it sends the same
// messages on a new connection.
const relpHold = 80 * time.Second

// ServeSyslog serves syslog over TCP or TLS until ctx ends.
func (s *Service) ServeSyslog(ctx context.Context, port Port) error {
	if port.TLS != nil {
		// A syslog sender never reads. If it closes with a ticket unread, its system resets the connection and drops the unsent lines.
		port.TLS = port.TLS.Clone()
		port.TLS.SessionTicketsDisabled = true
	}
	return s.serveSessions(ctx, port, "syslog", syslogLinger, func() frameHandler { return new(syslogStream).handle })
}

type syslogStream struct {
	framer  syslog.Framer
	started bool
}

func (t *syslogStream) handle(c *session, data string, last bool) (used int, err error) {
	t.framer.Broken = last && !c.hungUp
	before := t.framer
	first, n := t.framer.Next(data, last)
	if n == 0 {
		return 0, nil
	}
	// Any web page can make a browser post to a loopback port.
	if !t.started && strings.HasSuffix(strings.TrimSpace(first.Text), " HTTP/1.1") && !strings.HasPrefix(first.Text, "<") &&
		strings.Count(first.Text, " ") == 2 {
		return 0, errors.New("this port takes syslog, not HTTP")
	}
	t.started = true
	err = c.save(c.saving, data, func(b *normal.Builder, data string) error {
		t.framer, used = before, 0
		for used < len(data) {
			frame, n := t.framer.Next(data[used:], last)
			if n == 0 {
				break
			}
			syslog.AddFrame(b, frame, c.host)
			used += n
		}
		return nil
	})
	return used, err
}

// ServeRELP serves RELP until ctx ends. It never answers a message with an
// error, on which rsyslog drops the line: it holds on, or else closes the
// connection, which gets the line sent again.
func (s *Service) ServeRELP(ctx context.Context, port Port) error {
	return s.serveSessions(ctx, port, "relp", relpLinger, func() frameHandler { return handleRELP })
}

func handleRELP(c *session, data string, _ bool) (used int, fault error) {
	var replies []byte
	messages := 0
	for fault == nil {
		command, n, err := syslog.NextCommand(data[used:])
		fault = err
		if n == 0 {
			break
		}
		used += n
		reply := "200 OK"
		switch command.Name {
		case "syslog":
			messages++
		case "open":
			reply = "200 OK\nrelp_version=0\nrelp_software=shardlight\ncommands=syslog"
		case "close":
			fault = errClosed
		default:
			reply = "500 unknown command"
		}
		replies = syslog.AppendResponse(replies, command.Transaction, reply)
	}
	if messages > 0 {
		ctx, cancel := context.WithTimeout(c.saving, relpHold)
		defer cancel()
		err := c.save(ctx, data[:used], func(b *normal.Builder, data string) error {
			for data != "" {
				command, n, _ := syslog.NextCommand(data) // checked above
				data = data[n:]
				if command.Name == "syslog" {
					syslog.AddFrame(b, syslog.Frame{Text: command.Data}, c.host)
				}
			}
			return nil
		})
		if err != nil {
			return 0, err
		}
	}
	if len(replies) > 0 {
		_ = c.conn.SetWriteDeadline(time.Now().Add(drainTimeout)) // a broken connection shows in Write
		if _, err := c.conn.Write(replies); err != nil {
			return 0, err
		}
	}
	return used, fault
}
