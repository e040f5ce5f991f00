package control

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// An operator's request can be held up for any time: in a network, in a paused process, or by a store that hangs.
// It must not begin once its caller has given up, nor undo a change that was made meanwhile. So the caller,
// or else its gateway, fetches a ticket just before it sends the request, and the tick judges the request by that. No clocks need agree.

// ticketLife leaves a gateway time to hear the reply.
const ticketLife = msg.AdminPatience - time.Second

var errLate = unavailable{errors.New("the request was held up for too long, and was not carried out; it is safe to repeat")}

// ticket is what the controller knew when a request's caller was last known to wait.
type ticket struct {
	expires  time.Time
	settings settings.Set
}

func (t ticket) expired() bool { return !time.Now().Before(t.expires) }

// overtaken returns an error if a setting of the file that matters differs between the ticket and current.
func (t ticket) overtaken(current settings.Set, matters func(path string) bool) error {
	if t.settings.Equal(current) {
		return nil
	}
	for _, d := range settings.Diff(t.settings, current) {
		if matters(d.Path) {
			return fmt.Errorf("%s was changed while this request was under way, so it was not carried out; check `shardlight admin settings` before you repeat it", d.Path)
		}
	}
	return nil
}

// mayChange refuses to change a setting that another request has changed since the ticket.
func (t ticket) mayChange(current, next settings.Set) error {
	changes := sync.OnceValue(func() []settings.Difference { return settings.Diff(current, next) })
	return t.overtaken(current, func(path string) bool {
		return slices.ContainsFunc(changes(), func(d settings.Difference) bool { return d.Path == path })
	})
}

func (c *controller) newTicket() ticket {
	t := ticket{expires: time.Now().Add(ticketLife)}
	if c.current != nil {
		t.settings = c.current.Settings
	}
	return t
}

// answerTicket answers msg.TicketOperation.
func (c *controller) answerTicket(id uint64) *msg.AdminReply {
	if id == 0 {
		id = c.issueTicket()
	}
	if c.redeem(id).expired() {
		return errorReply(errLate)
	}
	reply := jsonReply(http.StatusOK, api.AdminReply{Message: strconv.FormatUint(id, 10)})
	reply.Ticket = id
	return reply
}

func (c *controller) issueTicket() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.tickets, func(_ uint64, t ticket) bool { return t.expired() })
	id := rand.Uint64() | 1
	c.tickets[id] = c.newTicket()
	return id
}

// redeem returns an expired ticket for one that this controller does not have. For an ID of 0, it returns a new ticket.
func (c *controller) redeem(id uint64) ticket {
	c.mu.Lock()
	defer c.mu.Unlock()
	if id == 0 {
		return c.newTicket()
	}
	return c.tickets[id]
}
