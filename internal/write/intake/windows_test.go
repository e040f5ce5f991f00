package intake_test

import (
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"testing"
	"testing/synctest"
)

// windowOf returns how much a new HTTP/2 connection may send with nothing being read.
func windowOf(t *testing.T, conn net.Conn) int {
	const headerBytes, windowUpdate, initialWindow = 9, 8, 65535
	go func() { _, _ = io.WriteString(conn, http2Preface+http2Frame(4, 0, 0, "")) }() // A read shows any failure.
	for header := make([]byte, headerBytes); ; {
		_, err := io.ReadFull(conn, header)
		payload := make([]byte, binary.BigEndian.Uint32(header)>>8)
		if err == nil {
			_, err = io.ReadFull(conn, payload)
		}
		if err != nil {
			t.Fatal(err)
		}
		if header[3] == windowUpdate {
			return initialWindow + int(binary.BigEndian.Uint32(payload))
		}
	}
}

func TestTheWindowsOfManyGRPCConnectionsAreBounded(t *testing.T) {
	t.Parallel()
	secure, _ := testTLS(t)
	for _, config := range []*tls.Config{nil, secure} {
		synctest.Test(t, func(t *testing.T) {
			g := newGateway(t)
			c, stop := g.serveCrowd(g.service.ServeGRPC, config)
			defer stop()
			c.secure = config != nil
			dial := func() net.Conn {
				conn := c.dial()
				if secure, ok := conn.(*tls.Conn); ok && secure.Handshake() != nil {
					t.Fatal("the handshake failed")
				}
				return conn
			}
			first, last, sum := windowOf(t, dial()), 0, 0
			for range 600 {
				last = windowOf(t, dial())
				sum += last
			}
			if first < 3<<20 || last > 128<<10 || sum > 384<<20 {
				t.Errorf("TLS %t: the windows go from %d to %d bytes, and add up to %d MiB", c.secure, first, last, sum>>20)
			}
			c.clients[0].Close()
			synctest.Wait()
			if next := windowOf(t, dial()); next != first {
				t.Errorf("TLS %t: the first connection has closed, and the next gets %d bytes", c.secure, next)
			}
		})
	}
}
