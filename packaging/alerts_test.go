package packaging_test

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

func TestEveryAlertLinksToWhatToDo(t *testing.T) {
	rules, err := os.ReadFile("alerts.yml")
	guide, guideErr := os.ReadFile("../docs/runbook.md")
	if err != nil || guideErr != nil {
		t.Fatal(err, guideErr)
	}
	alerts := strings.Split(string(rules), "- alert: ")[1:]
	for _, rule := range alerts {
		name, _, _ := strings.Cut(rule, "\n")
		linked := regexp.MustCompile(`runbook_url: \S+/docs/runbook.md#` + strings.ToLower(name) + "\n").MatchString(rule)
		if !linked || !strings.Contains(string(guide), "\n## "+name+"\n") {
			t.Errorf("%s has no link to a section of its own", name)
		}
	}
	if sections := strings.Count(string(guide), "\n## "); sections != len(alerts) {
		t.Errorf("%d sections, for %d alerts", sections, len(alerts))
	}
}

func TestAlertsFire(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not installed")
	}
	if output, err := exec.Command("promtool", "test", "rules", "testdata/alerts.yml").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
}
