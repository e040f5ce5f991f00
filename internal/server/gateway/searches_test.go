package gateway_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestSavedSearches(t *testing.T) {
	t.Parallel()
	const path, get, post = "/api/v1/searches", http.MethodGet, http.MethodPost
	c := clustertest.StartSecured(t)
	c.Apply(teams)
	with := func(name string, flags ...string) *visitor {
		return newVisitor(t, c, c.MustRun(append([]string{"token", "create", c.Dir, name}, flags...)...))
	}
	ana, bo, hr, both := with("ana", "--role=payments"), with("bo", "--role=payments"), with("hr", "--role=personnel"), with("both", "--role=payments", "--role=personnel")
	list := func(v *visitor) (got api.SavedSearches) {
		if err := json.Unmarshal([]byte(v.expect(200, get, c.URLs[1]+path, "")), &got); err != nil {
			t.Fatal(err)
		}
		return got
	}
	terminal := func(v *visitor, code int, want string, args ...string) {
		t.Helper()
		got := c.Run(append(append([]string{"saved"}, args...), "--token-file", c.File(v.token))...)
		if got.Code != code || !strings.Contains(strings.NewReplacer("\r", "", `"`, "").Replace(got.Stdout+got.Stderr), want) {
			t.Fatalf("%q: got %+v, want %d and %q", args, got, code, want)
		}
	}
	ana.expect(200, post, c.URLs[0]+"/api/v1/ingest?dataset=payments", "walrus declined\n")
	sender := with("sender", "--role=sender")
	sender.expect(200, post, c.URLs[0]+"/api/v1/ingest?dataset=default", "walrus fed\nwalrus slept\n")
	terminal(ana, 0, "--from 2h --dataset payments", "add", "walrus/all", "--from", "2h", "--dataset", "till", "-level:debug", "walrus | stats count() by dataset")
	terminal(bo, 0, "count()\npayments,1", "open", "walrus/all", "-o", "csv", "--timeout", "1m")
	terminal(bo, 0, "default,2", "open", "walrus/all", "-o", "csv", "--timeout", "1m", "--dataset", "default")
	terminal(bo, 1, "saved by ana: -level:debug walrus", "add", "walrus/all", "other")
	first := list(bo).Searches[0]

	// Another role can neither see it, nor change it, nor learn whether it exists.
	for _, v := range []*visitor{hr, with("plain", "--scope=search")} {
		if got := list(v); len(got.Searches) > 0 || len(got.Roles) != 1 {
			t.Errorf("another role sees %+v", got)
		}
		for _, route := range []string{path, path + "/delete"} {
			v.expect(403, post, c.URLs[0]+route, fmt.Sprintf(`{"role":"payments","name":"walrus/all","version":%q}`, first.Version))
			if got := v.expect(409, post, c.URLs[0]+route, fmt.Sprintf(`{"name":"walrus/all","version":%q}`, first.Version)); strings.Contains(got, "walrus") {
				t.Error(got)
			}
		}
		v.expect(403, post, c.URLs[0]+path, `{"name":"a","datasets":["payments"]}`)
	}
	sender.expect(403, get, c.URLs[0]+path, "")
	terminal(hr, 0, "personnel", "add", "walrus/all", "zephyr")
	terminal(both, 1, "--role", "open", "walrus/all")
	terminal(both, 1, "payments, personnel", "add", "new", "a")
	terminal(both, 1, "may not read the dataset payments", "add", "new", "a", "--role=personnel", "--dataset=payments")
	terminal(both, 0, "zephyr", "delete", "walrus/all", "--role=personnel")
	for _, bad := range []string{`{}`, `{"name":"a\nb"}`, `{"name":"a","query":"("}`, `{"name":"a","from":"soon"}`, `{"name":"a","from":"1h","to":"2h"}`, `{"name":"a","zone":"Mars"}`, `{"name":"a","q":"b"}`} {
		ana.expect(400, post, c.URLs[0]+path, bad)
	}

	// Of many edits of one version, through both gateways, one succeeds.
	statuses := make([]int, 8)
	var editors sync.WaitGroup
	for i := range statuses {
		editors.Go(func() {
			reply := bo.open(post, c.URLs[i%2]+path, fmt.Sprintf(`{"name":"walrus/all","query":"declined OR e%d","version":%q}`, i, first.Version))
			defer reply.Body.Close()
			statuses[i] = reply.StatusCode
		})
	}
	editors.Wait()
	winner := list(ana).Searches[0]
	if winner.Query != fmt.Sprint("declined OR e", slices.Index(statuses, 200)) || strings.Count(fmt.Sprint(statuses), "409") != len(statuses)-1 {
		t.Fatalf("the edits got %v, and left %+v", statuses, winner)
	}
	ana.expect(409, post, c.URLs[0]+path+"/delete", fmt.Sprintf(`{"name":"walrus/all","version":%q}`, first.Version))
	terminal(ana, 1, "saved by bo: "+winner.Query, "add", "walrus/all", "declined", "--replace", first.Version)
	for range 2 { // A request is safe to repeat.
		terminal(ana, 0, "declined", "add", "walrus/all", "declined", "--replace", winner.Version)
	}
	terminal(ana, 0, "declined", "rename", "walrus/all", "Refused cards")

	c.Control.Kill()
	c.Gateways[1].Kill()
	c.Gateways[1].Start()
	terminal(bo, 0, "walrus declined", "open", "Refused cards", "--timeout", "1m")
	terminal(bo, 1, "control cannot be reached", "delete", "Refused cards")
	clustertest.Eventually(t, "a restarted gateway to list it", func() error {
		if got := c.Run("saved", "list", "--url", c.URLs[1]); !strings.Contains(got.Stdout, "Refused cards") || strings.Contains(got.Stdout, "walrus/all") {
			return fmt.Errorf("%+v", got)
		}
		return nil
	})

	c.Control.Wipe()
	c.Control.Start()
	clustertest.Eventually(t, "a control with no state to get it back", func() error {
		if got := c.Run("saved", "rename", "Refused cards", "Refused cards"); got.Code != 0 {
			return fmt.Errorf("%+v", got)
		}
		return nil
	})
}
