package settings

import (
	"context"
	"slices"
)

// Access is the datasets that one caller may read and write. The zero value allows nothing.
type Access struct {
	// All allows every dataset, both ways, and every remote.
	All bool
	// Read and Write are datasets' own names, and never aliases. They may name one that does not exist.
	Read, Write []string
	// Remotes has the datasets that the caller may read in other clusters, by the cluster's name. No list is empty.
	Remotes map[string][]string
}

// MayAsk reports whether the caller may read anything in a remote cluster.
func (a Access) MayAsk(remote string) bool { return a.All || len(a.Remotes[remote]) > 0 }

// At returns what the caller may do in a remote cluster.
func (a Access) At(remote string) Access { return Access{All: a.All, Read: a.Remotes[remote]} }

// MayRead reports whether the caller may see a dataset's lines.
func (a Access) MayRead(dataset string) bool { return a.All || slices.Contains(a.Read, dataset) }

// MayWrite reports whether the caller may send lines to a dataset.
func (a Access) MayWrite(dataset string) bool { return a.All || slices.Contains(a.Write, dataset) }

// FullAccess gives every caller every dataset.
func FullAccess(context.Context) Access { return Access{All: true} }
