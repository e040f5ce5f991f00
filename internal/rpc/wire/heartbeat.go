package wire

import (
	"math/rand/v2"
	"time"

	"github.com/shardlight/shardlight/internal/rpc/msg"
)

func (c *Conn) silence() time.Duration { return time.Duration(monotonic() - c.heard.Load()) }

// beat pings c while it is quiet, and closes it if it is dead. It returns once c is closed.
//
// The first ping comes as late as it can, so that traffic usually makes it
// needless. It comes at random, or a gateway's idle links would all send together.
// Silence is then counted in pings, not time, so that a pause of this process
// does not condemn every connection.
func (c *Conn) beat(config *PoolConfig) {
	heartbeat, timeout := config.Heartbeat, config.Timeout
	heard, pings := int64(-1), 0
	timer := time.NewTimer(heartbeat)
	defer timer.Stop()
	for {
		select {
		case <-c.done:
			return
		case <-timer.C:
		}
		if last := c.heard.Load(); last != heard {
			heard, pings = last, 0
			timer.Reset(heartbeat*5/4 + rand.N(heartbeat/2) - c.silence())
			continue
		}
		if pings == 0 && config.Idle != nil && c.silence() < config.IdleHeartbeat && config.Idle(c) {
			timer.Reset(heartbeat + rand.N(heartbeat))
			continue
		}
		pings++
		if pings > 2 && time.Duration(pings)*heartbeat > timeout {
			c.Close()
		}
		_ = c.SendNow(0, &msg.Ping{}) // the next turn sees a closed connection
		timer.Reset(heartbeat)
	}
}
