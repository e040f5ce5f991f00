package control

import (
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/alert"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// alertBoard has a lock of its own, so that exchanges hold up no heartbeat. The zero value is ready for use.
type alertBoard struct {
	mu    sync.Mutex
	board *alert.Board
}

func (b *alertBoard) exchange(request []byte) *msg.AdminReply {
	var offer alert.Offer
	if err := json.Unmarshal(request, &offer); err != nil || offer.Gateway == "" {
		return errorReply(badRequest{errors.New("the request is not a gateway's offer")})
	}
	b.mu.Lock()
	if b.board == nil {
		b.board = alert.NewBoard(rand.Uint64(), time.Now())
	}
	update := b.board.Exchange(offer, time.Now())
	b.mu.Unlock()
	return jsonReply(http.StatusOK, update)
}

// changeAlert saves or removes a role's own rule.
func (c *controller) changeAlert(t ticket, request []byte) *msg.AdminReply {
	var change settings.AlertChange
	if err := json.Unmarshal(request, &change); err != nil {
		return errorReply(badRequest{err})
	}
	run := func(c *controller, d *draft, _ api.AdminRequest) (string, error) {
		if !c.knowsConfirmed() {
			return "", errNoQuorum
		}
		next, err := d.read().Settings.ChangeAlert(c.changeTime(), change, c.offered == nil && len(d.read().Unheard()) == 0)
		switch {
		case errors.Is(err, settings.ErrAlertInFile), errors.Is(err, settings.ErrAlertExists), errors.Is(err, settings.ErrNoAlert), errors.Is(err, settings.ErrAlertEdited):
			return "", err
		case err != nil:
			return "", badRequest{err}
		}
		return "", c.putSettings(d, next, false)
	}
	if err := c.perform(&adminCall{name: msg.ChangeAlertOperation, run: run, ticket: &t}); err != nil {
		return errorReply(err)
	}
	c.member.env.Log.Info("an alert rule was changed", "action", change.Action, "rule", change.Rule.Key())
	if change.Action == settings.RemoveAlert {
		return jsonReply(http.StatusOK, api.AdminReply{Message: "Removed."})
	}
	return jsonReply(http.StatusOK, api.AdminReply{Message: "Saved."})
}
