package main

import (
	"bufio"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/read/explore"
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

func TestATailsBacklogHasTheLinesThatAreDatedAheadOrAGap(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	for host, ahead := range map[string]int{"few": 50, "many": explore.BacklogAheadLines + 1} {
		var records []clustertest.Record
		for i := -30; i < ahead; i++ {
			at := time.Now().Add(time.Duration(i) * time.Second)
			if i >= 0 {
				at = at.Add(time.Hour)
			}
			records = append(records, clustertest.Record{"time": at, "host": host, "message": fmt.Sprint("line ", i)})
		}
		c.Save(records...)
		cmd := exec.CommandContext(t.Context(), clustertest.Binary(t), "tail", "--url", c.URL(), "-o", "json", "--newest", "20", "host:"+host)
		var printed strings.Builder
		out, err := cmd.StdoutPipe()
		if err := errors.Join(err, cmd.Start()); err != nil {
			t.Fatal(err)
		}
		for said := bufio.NewScanner(out); said.Scan(); {
			if printed.Len() == 0 {
				c.Save(clustertest.Record{"time": time.Now().Add(-time.Hour), "host": host, "message": "live"})
			}
			printed.WriteString(said.Text())
			if strings.Contains(said.Text(), `"live"`) {
				_ = cmd.Process.Signal(os.Interrupt)
			}
		}
		_ = cmd.Wait()
		lines, gap := strings.Count(printed.String(), `"line `), strings.Contains(printed.String(), "dated ahead")
		beganLate := strings.Contains(printed.String(), "to begin") // as it can on a crowded machine
		if code := cmd.ProcessState.ExitCode(); lines != 20+min(ahead, explore.BacklogAheadLines) || gap != (host == "many") || (gap || beganLate) != (code == exitPartial) {
			t.Errorf("with %d lines ahead, it printed %d, with a gap: %t, and exited %d", ahead, lines, gap, code)
		}
	}
}

func TestATailThatIsInterruptedWhileBehindSaysSo(t *testing.T) {
	t.Parallel()
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = r.ParseForm()
		fmt.Fprintln(w, `{"id":"1","time":"2027-01-05T10:00:00Z","message":"first"}`)
		fmt.Fprintln(w, `{"checkpoint":{"cursor":"1","behind":true}}`)
		_ = http.NewResponseController(w).Flush()
		<-r.Context().Done()
	}))
	defer gateway.Close()
	cmd := exec.CommandContext(t.Context(), clustertest.Binary(t), "tail", "--url", gateway.URL, "*")
	var said strings.Builder
	cmd.Stderr = &said
	out, err := cmd.StdoutPipe()
	if err := errors.Join(err, cmd.Start()); err != nil {
		t.Fatal(err)
	}
	_, _ = bufio.NewReader(out).ReadString('\n')
	_ = cmd.Process.Signal(os.Interrupt)
	_ = cmd.Wait()
	if code := cmd.ProcessState.ExitCode(); code != exitPartial || said.Len() == 0 {
		t.Errorf("it said %q, and exited %d", said.String(), code)
	}
}
