package page

// ReadOnce readies the Window for reads within some bytes that are seldom wanted again, such as those that a filter has left of a large area.
// Unless the cache has their start, it reads as many as it can hold with one system call, and does not offer them to the cache.
func (w *Window) ReadOnce(offset int64, n int) {
	first, end := offset/Payload, (offset+int64(n)+Payload-1)/Payload
	held := w.start <= offset && offset+int64(n) <= w.start+int64(len(w.data))
	switch {
	case n <= 0 || held:
	case w.file.Frames.Count > 0 || offset < 0 || end > w.file.Pages:
		w.At(offset, min(n, maxFramesAhead*FrameBytes))
	case w.Prefetch(offset, 1) == nil:
		w.data = nil
		w.data = w.file.read(w.room(min(int(end-first)*Size, len(buffer{}))), first)
		w.start = first * Payload
	}
}
