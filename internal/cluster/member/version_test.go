package member

import (
	"runtime/debug"
	"testing"
)

func TestABuildNamesItsCommitWhereThatIsKnown(t *testing.T) {
	checkout := []debug.BuildSetting{{Key: "vcs.revision", Value: "76fe31c0a1b2c3d4"}, {Key: "vcs.modified", Value: "true"}}
	for _, c := range []struct {
		module   string
		settings []debug.BuildSetting
		want     string
	}{
		{"(devel)", nil, ""},
		{"v0.3.0", nil, ""},
		{"v0.3.0-rc.1", nil, ""},
		{"v0.0.0-20270108113531-76fe31c0a1b2", nil, "76fe31c"},
		{"(devel)", checkout[:1], "76fe31c"},
		{"v0.0.0-20270108113531-76fe31c0a1b2+dirty", checkout, "76fe31c.dirty"},
	} {
		if got := commitOf(&debug.BuildInfo{Main: debug.Module{Version: c.module}, Settings: c.settings}); got != c.want {
			t.Errorf("%s with %v gives %q, not %q", c.module, c.settings, got, c.want)
		}
	}
}
