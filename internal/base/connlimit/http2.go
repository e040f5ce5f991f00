package connlimit

import (
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
)

// HTTP/2 compresses headers, and net/http shows them only once they are whole. So a connection that has never been
// admitted is charged for the most that its bytes could decode to, and for its requests until it is idle.
const (
	// maxExpansion is the memory of a header that is sent as one byte.
	maxExpansion = 64
	// streamBytes is the memory of a request, beside its headers.
	streamBytes = 16 << 10
)

type http2Charge struct {
	// headerBytes is the server's limit on one request's headers, of which only one can be half-sent. It is 0 for other protocols.
	headerBytes atomic.Int64
	// before is the bytes that were read before HTTP/2 could begin.
	before atomic.Int64
	// requests is the memory of the requests since it was last idle.
	requests atomic.Int64
}

// charged returns the memory that c may be taking with no admitted request.
func (c *Conn) charged() int {
	read := c.unadmitted.Load()
	if c.known.Load() {
		return int(read)
	}
	return int(read + min(max(read-c.http2.before.Load(), 0)*maxExpansion, c.http2.headerBytes.Load()) + c.http2.requests.Load())
}

// ExpectHTTP2 says that a connection's further bytes may be HTTP/2, for a server with the given limit on headers.
func ExpectHTTP2(conn net.Conn, maxHeaderBytes int) {
	if c := under(conn); c != nil {
		c.http2.before.Store(c.unadmitted.Load())
		c.http2.headerBytes.Store(int64(maxHeaderBytes))
	}
}

// WatchForHTTP2 makes config call ExpectHTTP2 for each client that offers it, and returns config.
func WatchForHTTP2(config *tls.Config, maxHeaderBytes int) *tls.Config {
	choose := config.GetConfigForClient
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if slices.Contains(hello.SupportedProtos, "h2") {
			ExpectHTTP2(hello.Conn, maxHeaderBytes)
		}
		if choose == nil {
			return nil, nil
		}
		return choose(hello)
	}
	return config
}

// LimitHTTP2 makes config choose HTTP/1.1 for each client that offers it, while limit connections have HTTP/2. It returns config.
// That spares those clients the narrow windows of ShareWindows.
func LimitHTTP2(config *tls.Config, limit int) *tls.Config {
	choose, plain := config.GetConfigForClient, config.Clone()
	plain.NextProtos = []string{"http/1.1"}
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if choose != nil {
			if chosen, err := choose(hello); chosen != nil || err != nil {
				return chosen, err
			}
		}
		c, offered := under(hello.Conn), hello.SupportedProtos
		if c == nil || !slices.Contains(offered, "h2") || c.multiplex(limit, slices.Contains(offered, "http/1.1")) {
			return nil, nil
		}
		c.http2.headerBytes.Store(0)
		return plain, nil
	}
	return config
}

// multiplex counts c as having HTTP/2, unless it has a choice and the limit is reached. It reports whether it did.
func (c *Conn) multiplex(limit int, hasChoice bool) bool {
	l := c.listener
	l.mu.Lock()
	defer l.mu.Unlock()
	if !c.gone && !c.multiplexed && (l.multiplexed < limit || !hasChoice) {
		c.multiplexed = true
		l.multiplexed++
	}
	return c.multiplexed
}

// ChargeRequest charges a connection for an HTTP/2 request until the connection is idle. A stranger
// can keep many waiting, even after their handlers have returned, by not reading the replies.
func ChargeRequest(conn net.Conn, r *http.Request) {
	c := under(conn)
	if c == nil || r.ProtoMajor < 2 || c.known.Load() {
		return
	}
	size := int64(streamBytes + len(r.RequestURI))
	for name, values := range r.Header {
		for _, value := range values {
			size += int64(len(name) + len(value) + maxExpansion)
		}
	}
	c.http2.requests.Add(size)
	c.borrow()
}

// NoteState is for http.Server.ConnState. It takes back what ChargeRequest charged, once a connection has no request left.
func NoteState(conn net.Conn, state http.ConnState) {
	c := under(conn)
	if c == nil || state != http.StateIdle || c.http2.requests.Swap(0) == 0 {
		return
	}
	l := c.listener
	l.mu.Lock()
	defer l.mu.Unlock()
	owed := min(c.owed, max(c.charged()-FreeBytes, 0))
	l.borrowed, c.owed = l.borrowed-(c.owed-owed), owed
	if owed == 0 {
		l.repay(c)
	}
}
