package main

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/creack/pty"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// expectRun checks an exit code, all of standard output, and a part of standard error.
func expectRun(t *testing.T, got clustertest.Result, code int, stdout, inStderr string) {
	t.Helper()
	if got.Code != code || got.Stdout != stdout || !strings.Contains(got.Stderr, inStderr) || (inStderr == "") != (got.Stderr == "") {
		t.Errorf("got %+v\nwant code %d, output %q, and %q on standard error", got, code, stdout, inStderr)
	}
}

func TestAskingFromATerminal(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Nodes: 6, Gateways: 2})
	start := time.Now().Add(-10 * time.Minute).Truncate(time.Minute).UTC()
	stamp := func(second int) string { return start.Add(time.Duration(second) * time.Second).Format(time.RFC3339) }
	for i, message := range []string{"start", "other host", "charging 88-4123", "failed 88-4123", "other again", "retry", "idle", "idle", "=cmd()\x1b[2J"} {
		record := clustertest.Record{"time": stamp(10 * i), "message": message, "level": "info", "host": "web-1", "app": "shop"}
		if strings.HasPrefix(message, "other") {
			record["host"] = "web-2"
		} else if strings.HasPrefix(message, "failed") {
			record["level"] = "error"
		}
		c.Save(record)
	}
	ask := func(args ...string) clustertest.Result { return c.Run(append(args, "--timeout", "1m", "--utc")...) }
	command := func(t *testing.T, args ...string) *exec.Cmd {
		cmd := exec.CommandContext(t.Context(), clustertest.Binary(t), append(args, "--url", c.URL())...)
		cmd.Env = append(os.Environ(), "TERM=xterm", "NO_COLOR=")
		return cmd
	}

	t.Run("formats", func(t *testing.T) {
		expectRun(t, ask("search", "level:error", "88-4123"), 0, strings.TrimSuffix(stamp(30), "Z")+".000Z error failed 88-4123  app=shop host=web-1\n", "")
		expectRun(t, ask("search", "88-4123", "--order", "desc", "--fields", "level,message"), 0, "error\tfailed 88-4123\ninfo\tcharging 88-4123\n", "")
		expectRun(t, ask("search", "cmd", "-o", "csv", "--fields", "time,message"), 0, `"time","message"`+"\n"+`"`+stamp(80)+`","'=cmd()\x1b[2J"`+"\n", "")
		expectRun(t, ask("count", "app:shop"), 0, "9\n", "")
		expectRun(t, ask("count", "-host:=web-1", "app:shop"), 0, "2\n", "")
		expectRun(t, ask("count", "app:shop", "--by", "host"), 0, "web-1\t7\nweb-2\t2\n", "")
		expectRun(t, ask("count", "app:shop", "--step", "1m"), 0, stamp(0)+"\t6\n"+stamp(60)+"\t3\n", "")
		records := strings.Split(ask("search", "app:shop", "--newest", "1", "-o", "json").Stdout, "\n")
		if len(records) != 3 || !strings.HasPrefix(records[0], `{"id":`) || !strings.HasPrefix(records[1], `{"summary":{"status":"complete"`) {
			t.Errorf("json: got %q", records)
		}
	})

	t.Run("context", func(t *testing.T) {
		expectRun(t, ask("search", "88-4123", "-C", "1", "--fields", "message"), 0, "  start\n> charging 88-4123\n> failed 88-4123\n  retry\n", "")
		expectRun(t, ask("search", `failed | extract /(?P<host>[\d-]+)/`, "-C", "1", "--fields", "host"), 0, "  web-1\n> 88-4123\n  web-1\n", "")
		expectRun(t, ask("search", "start OR retry", "-C", "1", "--same", "", "--fields", "message"), 0,
			"> start\n  other host\n--\n  other again\n> retry\n  idle\n", "")
	})

	t.Run("mistakes", func(t *testing.T) {
		expectRun(t, ask("search", "é (b"), 1, "", "\n  é (b\n    ^\n")
		expectRun(t, ask("search", "--newest", "0"), 1, "", "--newest must be at least 1")
		expectRun(t, ask("count", "--from", "yesterday"), 1, "", "from must be a time")
		expectRun(t, ask("tail", "-o", "xml"), 1, "", "text, json and csv")
	})

	t.Run("colour on a terminal", func(t *testing.T) {
		cmd := command(t, "search", "88-4123 OR cmd")
		terminal, err := pty.Start(cmd)
		if err != nil {
			t.Fatal(err)
		}
		defer terminal.Close()
		shown, _ := io.ReadAll(terminal) // it ends with an error once the program has gone
		if err := cmd.Wait(); err != nil || !bytes.Contains(shown, []byte("\x1b[30;43m88-4123\x1b[0m")) ||
			!bytes.Contains(shown, []byte("complete, 6 of 6 shards, 3 lines")) || bytes.Contains(shown, []byte("\x1b[2J")) {
			t.Errorf("got %q, %v", shown, err)
		}
	})

	t.Run("closed pipe", func(t *testing.T) {
		cmd := command(t, "search", "*")
		reader, writer, _ := os.Pipe()
		reader.Close()
		defer writer.Close()
		var stderr strings.Builder
		cmd.Stdout, cmd.Stderr = writer, &stderr
		if err := cmd.Run(); err != nil || stderr.Len() > 0 {
			t.Errorf("got %v, %q", err, stderr.String())
		}
	})

	t.Run("tail", func(t *testing.T) {
		cmd := command(t, "tail", "level:error", "--newest", "5", "--fields", "message", "--timeout", clustertest.Patience.String())
		stdout, _ := cmd.StdoutPipe()
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		lines := bufio.NewReader(stdout)
		backlog, _ := lines.ReadString('\n')
		c.Save(clustertest.Record{"time": stamp(-3600), "message": "late", "level": "error"})
		late, _ := lines.ReadString('\n')
		_ = cmd.Process.Signal(os.Interrupt) // Wait reports what came of it
		if err := cmd.Wait(); err != nil || backlog+late != "failed 88-4123\nlate\n" {
			t.Errorf("got %q, %v", backlog+late, err)
		}
	})

	t.Run("silent gateway", func(t *testing.T) {
		c.Gateways[1].Pause()
		defer c.Gateways[1].Resume()
		expectRun(t, clustertest.Run(t, []string{"SHARDLIGHT_URL=" + c.Gateways[1].URL + "," + c.URL()}, "count", "app:shop", "--timeout", "1h"), 0, "9\n", "")
	})

	t.Run("partial", func(t *testing.T) {
		defer c.PauseShard(0)()
		for _, name := range []string{"search", "count"} {
			if got := c.Run(name, "app:shop"); got.Code != exitPartial || !strings.Contains(got.Stderr, "PARTIAL") || !strings.Contains(got.Stderr, "shards 0") {
				t.Errorf("%s: got %+v", name, got)
			}
		}
	})
}

