//go:build external

package web_test

import (
	"net/url"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestARuleIsPreviewedSavedChangedAndRemovedInThePage(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	c.Save(clustertest.Record{"time": time.Now().Add(-20 * time.Minute), "level": "error", "service": "web", "message": "earlier"},
		clustertest.Record{"time": time.Now().Add(-2 * time.Minute), "level": "error", "service": "<b>pay</b>", "message": "declined"})
	b := openBrowser(t, c.URL()+"/?"+url.Values{"from": {"5m"}, "q": {"level:error | stats count() as n by service | where n:>0"}}.Encode())
	b.click(".stats-status button", "Alert")
	b.click("dialog button", "Preview")
	b.expect(".alert-preview", "It would have fired 2 times")
	b.expect(".alert-preview", "resolved")
	b.typeOver("dialog input[name=name]", "Errors")
	b.typeOver("dialog input[name=every]", "soon")
	b.click("dialog button", "Save rule")
	b.expect("dialog [role=alert]", "is not a duration")
	b.typeOver("dialog input[name=every]", "1s")
	b.typeOver("dialog textarea[name=labels]", "team: pay")
	b.typeOver("dialog textarea[name=annotations]", `note: "a: b\nc"`)
	b.click("dialog button", "Save rule")
	b.expect(".alerts table", `service="<b>pay</b>"`)
	link := evaluate[string](b, `document.querySelector('.alerts table a').href`)

	b.click(".alerts button", "Edit")
	b.typeOver("dialog textarea", "levl:error")
	b.click("dialog button", "Save rule")
	b.expect(".alerts", "inactive")
	b.expect(".alerts", `The nearest name is "level"`)
	b.expect(".alerts", "Labels: team=pay")
	b.click(".alerts button", "Edit")
	if kept := evaluate[string](b, `document.querySelector('dialog textarea[name=annotations]').value`); kept != `note: "a: b\nc"` {
		t.Errorf("after an edit, the annotations are %q", kept)
	}
	b.typeOver("dialog textarea[name=labels]", "team: web")
	b.click("dialog button", "Save rule")
	b.expect(".alerts", "Labels: team=web")
	b.click(".alerts button", "Remove")
	b.click("dialog button", "Remove")
	b.expect(".alerts", "no rules yet")

	lines := b.newTab(link)
	lines.expect("main", "declined")
	lines.expectNo("main", "earlier")
}
