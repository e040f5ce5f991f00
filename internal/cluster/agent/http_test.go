package agent

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/cluster/diagnose"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

func TestControlsRefusalSaysWhenToRetry(t *testing.T) {
	for status, want := range map[int]bool{http.StatusServiceUnavailable: true, http.StatusConflict: false} {
		w := httptest.NewRecorder()
		relay(w, &msg.AdminReply{Status: status, Body: []byte("{}")})
		if got := w.Header().Get("Retry-After"); w.Code != status || (got != "") != want {
			t.Errorf("%d became %d, with Retry-After %q", status, w.Code, got)
		}
	}
}

func TestAStatusNamesASenderOnlyToItselfAndAdministrators(t *testing.T) {
	senders, facts := []string{"checkout", "billing"}, diagnose.Facts{Map: new(shardmap.Map)}
	for _, name := range senders {
		facts.Misdirected = append(facts.Misdirected, msg.Misdirected{Dataset: "default", Sender: name, Reason: "it may not write"})
	}
	cluster := diagnose.Describe(facts)
	for caller, want := range map[string][]string{"ann": nil, "checkout": {"checkout"}, "root": senders} {
		told := fmt.Sprint(visibleTo(caller, settings.Access{All: caller == "root", Read: []string{"default"}}, cluster).Problems)
		named := slices.DeleteFunc(slices.Clone(senders), func(name string) bool { return !strings.Contains(told, name) })
		if !slices.Equal(named, want) || !strings.Contains(told, "it may not write") {
			t.Errorf("%s is told %s", caller, told)
		}
	}
}

func TestAGatewayRefusesNewRulesDuringAnUpgradeWhateverItsController(t *testing.T) {
	t.Parallel()
	a, w := new(Agent), httptest.NewRecorder()
	a.current.Store(&shardmap.Map{ClusterVersion: shardmap.VersionReceipts - 1})
	r := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(`{"settings":"rules: [{mask: card}]","confirm":true}`))
	r.SetPathValue("operation", "apply")
	a.serveAdmin(w, r, nil)
	if w.Code != http.StatusConflict || !strings.Contains(w.Body.String(), "until every member has been upgraded") {
		t.Errorf("got %d %s", w.Code, w.Body)
	}
	if err := refuseEarlyApply(a.Current(), "apply", api.AdminRequest{Settings: "datasets: {default: {retention: 3d}}"}); err != nil {
		t.Errorf("a retention gets %v", err)
	}
}
