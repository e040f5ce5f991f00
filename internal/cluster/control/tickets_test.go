package control

import (
	"bytes"
	"encoding/json"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/cluster/deletes"
	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

func (w *settingsWorld) deliver(ticket uint64, operation string, request api.AdminRequest) int {
	body, _ := json.Marshal(request)
	return w.answer(&msg.Admin{Operation: operation, Request: body, Ticket: ticket}).Status
}

// answer gives the controller a request, and runs the world until that is answered.
func (w *settingsWorld) answer(request *msg.Admin) *msg.AdminReply {
	reply := make(chan *msg.AdminReply, 1)
	go func() { reply <- w.c.administer(request) }()
	for synctest.Wait(); len(reply) == 0; synctest.Wait() {
		w.run(modelTick, w.takeRequests()...)
		w.endRequests()
		time.Sleep(tickInterval)
	}
	return <-reply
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
				w := newSettingsWorldAt(t, formedMap(t, 3), shardmap.SupportedClusterVersion)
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

func TestADeleteThatARestoreHasOvertakenIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := formedMap(t, 3)
		m.Settings = m.Settings.With(1, settings.Restores.Put("*", settings.Restore{Source: "s", Changed: 7}))
		w := newSettingsWorld(t, m)
		w.c.member.deletions = deletes.NewKeeper(t.TempDir(), deletes.Sources{}, w.c.member.env.Credentials, w.c.member.env.Log)
		reply := w.answer(&msg.Admin{Operation: msg.DeleteOperation, Request: deletion.Encode([]line.Key{{}}), RestoresBefore: 7})
		if reply.Status != http.StatusConflict || !bytes.Contains(reply.Body, []byte("a restore")) {
			t.Errorf("got %d, %s", reply.Status, reply.Body)
		}
	})
}
