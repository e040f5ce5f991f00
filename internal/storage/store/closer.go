package store

// Closing a file that has been removed frees its blocks and its cached pages, which takes about 15 ms for the inputs
// of one merge. A search is often the last to hold them, so it leaves that to a goroutine of the Shared.

// closeSoon has files closed that no view holds. It does so itself if the goroutine is busy, or there is none.
func (h *Shared) closeSoon(files []*file) {
	if len(files) == 0 {
		return
	}
	select {
	case h.unused <- files:
	default:
		closeFiles(files)
	}
}

func (h *Shared) closeUnused() {
	for {
		select {
		case files := <-h.unused:
			closeFiles(files)
		case <-h.done:
			return
		}
	}
}
