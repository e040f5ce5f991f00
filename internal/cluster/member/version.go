package member

import (
	"runtime/debug"
	"strings"
)

const (
	// release is the one that this source is, or leads up to.
	release      = "0.7.0"
	commitDigits = 7
)

// version is set by the build of a package, with -ldflags -X.
var version string

// Version names this build: its release and, where that is known, its commit, as in 0.3.0+76fe31c.
func Version() string {
	if version != "" {
		return version
	}
	info, _ := debug.ReadBuildInfo()
	if commit := commitOf(info); commit != "" {
		return release + "+" + commit
	}
	return release
}

// commitOf finds the commit of a build in a checkout, or of a `go install` of an untagged one.
func commitOf(info *debug.BuildInfo) (commit string) {
	if info == nil {
		return ""
	}
	// A pseudo-version ends in a time and a commit: v0.0.0-20270108113531-76fe31c0a1b2.
	if parts := strings.Split(strings.TrimSuffix(info.Main.Version, "+dirty"), "-"); len(parts) >= 3 {
		commit = parts[len(parts)-1]
	}
	changed := ""
	for _, setting := range info.Settings {
		switch {
		case setting.Key == "vcs.revision":
			commit = setting.Value
		case setting.Key == "vcs.modified" && setting.Value == "true":
			changed = ".dirty"
		}
	}
	if len(commit) < commitDigits {
		return ""
	}
	return commit[:commitDigits] + changed
}