// TestAskingAGatewayInTrouble scripts the replies that a sound cluster seldom gives.
func TestAskingAGatewayInTrouble(t *testing.T) {
	t.Parallel()
	const line = `{"id":"a","shard":0,"time":"2027-01-05T10:00:00Z","message":"one","fields":{}}` + "\n"
	const busy = `{"summary":{"status":"busy","lines":0,"answered":[],"missing":[]}}`
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.FormValue("q") {
		case "busy":
			http.Error(w, busy, http.StatusTooManyRequests)
		case "cut":
			fmt.Fprint(w, line)
		case "gap":
			if r.FormValue("cursor") == "" {
				fmt.Fprintln(w, line+`{"checkpoint":{"cursor":"1","gaps":[{"shard":2,"reason":"too far behind"}]}}`)
			}
		case "secret":
			http.Error(w, fmt.Sprintf(`{"error":"refused [%s]\u001b[2J"}`, r.Header.Get("Authorization")), http.StatusUnauthorized)
		}
	}))
	defer gateway.Close()
	run := func(args ...string) clustertest.Result {
		return clustertest.Run(t, []string{"SHARDLIGHT_URL=" + gateway.URL, "SHARDLIGHT_TOKEN=from-environment"}, args...)
	}
	for _, name := range []string{"search", "count", "tail"} {
		expectRun(t, run(name, "busy"), exitBusy, "", "busy")
	}
	expectRun(t, run("search", "cut", "--fields", "message"), 1, "one\n", "ended before its summary")
	expectRun(t, run("tail", "gap", "--fields", "message", "--timeout", "3s"), exitPartial, "one\n", "shard 2: too far behind")

	tokenFile := filepath.Join(t.TempDir(), "token")
	if err := os.WriteFile(tokenFile, []byte("\ufefffrom-file\r\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	expectRun(t, run("count", "secret"), 1, "", `refused [Bearer from-environment]\x1b[2J`)
	expectRun(t, run("count", "secret", "--token-file", tokenFile), 1, "", "[Bearer from-file]")
}
