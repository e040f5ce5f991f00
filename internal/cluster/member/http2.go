package member

import (
	"context"
	"net/http"
	"time"

	"github.com/shardlight/shardlight/internal/base/sleep"
)

// frozenAfter is how long a peer may take no byte while one of its HTTP/2 streams is past its write deadline.
const frozenAfter = 10 * time.Second

// streamWriter makes the write deadline of an HTTP/2 stream hold. By itself that only queues a reset,
// and while the peer reads nothing the handler stays blocked behind it. The connection is then closed.
type streamWriter struct {
	http.ResponseWriter
	request *http.Request
	unwatch context.CancelFunc
}

// SetWriteDeadline is for an http.ResponseController.
func (w *streamWriter) SetWriteDeadline(deadline time.Time) error {
	w.stop()
	if !deadline.IsZero() {
		ctx, cancel := context.WithCancel(w.request.Context()) // It ends once the reset has been written.
		overdue := time.AfterFunc(time.Until(deadline), func() { w.closeOnceFrozen(ctx) })
		w.unwatch = func() { overdue.Stop(); cancel() }
	}
	return http.NewResponseController(w.ResponseWriter).SetWriteDeadline(deadline)
}

// closeOnceFrozen spares a connection that is only slow, since its other streams may have time left.
func (w *streamWriter) closeOnceFrozen(ctx context.Context) {
	conn := connOf(w.request)
	for taken := conn.Taken(); sleep.For(ctx, frozenAfter); taken = conn.Taken() {
		if conn.Taken() == taken {
			conn.Close()
			return
		}
	}
}

func (w *streamWriter) stop() {
	if w.unwatch != nil {
		w.unwatch()
	}
}

// Unwrap lets an http.ResponseController flush, and set the read deadline.
func (w *streamWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
