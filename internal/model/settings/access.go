package settings

import (
	"context"
	"slices"
)

// Access is the datasets that one caller may read and write. The zero value allows nothing.
type Access struct {
	// All allows every dataset, both ways.
	All bool
	// Read and Write are datasets' own names, and never aliases. They may name one that does not exist.
	Read, Write []string
}

// MayRead reports whether the caller may see a dataset's lines.
func (a Access) MayRead(dataset string) bool { return a.All || slices.Contains(a.Read, dataset) }

// MayWrite reports whether the caller may send lines to a dataset.
func (a Access) MayWrite(dataset string) bool { return a.All || slices.Contains(a.Write, dataset) }

// FullAccess gives every caller every dataset.
func FullAccess(context.Context) Access { return Access{All: true} }
