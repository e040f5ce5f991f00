package ship

// A log that is copied and truncated, and gets the same lines again before ship looks, seems only to have grown.
// Its generation then passes for a lasting copy. Once the log is known to be truncated, new copies of that kind are sent.

// mayBeRefilled reports whether a log that rotation truncates may have lost a's text unseen, and been given the same again.
// Its cursor has then passed those lines once for two generations, so sending a makes up for it.
func (t *tracker) mayBeRefilled(a *openedFile, source *file, length int64) bool {
	w := t.watches.byPath[source.Path]
	return w != nil && w.Truncated && !isBackup(a.path) && length < longBytes && t.timedLines(a, length) == 0
}
