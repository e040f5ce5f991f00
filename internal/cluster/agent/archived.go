package agent

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// A change of the settings waits so long for the store, before it warns or fails. The nodes go on trying.
const warnAfter, failAfter = 2 * time.Second, 8 * time.Second

const notArchived = "the archive has yet to be told, so a recovery from it would undo the change. `shardlight admin flush` waits for it"

// Recorder returns once the archive has a map's settings.
type Recorder func(context.Context, *shardmap.Map) error

// OnceArchived holds back the reply to a change that must outlast a recovery from the archive. If the store is out of reach,
// a command that ends somebody's access fails. Any other only says so, since it may be what mends the store.
func (a *Agent) OnceArchived(ctx context.Context, record Recorder, operation string, confirmed bool, reply *msg.AdminReply) *msg.AdminReply {
	endsAccess := operation == "tokens/revoke" || operation == "sign-out"
	mustLast := endsAccess || operation == "retention" || operation == "apply" && confirmed
	m := a.Current()
	if !mustLast || reply.Status != http.StatusOK || m == nil || !m.Settings.HasArchive() {
		return reply
	}
	patience := warnAfter
	if endsAccess {
		patience = failAfter
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience) // The caller may have ended its own access.
	defer cancel()
	var said api.AdminReply
	var applied api.ApplyReply
	switch {
	case record(ctx, m) == nil:
	case endsAccess:
		return unavailable("it is in force, but " + notArchived)
	case operation == "apply" && json.Unmarshal(reply.Body, &applied) == nil:
		applied.Warning = notArchived
		reply.Body, _ = json.Marshal(applied) // It is plain data.
	case json.Unmarshal(reply.Body, &said) == nil:
		said.Message += " But " + notArchived + "."
		reply.Body, _ = json.Marshal(said) // It is plain data.
	}
	return reply
}
