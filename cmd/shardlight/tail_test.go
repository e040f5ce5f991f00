package main

import (
	"bufio"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestATailThatBeginsLateTellsOfItsGap(t *testing.T) {
	t.Parallel()
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = r.ParseForm()
		time.Sleep(tailSilence + 100*time.Millisecond)
		fmt.Fprintln(w, `{"checkpoint":{"cursor":"1"}}`)
	}))
	defer gateway.Close()
	cmd := exec.CommandContext(t.Context(), clustertest.Binary(t), "tail", "--url", gateway.URL, "*")
	notices, err := cmd.StderrPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	first, _ := bufio.NewReader(notices).ReadString('\n')
	_ = cmd.Process.Kill()
	_ = cmd.Wait()
	if !strings.Contains(first, "GAP: the tail took") {
		t.Errorf("it said %q", first)
	}
}
