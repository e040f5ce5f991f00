package control_test

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func settingsFile(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "settings.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func inUTF16(ascii string) string {
	data := []byte{0xff, 0xfe}
	for _, r := range ascii {
		data = binary.LittleEndian.AppendUint16(data, uint16(r))
	}
	return string(data)
}

func mustSay(t *testing.T, output string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(output, part) {
			t.Errorf("%q is not in:\n%s", part, output)
		}
	}
}

func TestApplyShowsItsChangesAndThenMakesAllOrNone(t *testing.T) {
	c, l := start(t, clustertest.Options{Gateways: 2})
	mustHave := func(want string) {
		t.Helper()
		for _, g := range c.Gateways {
			if got := clustertest.Run(t, nil, "admin", "settings", "--url", g.URL); got.Stdout != want {
				t.Fatalf("%s has %+v, and not:\n%s", g.Name, got, want)
			}
		}
	}
	mustRun(t, c, 0, "admin", "rate", "old", "1MB/s")
	const before = "datasets:\n  default:\n    retention: off\nrates:\n  old: 1MB/s\nroles: {}\n"
	const after = "datasets:\n  default:\n    retention: 14d\nrates:\n  fleet: 2.5MB/s\nroles: {}\n"
	file := settingsFile(t, "\ufeffdatasets:\r\n  default: {retention: 2w}\r\nrates: {fleet: 2500kB/s}\r\n")
	mustSay(t, mustRun(t, c, 0, "admin", "apply", file),
		"change  datasets.default: {retention: off} -> {retention: 14d}\nadd     rates.fleet: 2.5MB/s\nremove  rates.old: 1MB/s\n",
		"would at once delete every line that arrived before", "(none now)", "add --yes")
	for text, complaint := range map[string]string{
		"rates: {}\ndatasets: {default: {retension: 1d}}": `line 2: unknown key "retension"`,
		"rates: {}\ndatasets: {pay ments: {}}":            "line 2: a dataset's name is",
		"rates: {}\nalerts: {}":                           "must be a list",
		"rates: {}\n# caf\xe9":                            "line 2: this is not UTF-8",
		strings.Repeat("#", 1<<20):                        "at most 512 KiB",
	} {
		mustSay(t, mustRun(t, c, 1, "admin", "apply", "--yes", settingsFile(t, text)), complaint)
	}
	mustHave(before)

	mustSay(t, mustRun(t, c, 0, "admin", "apply", "--yes", file), "Applied.")
	mustHave(after)
	if s := c.Status(); s.Retention != "336h0m0s" || s.Horizon.IsZero() {
		t.Errorf("the retention is %s, and the horizon %s", s.Retention, s.Horizon)
	}
	for _, text := range []string{after, inUTF16(after), "datasets: {}"} {
		mustSay(t, mustRun(t, c, 0, "admin", "apply", "--yes", settingsFile(t, text)), "No change")
	}
	mustHave(after)
	l.check()

	clustertest.Eventually(t, "the preview to count the lines", func() error {
		reply, err := c.Client().Apply(t.Context(), []byte("datasets: {default: {retention: 1s}}"), false)
		if err == nil && (len(reply.Deletes) != 1 || !strings.Contains(reply.Deletes[0], "(600 now)")) {
			return fmt.Errorf("it is %+v", reply)
		}
		return err
	})
	l.check()
}

func TestAConfirmedFileOutlivesControlAtOnce(t *testing.T) {
	c, _ := start(t, clustertest.Options{})
	const text = "datasets:\n  default:\n    retention: 30d\nrates:\n  fleet: 5MB/s\nroles: {}\n"
	mustRun(t, c, 0, "admin", "rate", "old", "1MB/s")
	c.Nodes[2].Kill()
	mustRun(t, c, 0, "admin", "apply", "--yes", settingsFile(t, text))
	loseControl(c)

	c.Nodes[2].Start()
	c.WaitFor("the old map to be recovered", func(s *api.Cluster) bool { return hasProblem(s, "end-recovery") })
	clustertest.Eventually(t, "the gateway to have it", func() error {
		if result := c.Run("admin", "settings"); !strings.Contains(result.Stderr, "may have later settings") {
			return fmt.Errorf("%+v", result)
		}
		return nil
	})
	// Control gathers for some seconds whenever a member offers a newer map, and may begin after a gateway shows that map's settings.
	afterGathering := func(code int, args ...string) (said string) {
		t.Helper()
		var result clustertest.Result
		clustertest.Eventually(t, "control to take requests", func() error {
			result = c.Run(args...)
			if strings.Contains(result.Stderr, "try again in a few seconds") {
				return fmt.Errorf("%+v", result)
			}
			return nil
		})
		if result.Code != code {
			t.Fatalf("%q: got %+v, want code %d", args, result, code)
		}
		return result.Stdout + result.Stderr
	}
	mustSay(t, afterGathering(1, "admin", "rate", "late", "1MB/s"), "is not confirmed", "n0, n1")
	mustSay(t, afterGathering(1, "admin", "retention", "7d"), "may know of a longer retention")

	c.Nodes[0].Start()
	clustertest.Eventually(t, "both changes to stand", func() error {
		if got := c.Run("admin", "settings").Stdout; got != strings.Replace(text, "roles:", "  late: 1MB/s\nroles:", 1) {
			return fmt.Errorf("the settings are:\n%s", got)
		}
		return nil
	})

	// n1 has yet to report, so a preview has the same warning, unless its file states no retention.
	mustSay(t, afterGathering(0, "admin", "apply", settingsFile(t, "datasets: {default: {retention: 40d}}")), "may know of a longer retention")
	said := afterGathering(0, "admin", "apply", settingsFile(t, "rates: {}"))
	if strings.Contains(said, "retention") {
		t.Errorf("a file of rates gets %q", said)
	}
}
