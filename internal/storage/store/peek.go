package store

// PeekState returns the replica's record in dir, as far as the log can be read,
// or nil. Unlike Open it changes nothing, so it suits a folder of unknown origin.
func (h *Shared) PeekState(dir string) []byte {
	saved, _ := (&Store{shared: h, dir: dir}).readLog() // Open reports any damage
	return saved.State
}
