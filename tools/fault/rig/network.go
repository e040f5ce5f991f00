package rig

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// network is a switch in this process. Each member has a network namespace whose
// one device is a TUN, so every packet between members passes through here, and
// the members' own TCP meets the delay and the loss. This process is host 1.
type network struct {
	mu     sync.RWMutex
	ports  [256]*os.File // by the last byte of the address
	rules  []*Trouble
	oneWay time.Duration
	mtu    int
	// distance, unless nil, parts two clusters.
	distance *Distance
}

const (
	ownHost  = 1
	largeMTU = 32000
)

func hostIP(host byte) net.IP { return net.IP{10, 42, 0, host} }

// Trouble is what happens to the packets that any of From sends to any of To.
type Trouble struct {
	From, To []*Member
	// Loss is the share that is dropped.
	Loss float64
	// Delay holds each packet for that long, and up to a quarter more.
	Delay time.Duration
}

// Disturb applies t until heal is called.
func (c *Cluster) Disturb(t Trouble) (heal func()) {
	n := c.network
	n.mu.Lock()
	defer n.mu.Unlock()
	n.rules = append(n.rules, &t)
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.rules = slices.DeleteFunc(n.rules, func(r *Trouble) bool { return r == &t })
	}
}

// newNetwork refuses to run anywhere but in a fresh network namespace.
func newNetwork(oneWay time.Duration, mtu int) (*network, error) {
	devices, err := net.Interfaces()
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(devices, func(d net.Interface) bool { return d.Flags&net.FlagUp != 0 }) {
		return nil, errors.New("this network namespace is in use; `fault run` makes a fresh one")
	}
	n := &network{oneWay: oneWay, mtu: mtu}
	return n, n.attach(ownHost)
}

// attach connects the calling thread's network namespace.
func (n *network) attach(host byte) error {
	tun, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return fmt.Errorf("opening /dev/net/tun: %w", err)
	}
	if err := configure(tun, host, n.mtu); err != nil {
		return errors.Join(fmt.Errorf("making a network device: %w", err), unix.Close(tun))
	}
	port := os.NewFile(uintptr(tun), "tun")
	n.mu.Lock()
	n.ports[host] = port
	n.mu.Unlock()
	go n.forward(host, port) // until the process ends
	return nil
}

func configure(tun int, host byte, mtu int) error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	set := func(fd int, device string, request uint, value any) error {
		r, err := unix.NewIfreq(device)
		if err != nil {
			return err
		}
		switch v := value.(type) {
		case uint16:
			r.SetUint16(v)
		case uint32:
			r.SetUint32(v)
		case net.IP:
			err = r.SetInet4Addr(v)
		}
		return errors.Join(err, unix.IoctlIfreq(fd, request, r))
	}
	return errors.Join(
		set(tun, "tun0", unix.TUNSETIFF, uint16(unix.IFF_TUN|unix.IFF_NO_PI)),
		set(socket, "tun0", unix.SIOCSIFMTU, uint32(mtu)),
		set(socket, "tun0", unix.SIOCSIFTXQLEN, uint32(10_000)),
		set(socket, "tun0", unix.SIOCSIFADDR, hostIP(host)),
		set(socket, "tun0", unix.SIOCSIFNETMASK, net.IP{255, 255, 255, 0}),
		set(socket, "tun0", unix.SIOCSIFFLAGS, uint16(unix.IFF_UP)),
		set(socket, "lo", unix.SIOCSIFFLAGS, uint16(unix.IFF_UP)),
	)
}

func (n *network) forward(from byte, port *os.File) {
	const headerBytes, lastOfDestination = 20, 19 // in IPv4
	buf := make([]byte, n.mtu)
	cable := newCable(n.oneWay)
	for {
		size, err := port.Read(buf)
		if err != nil {
			return
		}
		if size < headerBytes || buf[0]>>4 != 4 {
			continue
		}
		// A write that fails is one more lost packet.
		out, delay := n.route(from, buf[lastOfDestination])
		switch far := n.between(from, buf[lastOfDestination]); {
		case out == nil:
		case far != nil:
			far.bytes.Add(int64(size))
			far.cable.send(out, buf[:size])
		case delay == 0:
			cable.send(out, buf[:size])
		default:
			packet := slices.Clone(buf[:size])
			time.AfterFunc(delay+rand.N(delay/4), func() { _, _ = out.Write(packet) })
		}
	}
}

func has(members []*Member, host byte) bool {
	return slices.ContainsFunc(members, func(m *Member) bool { return m.host == host })
}

// route returns no port for a packet that is lost.
func (n *network) route(from, to byte) (out *os.File, delay time.Duration) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	for _, r := range n.rules {
		if has(r.From, from) && has(r.To, to) {
			if rand.Float64() < r.Loss {
				return nil, 0
			}
			delay += r.Delay
		}
	}
	return n.ports[to], delay
}
