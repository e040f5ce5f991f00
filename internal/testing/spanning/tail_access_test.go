package spanning

import (
	"bufio"
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/api"
)

func TestATailFollowsWhatItsRoleGainsAndLosesInARemote(t *testing.T) {
	t.Parallel()
	p := startSecuredPair(t)
	p.awaitReachable(true)
	onCall, cursor := token(p.eu, "ann", "on-call"), ""
	// follow reads one connection, and calls begun at its first checkpoint. It stops at the checkpoint after a line.
	follow := func(begun func()) (status int, text string) {
		resp := p.open(p.eu, onCall, "/api/v1/tail?q=gained&cluster=*&timeout=5s&cursor="+cursor, "")
		defer resp.Body.Close()
		for records := bufio.NewScanner(resp.Body); records.Scan(); {
			text += records.Text()
			var trailer api.Trailer
			if json.Unmarshal(records.Bytes(), &trailer) != nil || trailer.Checkpoint == nil {
				continue
			}
			if trailer.Checkpoint.Cursor != "" {
				cursor = trailer.Checkpoint.Cursor
			}
			if strings.Contains(text, "us/gained") {
				break
			}
			if begun != nil {
				begun()
				begun = nil
			}
		}
		return resp.StatusCode, text
	}
	setRole := func(role string) { p.eu.Apply("roles: {on-call: " + role + ", payer: {read: [pay]}}") }

	_, text := follow(func() {
		setRole("{read: [default, audit, pay], clusters: [us]}")
		p.call(p.us, admin(t, p.us), "/api/v1/ingest?dataset=pay", "us/gained")
	})
	if !strings.Contains(text, "us/gained") {
		if _, text = follow(nil); !strings.Contains(text, "us/gained") {
			t.Errorf("the tail skipped a line of the dataset that it had gained: %.500s", text)
		}
	}

	p.us.Apply("roles: {from-eu: {read: [default]}}")
	if status, text := follow(nil); status != http.StatusForbidden {
		t.Errorf("once the remote's token has lost a dataset, the tail gets %d: %.500s", status, text)
	}
	setRole("{read: [default, audit, pay]}")
	if status, text := follow(nil); status != http.StatusBadRequest || !strings.Contains(text, "clusters have changed") {
		t.Errorf("once the role has lost the remote, the tail gets %d: %.500s", status, text)
	}
}
