package connlimit

import (
	"net"
	"testing"
	"time"
)

func TestTheKernelTellsHowLongARequestLayUnread(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	port := ForRequests(inner, 1)
	defer port.Close()
	client, err := net.Dial("tcp", port.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	sent := time.Now()
	if _, err := client.Write([]byte("GET")); err != nil {
		t.Fatal(err)
	}
	conn, err := port.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if _, err := conn.Read(make([]byte, 3)); err != nil {
		t.Fatal(err)
	}
	const wait = 100 * time.Millisecond
	time.Sleep(wait)
	if unread, _ := conn.(*Conn).Delays(); unread < wait-3*kernelTick || unread > time.Since(sent) {
		t.Errorf("the kernel says %v, after %v", unread, time.Since(sent))
	}
}
