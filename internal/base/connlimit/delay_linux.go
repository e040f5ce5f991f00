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
	info := c.tcpInfo()
	return max(time.Duration(info.Last_data_recv)*time.Millisecond-kernelTick, 0), time.Duration(info.Rtt) * time.Microsecond
}

// Taken returns how many bytes the client's machine has acknowledged, or 0 if that is not known.
func (c *Conn) Taken() uint64 { return c.tcpInfo().Bytes_acked }

// tcpInfo returns zeros if the kernel does not answer.
func (c *Conn) tcpInfo() (info unix.TCPInfo) {
	socket, ok := c.Conn.(syscall.Conn)
	if !ok {
		return info
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return info
	}
	_ = raw.Control(func(fd uintptr) { // It fails only once the connection has closed.
		if got, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = *got
		}
	})
	return info
}
