package connlimit

import (
	"io"
	"net"
	"testing"
	"time"
)

// The member's tests cover ForRequests, through a real HTTP server.
func TestOneAddressCannotShutABoundPort(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	port := Bound(inner, 4)
	defer port.Close()
	go func() {
		for conn, err := port.Accept(); err == nil; conn, err = port.Accept() {
			go func(conn net.Conn) {
				defer conn.Close()
				_, _ = io.Copy(conn, conn) // ends when either side closes
			}(conn)
		}
	}()
	echoes := func(ip string) bool {
		conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(ip)}}).Dial("tcp", port.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		_ = conn.SetDeadline(time.Now().Add(time.Minute))
		_, _ = conn.Write([]byte{1}) // the read shows a failure
		_, err = conn.Read(make([]byte, 1))
		return err == nil
	}
	for i, c := range []struct {
		ip   string
		want bool
	}{
		{"127.0.0.2", true}, {"127.0.0.2", true}, {"127.0.0.2", true}, {"127.0.0.2", true}, {"127.0.0.2", false},
		{"127.0.0.3", true}, {"127.0.0.3", true}, {"127.0.0.3", false},
	} {
		if got := echoes(c.ip); got != c.want {
			t.Errorf("connection %d, from %s: served = %v", i, c.ip, got)
		}
	}
}
