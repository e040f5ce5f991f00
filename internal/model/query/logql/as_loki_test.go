package logql

import (
	"math"
	"strings"
	"testing"
)

func TestTheTenantLabelIsRefused(t *testing.T) {
	for _, text := range []string{`{app="a", __tenant_id__!="b"}`, `{app="a"} | __tenant_id__="b"`, `sum by (__tenant_id__) (rate({app="a"}[1m]))`} {
		if _, err := Parse(text); err == nil || !strings.Contains(err.Error(), "X-Scope-OrgID") {
			t.Errorf("%s gave %v", text, err)
		}
	}
}

func TestADivisionByZeroIsNotANumber(t *testing.T) {
	if got, _ := (&Binary{op: "/"}).apply(3, 0); !math.IsNaN(got) {
		t.Error(got)
	}
}
