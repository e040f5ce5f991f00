package member

import (
	"net/http"
	"time"
)

// resetGrace is how long an HTTP/2 stream may outlast its write deadline.
const resetGrace = time.Second

// streamWriter makes the write deadline of an HTTP/2 stream hold. By itself that only queues a reset,
// and while the peer reads nothing the handler stays blocked behind it. The connection is then closed.
type streamWriter struct {
	http.ResponseWriter
	request *http.Request
	overdue *time.Timer
}

// SetWriteDeadline is for an http.ResponseController.
func (w *streamWriter) SetWriteDeadline(deadline time.Time) error {
	w.stop()
	if !deadline.IsZero() {
		w.overdue = time.AfterFunc(max(time.Until(deadline), 0)+resetGrace, func() {
			if w.request.Context().Err() == nil { // It ends once the reset has been written.
				connOf(w.request).Close()
			}
		})
	}
	return http.NewResponseController(w.ResponseWriter).SetWriteDeadline(deadline)
}

func (w *streamWriter) stop() {
	if w.overdue != nil {
		w.overdue.Stop()
	}
}

// Unwrap lets an http.ResponseController flush, and set the read deadline.
func (w *streamWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
