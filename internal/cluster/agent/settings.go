package agent

import (
	"net/http"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/settings"
)

// serveSettings answers from the gateway's own map, so it works while control is down.
func (a *Agent) serveSettings(w http.ResponseWriter, _ *http.Request) {
	m := a.Current()
	if m == nil {
		writeJSON(w, http.StatusServiceUnavailable, api.Error{Error: "this gateway has no settings yet; `shardlight status` says more"})
		return
	}
	reply := api.Settings{File: settings.Print(m.Settings)}
	if a.cutOff() {
		reply.Warning = "control cannot be reached, so these are the last settings that this gateway has heard of"
	} else if len(m.Unheard()) > 0 {
		reply.Warning = "control has lost its state, and nodes that have yet to report may have later settings; `shardlight status` names them"
	}
	writeJSON(w, http.StatusOK, reply)
}
