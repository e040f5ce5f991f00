package control

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/base/strictjson"
	"github.com/shardlight/shardlight/internal/cluster/diagnose"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// operation changes the draft as an operator asks, and says what it did. On an
// error it must leave the draft as it was.
type operation func(c *controller, d *draft, request api.AdminRequest) (string, error)

var operations = map[string]operation{
	"create":            createCluster,
	"nodes/drain":       drainNodes,
	"nodes/undrain":     undrainNodes,
	"nodes/remove":      removeNodes,
	"gateways/remove":   removeGateways,
	acceptLossOperation: acceptLoss,
	"acknowledge":       acknowledge,
	"restore/finish":    finishRestore,
	"shards":            addShards,
	"rate":              setRate,
	"retention":         setRetention,
	"tokens/revoke":     revokeToken,
	"sign-out":          signOut,
	"end-recovery":      endRecovery,

	"searches/save":   saveSearch,
	"searches/delete": deleteSearch,
}

var errUncreated = errors.New("the cluster has not been created yet; `shardlight status` says more")

// badRequest is a mistake in a request, as against a state that forbids it.
type badRequest struct{ error }

// unavailable is the failure of a request that may have taken effect, and is safe to repeat.
type unavailable struct{ error }

// adminCall is an operation on its way through a tick.
type adminCall struct {
	name      string
	run       operation
	request   api.AdminRequest
	ticket    *ticket
	message   string
	err       error
	committed chan struct{}
	// settingsVersion is that of the map in which the call stated settings, or 0.
	settingsVersion uint64
}

func (call *adminCall) refuse(err error) { call.err = err }

func (call *adminCall) apply(c *controller, d *draft) {
	if d.base == nil && call.name != "create" {
		call.refuse(errUncreated)
		return
	}
	if call.ticket != nil && call.ticket.expired() {
		call.refuse(errLate)
		return
	}
	d.ticket, d.stated = call.ticket, false
	defer func() { d.ticket = nil }()
	var before settings.Set
	if d.base != nil {
		before = d.read().Settings
	}
	call.message, call.err = call.run(c, d, call.request)
	if d.stated || d.base != nil && !d.read().Settings.Equal(before) {
		call.settingsVersion = d.base.Version + 1
	}
}

// administer answers an operator's request, once any change is committed.
func (c *controller) administer(m *msg.Admin) *msg.AdminReply {
	if m.Operation == "status" {
		return jsonReply(http.StatusOK, diagnose.Describe(c.facts()))
	}
	if m.Operation == msg.TicketOperation {
		return c.answerTicket(m.Ticket)
	}
	if m.Operation == msg.AwaitDeletesOperation {
		return c.awaitDeletes()
	}
	if m.Operation == msg.ExchangeAlertsOperation {
		return c.alerts.exchange(m.Request)
	}
	t := c.redeem(m.Ticket)
	if t.expired() {
		return errorReply(errLate)
	}
	if m.Operation == msg.DeleteOperation || m.Operation == msg.AdoptDeleteOperation {
		return c.administerDelete(t, m)
	}
	if m.Operation == msg.FoldDeletesOperation {
		return c.foldDeletes(t, m.Request)
	}
	if m.Operation == msg.ChangeAlertOperation {
		return c.changeAlert(t, m.Request)
	}
	call := &adminCall{name: m.Operation, run: operations[m.Operation], ticket: &t}
	if err := strictjson.Decode(bytes.NewReader(m.Request), &call.request); err != nil && len(m.Request) > 0 {
		return jsonReply(http.StatusBadRequest, api.Error{Error: "the request is not the expected JSON object: " + err.Error()})
	}

	var reply api.AdminReply
	var err error
	switch {
	case m.Operation == "controls/remove":
		call.message, err = c.removeControl(call.request)
	case m.Operation == applyOperation:
		return c.applyFile(t, call.request)
	case m.Operation == recoverOperation:
		call.message, err = c.takeOver(t, call.request)
	case m.Operation == restoreOperation:
		reply, err = c.beginRestore(t, call.request)
		call.message = reply.Message
	case operations[m.Operation] == nil:
		return jsonReply(http.StatusNotFound, api.Error{Error: fmt.Sprintf("there is no operation %q", m.Operation)})
	default:
		err = c.perform(call)
	}
	if err == nil && m.Operation == acceptLossOperation {
		err = c.finishGivingUp(call.message)
	}

	if err == nil {
		c.member.env.Log.Info("operator request", "operation", call.name, "outcome", call.message)
		reply.Message = call.message
		return jsonReply(http.StatusOK, reply)
	}
	if refused, ok := errors.AsType[*expiry](err); ok {
		refused.measure(c.member)
	}
	return errorReply(err)
}

func errorReply(err error) *msg.AdminReply {
	status := http.StatusConflict
	if _, ok := errors.AsType[badRequest](err); ok {
		status = http.StatusBadRequest
	} else if _, ok := errors.AsType[unavailable](err); ok {
		status = http.StatusServiceUnavailable
	}
	return jsonReply(status, api.Error{Error: err.Error()})
}

