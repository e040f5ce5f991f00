package ship

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/model/line"
	cluster "github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/write/ingest"
	"github.com/shardlight/shardlight/internal/write/intake"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
)

// datasetRig has a gateway with the datasets default and payments. A token "only-NAME" may write that one, and any other all.
type datasetRig struct {
	*rig
	intaketest.Store
	refusing atomic.Bool
	stored   sync.Map // each message's dataset
}

func (r *datasetRig) Write(_ context.Context, request ingest.Request) error {
	for _, record := range request.Records {
		r.stored.Store(strings.Clone(record.Message), map[bool]string{true: "default", false: "payments"}[request.Dataset == 0])
	}
	return nil
}

func newDatasetRig(t *testing.T) *datasetRig {
	r := &datasetRig{rig: newRig(t)}
	type tokenKey struct{}
	layout := &shardmap.Map{Settings: cluster.Of(cluster.Datasets.Put("payments", cluster.Dataset{}))}
	gateway := intake.New(intake.Config{
		Writer: r, ClusterID: func() string { return "c" }, Map: func() *shardmap.Map { return layout },
		Access: func(ctx context.Context) cluster.Access {
			name, limited := strings.CutPrefix(ctx.Value(tokenKey{}).(string), "Bearer only-")
			return cluster.Access{All: !limited, Write: []string{strings.TrimSuffix(name, "-renewed")}}
		},
	})
	r.proxy.Store(new(func(w http.ResponseWriter, request *http.Request) bool {
		if request.Method == http.MethodPost && r.refusing.Load() {
			http.Error(w, "not now", http.StatusBadRequest)
		} else {
			gateway.ServeHTTP(w, request.WithContext(context.WithValue(request.Context(), tokenKey{}, request.Header.Get("Authorization"))))
		}
		return true
	}))
	return r
}

// command is a run of ship. Its input is a file's name, or "-".
type command struct{ input, dataset, token, tokenFile, redirect string }

func (r *datasetRig) run(c command, message string) error {
	config := r.config
	config.Dataset, config.Token, config.TokenFile, config.Redirect = c.dataset, c.token, c.tokenFile, c.redirect
	config.Inputs, config.Stdin = []string{"-"}, strings.NewReader(tied(message))
	if c.input != "-" {
		r.log(c.input, message)
		config.Inputs = []string{r.path(c.input)}
	}
	var err error
	config.Client, err = client.New(client.Config{URLs: []string{r.url}, Token: c.token})
	r.must(err)
	defer config.Client.Close()
	_, err = Run(r.t.Context(), config)
	return err
}

func (r *datasetRig) expect(want map[string]string) {
	r.t.Helper()
	got := map[string]string{}
	for message, dataset := range r.stored.Range {
		got[message.(string)] = dataset.(string)
	}
	if !maps.Equal(got, want) {
		r.t.Fatalf("stored %v, want %v, with notices %q", got, want, r.notices)
	}
}

func TestAWaitingLineGoesWhereItWasReadFor(t *testing.T) {
	t.Parallel()
	const payments, plain, nowhere = "payments", "default", ""
	for name, c := range map[string]struct {
		first, second     command
		firstTo, secondTo string
	}{
		"another file":            {command{input: "a", dataset: payments}, command{input: "b"}, payments, plain},
		"another pipe":            {command{input: "-", dataset: payments}, command{input: "-"}, payments, plain},
		"no name":                 {command{input: "a"}, command{input: "-", dataset: payments}, plain, payments},
		"a change of dataset":     {command{input: "a", dataset: payments}, command{input: "a"}, payments, plain},
		"a token that may not":    {command{input: "a", dataset: payments}, command{input: "b", token: "only-default"}, nowhere, plain},
		"a token that chose":      {command{input: "-", token: "only-payments"}, command{input: "-", token: "any"}, nowhere, plain},
		"a piped token":           {command{input: "-", token: "only-payments", tokenFile: "/dev/fd/63"}, command{input: "-", token: "any", tokenFile: "/dev/fd/63"}, nowhere, plain},
		"a forgotten token":       {command{input: "a"}, command{input: "a", token: "only-payments"}, payments, payments},
		"a renewed token":         {command{input: "a", token: "only-payments"}, command{input: "a", token: "only-payments-renewed"}, payments, payments},
		"a renewed token's file":  {command{input: "-", token: "old", tokenFile: "f"}, command{input: "-", token: "new", tokenFile: "f"}, plain, plain},
		"a corrected name":        {command{input: "a", dataset: "paymnets"}, command{input: "a", dataset: payments}, payments, payments},
		"a pipe's corrected name": {command{input: "-", dataset: "paymnets"}, command{input: "-", dataset: payments, redirect: "paymnets"}, payments, payments},
	} {
		for _, shared := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/shared=%t", name, shared), func(t *testing.T) {
				t.Parallel()
				r := newDatasetRig(t)
				r.config.Shared = shared
				r.refusing.Store(true)
				if r.run(c.first, "first") == nil {
					t.Fatal("a run that was refused succeeded")
				}
				r.refusing.Store(false)
				err := r.run(c.second, "second")
				if c.firstTo != nowhere {
					r.must(err)
					r.expect(map[string]string{"first": c.firstTo, "second": c.secondTo})
					return
				}
				if !errors.Is(err, errWithheld) || !r.noticed("--redirect") {
					t.Errorf("%v, with notices %q", err, r.notices)
				}
				r.expect(map[string]string{"second": c.secondTo})
				r.must(r.run(c.first, "third"))
				r.expect(map[string]string{"first": payments, "second": c.secondTo, "third": payments})
			})
		}
	}
}

func TestASpoolGoesWhereItWasReadFor(t *testing.T) {
	t.Parallel()
	r := newDatasetRig(t)
	killed := newSpool(r.config.StateDir, origin{Name: "-", To: &destination{Dataset: "payments"}})
	r.must(killed.makeRoom())
	killed.close()
	r.must(os.WriteFile(killed.partPath(0), []byte(tied("first")), 0o600))
	r.must(r.run(command{input: "-"}, "second"))
	r.expect(map[string]string{"first": "payments", "second": "default"})
}

func TestARequestWithNoRecordedDestinationGoesToTheRuns(t *testing.T) {
	t.Parallel()
	r := newDatasetRig(t)
	r.refusing.Store(true)
	if r.run(command{input: "a"}, "first") == nil {
		t.Fatal("a run that was refused succeeded")
	}
	s, _, err := loadState(r.config.StateDir)
	r.must(err)
	s.Destinations = nil
	r.must(saveSealed(filepath.Join(r.config.StateDir, stateFile), "state 3", s))
	r.refusing.Store(false)
	r.must(r.run(command{input: "a", dataset: "payments"}, "second"))
	r.expect(map[string]string{"first": "payments", "second": "payments"})
}

func TestALineOfAnExportKeepsItsDataset(t *testing.T) {
	t.Parallel()
	r := newDatasetRig(t)
	for _, dataset := range []string{"payments", "default", "audit"} {
		text, err := json.Marshal(api.Line{ID: line.ID{}.String(), Dataset: dataset, Time: time.Now(), Message: dataset, Fields: map[string]string{}})
		r.must(err)
		r.appendText("export", string(text)+"\n")
	}
	want := map[string]string{"payments": "payments", "default": "default", "plain": "default"}
	for range 2 {
		if err := r.run(command{input: "export"}, "plain"); !errors.Is(err, errWithheld) {
			t.Fatal(err)
		}
		r.expect(want)
	}
	r.must(r.run(command{input: "export", redirect: "audit"}, "plain"))
	want["audit"] = "default"
	r.expect(want)
}
