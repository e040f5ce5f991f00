package drive

import (
	"context"
	"crypto/tls"
	"net"
	"net/http/httptrace"
	"sync/atomic"

	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// inFullPackets makes a request leave in as few packets as it fits in. TLS would
// send one for each 16 KiB, and one machine's link stands in here for those of hundreds of senders.
func inFullPackets(ctx context.Context) context.Context {
	var socket atomic.Pointer[net.TCPConn]
	cork := func(on bool) {
		if tcp := socket.Load(); tcp != nil {
			if raw, err := tcp.SyscallConn(); err == nil {
				wire.Cork(raw, on)
			}
		}
	}
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(info httptrace.GotConnInfo) {
			if secure, ok := info.Conn.(*tls.Conn); ok {
				tcp, _ := secure.NetConn().(*net.TCPConn)
				socket.Store(tcp)
				cork(true)
			}
		},
		WroteRequest: func(httptrace.WroteRequestInfo) { cork(false) },
	})
}
