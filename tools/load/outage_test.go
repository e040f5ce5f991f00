package main

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
)

func TestOutageMixPassesOnARightStore(t *testing.T) {
	t.Parallel()
	url, dir := serve(t, new(fakeGateway)), t.TempDir()
	for range 2 { // The second run continues the first one's logs.
		out, err := load(t, smallRun+"--outage --searches 100 --rate 30 --shape mixed", url, dir)
		if err != nil || strings.Contains(out, "missed") {
			t.Fatalf("%v\n%s", err, out)
		}
		for _, kind := range []string{"dashboard", "alert", "link", "narrowing", "own-line", "pasted"} {
			if !strings.Contains(out, " "+kind+" ") {
				t.Errorf("no %s jobs:\n%s", kind, out)
			}
		}
	}
}

func TestOutageMixCatchesAnAnswerSharedWithAnEarlierJob(t *testing.T) {
	t.Parallel()
	gateway := new(fakeGateway)
	var answers sync.Map
	url := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/api/v1/search" {
			gateway.ServeHTTP(w, r)
			return
		}
		fresh := httptest.NewRecorder()
		gateway.ServeHTTP(fresh, r)
		first, _ := answers.LoadOrStore(r.Form.Encode(), fresh.Body.Bytes())
		_, _ = w.Write(first.([]byte))
	}))
	out, err := load(t, smallRun+"--outage --searches 0 --duration 2s", url, t.TempDir())
	if err == nil || !strings.Contains(out, "own line is absent") {
		t.Fatalf("%v\n%s", err, out)
	}
}
