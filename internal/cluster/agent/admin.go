package agent

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/auth/audit"
	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

var (
	errNoController = errors.New("control cannot be reached; `shardlight status` says more")
	errNoReply      = errors.New("control did not answer, so the request may or may not have taken effect; `shardlight status` says more")
)

// AskController puts an operator's request to the controller, once. A change is sent only while ctx lasts.
// Once sent, it is waited for even if ctx ends, since it may be what ended its own caller's access.
func (a *Agent) AskController(ctx context.Context, request *msg.Admin) (*msg.AdminReply, error) {
	if !request.NeedsTicket() {
		return a.askController(ctx, request, msg.AdminPatience)
	}
	waiting, cancel := context.WithTimeout(context.WithoutCancel(ctx), msg.AdminPatience)
	defer cancel()
	defer context.AfterFunc(a.ctx, cancel)()

	issued, err := a.askController(ctx, &msg.Admin{Operation: msg.TicketOperation, Ticket: request.Ticket}, msg.AdminPatience)
	a.awaitPublished(ctx) // Any map that shuts the caller out came ahead of the ticket, and ends ctx.
	if err != nil || ctx.Err() != nil {
		return nil, errNoController
	}
	if issued.Status == http.StatusServiceUnavailable {
		return issued, nil
	}
	ticketed := *request
	ticketed.Ticket = issued.Ticket
	reply, err := a.askController(waiting, &ticketed, msg.AdminPatience)
	if err != nil || reply.Status == http.StatusServiceUnavailable || reply.Status < http.StatusMultipleChoices {
		audit.EntryOf(ctx).MayHaveActed = true
	}
	if err != nil {
		return nil, errNoReply
	}
	return reply, nil
}

// awaitPublished waits until every subscriber has the map that was last received, or ctx ends.
func (a *Agent) awaitPublished(ctx context.Context) {
	for wanted := versionOf(a.received.Load()); versionOf(a.published.Load()) < wanted && ctx.Err() == nil && a.ctx.Err() == nil; {
		sleep.For(a.ctx, time.Millisecond)
	}
}

func (a *Agent) askController(ctx context.Context, request *msg.Admin, timeout time.Duration) (*msg.AdminReply, error) {
	link := a.controller.Load()
	if link == nil {
		return nil, errNoController
	}
	reply, err := call(ctx, link, request, timeout)
	if reply, ok := reply.(*msg.AdminReply); ok {
		return reply, nil
	}
	return nil, errors.Join(errNoController, err)
}

// callersTicket returns 0 for a request that has none.
func callersTicket(r *http.Request) uint64 {
	ticket, _ := strconv.ParseUint(r.Header.Get(api.TicketHeader), 10, 64)
	return ticket
}

// InTime refuses a request whose ticket has run out. It is for one that has too much to do before it goes to control to pass that on.
func (a *Agent) InTime(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if ticket := callersTicket(r); ticket != 0 {
			if reply := a.administer(r.Context(), &msg.Admin{Operation: msg.TicketOperation, Ticket: ticket}); reply.Status == http.StatusServiceUnavailable {
				relay(w, reply)
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}

// ServeTicket serves api.TicketPath.
func (a *Agent) ServeTicket(w http.ResponseWriter, r *http.Request) {
	relay(w, a.administer(r.Context(), &msg.Admin{Operation: msg.TicketOperation}))
}
