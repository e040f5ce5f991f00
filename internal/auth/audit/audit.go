// Package audit records who read which lines, and who changed the cluster.
//
// Log.Wrap puts an Entry in a request's context, and writes it once the request
// has ended. The layers in between fill in what they know: the guard who asked,
// and a search what was asked and answered. A handler that fills in nothing is
// still recorded, with its path and its HTTP status.
package audit

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"strings"
	"time"
)

// MaxTextBytes is how much of a client's text an entry keeps. Escaped, two such
// texts fit in one message of the systemd journal, which holds 48 KiB.
const MaxTextBytes = 3 << 10

// Entry is the record of one request. Only the request's goroutine may change it.
type Entry struct {
	// Who is the engineer who signed in or whom a proxy named, or else the token's name.
	Who     string
	TokenID string
	Roles   []string
	// Datasets are those that a read covered.
	Datasets []string
	// Proxy is the name of a proxy's token, and ForwardedFor the address that the proxy gave.
	Proxy, ForwardedFor string

	Query string
	// Request is the rest of what was asked: the other parameters, or the body.
	Request  string
	From, To time.Time
	// Verdict, if left empty, follows from the HTTP status.
	Verdict string
	// MayHaveActed means that a change was sent to control, and not refused. A failure of the request then does not show that nothing changed.
	MayHaveActed bool
	// OnlyIfDenied marks a request whose reads have entries of their own.
	OnlyIfDenied bool
	// Lines is the number of log lines in the reply.
	Lines int64
}

type entryKey struct{}

// EntryOf returns a request's entry. For a request that is not audited, it returns one that nobody reads.
func EntryOf(ctx context.Context) *Entry {
	if entry, ok := ctx.Value(entryKey{}).(*Entry); ok {
		return entry
	}
	return new(Entry)
}

// Unrecorded returns a context for work on a request's behalf, whose entry is not the request's.
func Unrecorded(ctx context.Context) context.Context {
	return context.WithValue(ctx, entryKey{}, new(Entry))
}

var verdicts = map[int]string{
	http.StatusOK:                 "done",
	http.StatusUnauthorized:       "denied",
	http.StatusForbidden:          "denied",
	http.StatusConflict:           "refused",
	http.StatusTooManyRequests:    "busy",
	http.StatusServiceUnavailable: "unavailable",
}

func (e *Entry) verdictOf(status int) string {
	if status >= http.StatusInternalServerError && e.MayHaveActed {
		return "unknown"
	}
	if status >= http.StatusInternalServerError {
		return cmp.Or(verdicts[status], "failed")
	}
	return cmp.Or(verdicts[status], "invalid")
}

// addTo adds the entry to a log record, without its empty parts.
func (e *Entry) addTo(record *slog.Record) {
	for _, part := range [...]struct{ name, text string }{
		{"who", e.Who}, {"token", e.TokenID}, {"proxy", e.Proxy}, {"forwarded_for", e.ForwardedFor},
		{"roles", strings.Join(e.Roles, ",")}, {"datasets", strings.Join(e.Datasets, ",")}, {"q", e.Query}, {"request", e.Request},
	} {
		if part.text != "" {
			record.AddAttrs(slog.String(part.name, clip(part.text, MaxTextBytes)))
		}
	}
	if !e.To.IsZero() {
		record.AddAttrs(slog.Time("from", e.From), slog.Time("to", e.To))
	}
	record.AddAttrs(slog.String("verdict", e.Verdict), slog.Int64("lines", e.Lines))
}

// clip cuts a long text, and marks the cut. The result then shares no memory with the text.
func clip(text string, maxBytes int) string {
	if len(text) <= maxBytes {
		return text
	}
	return text[:maxBytes] + "…"
}
