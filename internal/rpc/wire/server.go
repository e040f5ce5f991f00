package wire

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// maxHandshakes bounds the connections that have yet to show who they are.
const maxHandshakes = 1024

// Server accepts members' connections, and gives each to its lane's handler.
type Server struct {
	Security Security
	Lanes    map[Lane]Handler
	// OnEarlierProtocol, if set, is given the address of each member that is refused for speaking an earlier version.
	OnEarlierProtocol func(addr string)
	// Self says who this member is. It is asked at each connection.
	Self func() Identity
	// Log, if set, hears of members from other releases.
	Log *slog.Logger

	complaints rate.Sometimes
}

// Serve runs a Server that has no identity, and so suits no Target that names one.
func Serve(ctx context.Context, listener net.Listener, security Security, lanes map[Lane]Handler) error {
	return (&Server{Security: security, Lanes: lanes}).Serve(ctx, listener)
}

// Serve takes a TCP listener. It returns once ctx has ended, the port is free, and every handler call has ended.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	s.complaints.Interval = time.Minute
	var conns sync.WaitGroup
	defer conns.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conns.Go(func() {
		<-ctx.Done()
		listener.Close()
	})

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
			c, h, err := s.accept(accepted.(*net.TCPConn))
			<-handshakes
			if err == nil {
				_ = c.run(h) // the dialling end reports failures
			}
		})
	}
}

func (s *Server) accept(tcp *net.TCPConn) (c *Conn, h Handler, err error) {
	c, err = handshake(tcp, s.Security.Server, tls.Server, func(stream net.Conn) (greeting, error) {
		hello, err := readGreeting(stream)
		var answer greeting
		if s.Self != nil {
			answer.from = s.Self()
		}
		if err == nil {
			err = s.admit(hello, answer.from)
		}
		if err != nil {
			_ = answer.write(stream) // lets the other end name the mismatch
			return greeting{}, err
		}
		h, answer.lane = s.Lanes[hello.lane], hello.lane
		return hello, answer.write(stream)
	})
	if _, ok := errors.AsType[versionError](err); ok && s.Log != nil {
		s.complaints.Do(func() {
			s.Log.Warn("refused a member from another release", "addr", tcp.RemoteAddr().String(), "error", err)
		})
	}
	if IsEarlierProtocol(err) && s.OnEarlierProtocol != nil {
		s.OnEarlierProtocol(tcp.RemoteAddr().String())
	}
	return c, h, err
}

// admit returns an error if the greeting is not meant for self.
func (s *Server) admit(hello greeting, self Identity) error {
	if s.Lanes[hello.lane] == nil {
		return fmt.Errorf("lane %d is not served here", hello.lane)
	}
	wanted := Target{Identity: Identity{hello.from.Cluster, hello.to}}
	if wanted.Cluster == "" && hello.lane != Control && s.Self != nil {
		return errors.New("the other end names no cluster")
	}
	return wanted.Check(self)
}
