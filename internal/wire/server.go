package wire

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"
)

// maxHandshakes bounds the connections that have yet to show who they are.
const maxHandshakes = 1024

// Serve accepts members' connections on a TCP listener, and gives each to its
// lane's handler. It returns once ctx has ended and every handler call has.
func Serve(ctx context.Context, listener net.Listener, security Security, lanes map[Lane]Handler) error {
	var conns sync.WaitGroup
	defer conns.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { listener.Close() })

	handshakes := make(chan struct{}, maxHandshakes)
	for {
		accepted, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil
		}
		if err != nil { // out of descriptors, most likely
			time.Sleep(50 * time.Millisecond)
			continue
		}
		handshakes <- struct{}{}
		conns.Go(func() {
			defer context.AfterFunc(ctx, func() { accepted.Close() })()
			c, h, err := accept(accepted.(*net.TCPConn), security, lanes)
			<-handshakes
			if err == nil {
				_ = c.run(h) // the dialling end reports failures
			}
		})
	}
}

func accept(tcp *net.TCPConn, security Security, lanes map[Lane]Handler) (c *Conn, h Handler, err error) {
	c, err = handshake(tcp, security.Server, tls.Server, func(stream net.Conn) error {
		lane, err := readGreeting(stream)
		if err == nil && lanes[lane] == nil {
			err = fmt.Errorf("lane %d is not served here", lane)
		}
		if err != nil {
			_, _ = stream.Write(greeting(0)) // lets the other end name the mismatch
			return err
		}
		h = lanes[lane]
		_, err = stream.Write(greeting(lane))
		return err
	})
	return c, h, err
}
