package control

import (
	"encoding/json"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// deliver gives the controller a request, and runs the world until that is answered.
func (w *settingsWorld) deliver(ticket uint64, operation string, request api.AdminRequest) int {
	body, _ := json.Marshal(request)
	status := make(chan int, 1)
	go func() {
		status <- w.c.administer(&msg.Admin{Operation: operation, Request: body, Ticket: ticket}).Status
	}()
	for synctest.Wait(); len(status) == 0; synctest.Wait() {
		w.run(modelTick, w.takeRequests()...)
		w.endRequests()
		time.Sleep(tickInterval)
	}
	return <-status
}

func (w *settingsWorld) takeRequests() []*adminCall {
	w.c.mu.Lock()
	defer w.c.mu.Unlock()
	return w.c.requests
}

func (w *settingsWorld) endRequests() {
	w.c.mu.Lock()
	defer w.c.mu.Unlock()
	for _, call := range w.c.requests {
		close(call.committed)
	}
	w.c.requests = nil
}

func TestARequestThatWasHeldUpUndoesNothing(t *testing.T) {
	type command struct {
		operation string
		api.AdminRequest
	}
	apply := func(text string) *command {
		return &command{applyOperation, api.AdminRequest{Settings: text, Confirm: true}}
	}
	rate := func(name, rate string) *command {
		return &command{"rate", api.AdminRequest{Names: []string{name}, Rate: rate}}
	}
	f := func(name string, held *command, delay time.Duration, meanwhile *command, want int) {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newSettingsWorld(t, formedMap(t, 3))
				w.c.member.ctx = t.Context()
				ticket := w.c.issueTicket()
				time.Sleep(delay)
				if meanwhile != nil && w.deliver(w.c.issueTicket(), meanwhile.operation, meanwhile.AdminRequest) != http.StatusOK {
					t.Fatal("the later request failed")
				}
				before := w.c.current.Settings
				got := w.deliver(ticket, held.operation, held.AdminRequest)
				if changes := settings.Diff(before, w.c.current.Settings); got != want || (len(changes) > 0) != (want == http.StatusOK) {
					t.Errorf("got %d and the changes %v, want %d", got, changes, want)
				}
			})
		})
	}
	f("in time", apply("datasets: {default: {}, old: {}}"), time.Second, nil, http.StatusOK)
	f("too late", apply("datasets: {default: {}, old: {}}"), msg.AdminPatience, nil, http.StatusServiceUnavailable)
	f("after a new dataset", apply("datasets: {default: {}}"), 0, apply("datasets: {default: {}, payments: {}}"), http.StatusConflict)
	f("after a change of the same setting", rate("a", "1kB/s"), 0, rate("a", "2kB/s"), http.StatusConflict)
	f("after a change of another", rate("a", "1kB/s"), 0, rate("b", "2kB/s"), http.StatusOK)
}
