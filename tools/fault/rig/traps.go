package rig

import (
	"os"
	"path/filepath"
)

// A trap is a file that is named after a step of archiving. The first member to reach that step takes the file, and pauses itself.

// SetTrap sets one. Only a program built with Hooks heeds it.
func (c *Cluster) SetTrap(step string) error {
	return os.WriteFile(filepath.Join(filepath.Dir(c.Members[0].knobs.path), "trap "+step), nil, 0o600)
}

// Trapped returns the member that has run into a trap since the last call, or nil.
func (c *Cluster) Trapped() *Member {
	for _, m := range c.Members {
		if os.Remove(m.knobs.path+".trapped") == nil {
			return m
		}
	}
	return nil
}

var trapHooks = []Patch{
	{File: "internal/storage/objstore/directory.go", Old: "package objstore\n", New: "package objstore; import (\"runtime\"; \"syscall\")\n"},
	{File: "internal/storage/objstore/directory.go", Old: "type Directory string\n", New: `$0
func Trap(step string) {
	own := os.Getenv("` + knobsVariable + `")
	if os.Rename(filepath.Join(filepath.Dir(own), "trap "+step), own+".trapped") == nil {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		syscall.Tgkill(os.Getpid(), syscall.Gettid(), syscall.SIGSTOP)
	}
}
`},
	{File: "internal/storage/objstore/directory.go", Old: "\tif err := os.Link(", New: "\tTrap(\"while storing \" + filepath.Base(dir))\n$0"},
	{File: "internal/storage/objstore/directory.go", Old: "\treturn vfs.OS.SyncDir(dir)\n", New: "\tTrap(\"after storing \" + filepath.Base(dir))\n$0"},
	{File: "internal/storage/catalog/log.go", Old: "change Change) error {\n", New: `$0
	kind := "other"
	switch {
	case change.Remove != nil:
		kind = "rewrite"
	case change.Add != nil:
		kind = "upload"
	case change.Vote != nil:
		kind = "vote"
	case change.Cold != nil:
		kind = "cold"
	case change.Erased != nil:
		kind = "erased"
	case change.Reserve.Name != "":
		kind = "reservation"
	case change.AddIndexes != nil:
		kind = "merge"
	}
	objstore.Trap("before committing " + kind)
	defer objstore.Trap("after committing " + kind)
`},
}
