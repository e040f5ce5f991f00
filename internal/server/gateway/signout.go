package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/cluster/agent"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// endSignIn returns a function that has control end one sign-in, at every gateway.
func endSignIn(maps *agent.Agent, record agent.Recorder) func(ctx context.Context, id string) error {
	return func(ctx context.Context, id string) error {
		request, _ := json.Marshal(api.AdminRequest{ID: id}) // It is plain data.
		reply, err := maps.AskController(ctx, &msg.Admin{Operation: "sign-out", Request: request})
		if err != nil {
			return err
		}
		reply = maps.OnceArchived(ctx, record, "sign-out", true, reply)
		if reply.Status != http.StatusOK {
			return errors.New(string(reply.Body))
		}
		return nil
	}
}

// settingsOf returns a function that gives the gateway's copy of the settings.
func settingsOf(maps *agent.Agent) func() settings.Set {
	return func() settings.Set {
		if m := maps.Current(); m != nil {
			return m.Settings
		}
		return settings.Set{}
	}
}
