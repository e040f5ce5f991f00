package main

import (
	"bufio"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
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
	cmd := exec.CommandContext(t.Context(), clustertest.Binary(t), "tail", "--url", gateway.URL, "-o", "json", "*")
	var printed strings.Builder
	cmd.Stdout = &printed
	notices, err := cmd.StderrPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	said := bufio.NewReader(notices)
	first, _ := said.ReadString('\n')
	_, _ = said.ReadString('\n') // It is following.
	_ = cmd.Process.Signal(os.Interrupt)
	_ = cmd.Wait()
	if code := cmd.ProcessState.ExitCode(); code != exitPartial || !strings.Contains(first, "GAP: the tail took") || !strings.Contains(printed.String(), `"gaps"`) {
		t.Errorf("it said %q, printed %q and exited %d", first, printed.String(), code)
	}
}