// perform returns once a call is committed, and any settings that it stated are confirmed.
func (c *controller) perform(call *adminCall) error {
	submitted := c.submit(call)
	for began := time.Now(); submitted && errors.Is(call.err, errNoQuorum) && time.Since(began) < quietAfter; {
		submitted = c.submit(call) // The nodes may be about to find a new controller.
	}
	if !submitted {
		return unavailable{errors.New("the controller changed, and the request may or may not have taken effect; it is safe to repeat")}
	}
	if call.err != nil || call.settingsVersion == 0 {
		return call.err
	}
	if err := c.awaitConfirmation(call.settingsVersion); err != nil {
		c.member.env.Log.Warn("a change of settings is not confirmed", "operation", call.name, "error", err)
		return unavailable{err}
	}
	return nil
}

// submit has the next tick apply a call. It reports false if the controller stopped before that tick had ended.
func (c *controller) submit(call *adminCall) bool {
	call.committed = make(chan struct{})
	c.mu.Lock()
	c.requests = append(c.requests, call)
	c.mu.Unlock()
	select {
	case <-call.committed:
		return true
	case <-c.done:
		return false
	}
}

func (c *controller) removeControl(request api.AdminRequest) (string, error) {
	if len(request.Names) != 1 {
		return "", badRequest{errors.New("name one control member")}
	}
	ctx, cancel := context.WithTimeout(c.member.ctx, etcdTimeout)
	defer cancel()
	err := c.member.removeMember(ctx, c.etcd, request.Names[0])
	return "Removed. Take its address out of the other control members' --control, and restart them one at a time.", err
}

func jsonReply(status int, body any) *msg.AdminReply {
	data, err := json.Marshal(body)
	if err != nil {
		panic(err) // package api has only plain types
	}
	return &msg.AdminReply{Status: status, Body: data}
}

func (c *controller) facts() diagnose.Facts {
	facts := diagnose.Facts{Controller: c.member.env.Name, Controls: c.member.describeMembers(c.etcd)}
	c.mu.Lock()
	defer c.mu.Unlock()
	facts.Map, facts.Heard = c.current, c.roster.heard(nil)
	for i := range facts.Controls { // so that `status --wait` waits for a recovery
		facts.Controls[i].Voting = facts.Controls[i].Voting && c.offered == nil
	}
	for _, s := range c.roster.gateways {
		facts.Gateways = append(facts.Gateways, api.GatewayStatus{
			Name: s.beat.Name, Address: s.beat.Address, Up: s.up, Slow: s.up && c.roster.slowGateways.isSlow(gatewayKey(s.beat)),
			Release: s.beat.Release, Supports: int(s.beat.Supports),
		})
		if s.up {
			facts.SlowShards = append(facts.SlowShards, s.beat.SlowShards...)
			facts.Intake, facts.Misdirected = append(facts.Intake, s.beat.Intake...), append(facts.Misdirected, s.beat.Misdirected...)
			facts.ExpiringTokens = append(facts.ExpiringTokens, s.beat.ExpiringTokens...)
		}
	}
	for _, s := range c.roster.nodes {
		if s.up {
			facts.ExpiringTokens = append(facts.ExpiringTokens, s.beat.ExpiringTokens...)
		}
	}
	slices.SortFunc(facts.Gateways, func(a, b api.GatewayStatus) int { return strings.Compare(a.Name, b.Name) })
	if c.current == nil {
		facts.Uncreated = c.uncreated(len(facts.Heard))
		return facts
	}
	facts.LateNodes = c.roster.lateNodes()
	facts.AwaitedByLoss = c.awaitedByLoss()
	facts.Outage, facts.WantsRoom = c.planner.Outage(), c.planner.WantsRoom()
	facts.NextCopies = c.planner.NextCopies()
	for shard := range c.current.Shards {
		if c.planner.Stranded(shard) {
			facts.Stranded = append(facts.Stranded, shard)
		}
	}
	return facts
}

func (c *controller) uncreated(joined int) api.Problem {
	problem := api.Problem{Severity: diagnose.Critical, Message: fmt.Sprintf("The cluster has not been created. Nodes joined so far: %d.", joined)}
	if err := c.creationObstacle(); err != nil {
		problem.Action = "Start more nodes: " + err.Error() + "."
	} else if wanted := c.member.config.Nodes; wanted != 0 {
		problem.Action = fmt.Sprintf("It is created when %d have joined. To create it now, run: shardlight admin create", wanted)
		if fewest := fewestToCreate(wanted); fewest < wanted {
			problem.Action = fmt.Sprintf("It is created when %d have joined, or %d and no other for %v. To create it now, run: shardlight admin create", wanted, fewest, lastNodesPatience)
		}
	} else {
		problem.Action = "When all of them have joined, run: shardlight admin create"
	}
	return problem
}
