package connlimit

import (
	"net"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/known"
)

// endless is a connection that always has more to read.
type endless struct{ net.Conn }

func (endless) Read(b []byte) (int, error) { return len(b), nil }
func (endless) Close() error               { return nil }

// boundsHalfSentHeaders reports whether a port closes any of some connections whose headers may decode to twice its memory.
func boundsHalfSentHeaders(admittedBefore bool) bool {
	const sent = 1000
	const connections = 2 * SharedBytes / (sent * maxExpansion)
	l := Bound(nil, connections).(*listener)
	for range connections {
		c := &Conn{Conn: endless{}, listener: l}
		l.enter(c)
		ExpectHTTP2(c, 128<<10)
		if admittedBefore {
			c.MarkAdmitted()()
		}
		_, _ = c.Read(make([]byte, sent)) // It never fails.
	}
	return l.open < connections
}

func TestAnAdmittedClientsHalfSentHeadersAreCountedAsDecoded(t *testing.T) {
	if !boundsHalfSentHeaders(false) {
		t.Fatal("strangers pass the port's memory")
	}
	known.Bug(t, "bug-admitted-http2-headers-are-undercounted.md", func(t *testing.T) {
		if !boundsHalfSentHeaders(true) {
			t.Error("clients that have been admitted once pass the port's memory")
		}
	})
}
