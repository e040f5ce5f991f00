package connlimit

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// kernelTick is the coarsest unit in which a kernel dates a packet.
const kernelTick = 10 * time.Millisecond

// Delays asks the kernel for how long the last bytes have been on this machine at
// least, and for the recent round trip to the client. Each is 0 if it is not known.
func (c *Conn) Delays() (sinceReceived, roundTrip time.Duration) {
	socket, ok := c.Conn.(syscall.Conn)
	if !ok {
		return 0, 0
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0, 0
	}
	_ = raw.Control(func(fd uintptr) { // It fails only once the connection has closed.
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			sinceReceived = max(time.Duration(info.Last_data_recv)*time.Millisecond-kernelTick, 0)
			roundTrip = time.Duration(info.Rtt) * time.Microsecond
		}
	})
	return sinceReceived, roundTrip
}
