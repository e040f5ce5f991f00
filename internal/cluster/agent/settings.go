package agent

import (
	"net/http"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/settings"
)

func (a *Agent) serveSettings(w http.ResponseWriter, _ *http.Request) {
	if known, warning, ok := a.settingsOrRefuse(w); ok {
		writeJSON(w, http.StatusOK, api.Settings{File: settings.Print(known), Warning: warning})
	}
}

// settingsOrRefuse reads the gateway's own map, so it works while control is down. With no map yet, it replies.
func (a *Agent) settingsOrRefuse(w http.ResponseWriter) (known settings.Set, warning string, ok bool) {
	m := a.Current()
	switch {
	case m == nil:
		writeJSON(w, http.StatusServiceUnavailable, api.Error{Error: "this gateway has no settings yet; `shardlight status` says more"})
		return known, "", false
	case a.cutOff():
		warning = "control cannot be reached, so these are the last settings that this gateway has heard of"
	case len(m.Unheard()) > 0:
		warning = "control has lost its state, and nodes that have yet to report may have later settings; `shardlight status` names them"
	}
	return m.Settings, warning, true
}
