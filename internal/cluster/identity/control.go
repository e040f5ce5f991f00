package identity

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// controlFile has the control members' addresses, one on each line, once some are not in the member's --control.
const controlFile = "control-addresses"

// ControlAddresses returns those that a member was started with, and those that it has learnt.
func ControlAddresses(dir string, given []string) []string {
	learnt, _ := os.ReadFile(filepath.Join(dir, controlFile)) // The controller tells them again.
	return slices.Compact(slices.Sorted(slices.Values(append(strings.Fields(string(learnt)), given...))))
}

// SaveControlAddresses replaces those that the member has learnt.
func SaveControlAddresses(dir string, addresses []string) error {
	return vfs.ReplaceFile(vfs.OS, filepath.Join(dir, controlFile), []byte(strings.Join(addresses, "\n")+"\n"))
}
