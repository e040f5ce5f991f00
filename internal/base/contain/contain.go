// Package contain keeps a request's panic from ending its member. A sender's retry, or a
// search that goes to every shard, would otherwise carry one bug to the whole cluster.
//
// It is not for code that writes durable state. That must stop, and start again from its disk.
package contain

import (
	"fmt"
	"log/slog"
	"net/http"
	"runtime/debug"
)

// Bug is a panic that was caught.
type Bug struct {
	value any
	stack []byte
}

func (b *Bug) Error() string { return fmt.Sprintf("internal error: %v", b.value) }

// Catch runs work, and returns its panic or nil. A goroutine that works for a request may
// hand the result to the request's own, to panic with there: it keeps its first stack.
func Catch(work func()) (bug *Bug) {
	defer func() {
		switch p := recover().(type) {
		case nil:
		case *Bug:
			bug = p
		default:
			bug = &Bug{p, debug.Stack()}
		}
	}()
	work()
	return nil
}

// Run returns work's error. It logs a panic, and returns that as a *Bug. A nil log is the default one.
func Run(log *slog.Logger, work func() error) (err error) {
	if bug := Catch(func() { err = work() }); bug != nil {
		bug.Log(log)
		return bug
	}
	return err
}

// Log reports the bug, with its stack. A nil log is the default one.
func (b *Bug) Log(log *slog.Logger) {
	if log == nil {
		log = slog.Default()
	}
	log.Error("a request hit a bug", "panic", b.value, "stack", string(b.stack))
}

// Handler logs a panic of next, and breaks off the reply, so that no client takes it for a whole one.
func Handler(log *slog.Logger, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if bug := Catch(func() { next.ServeHTTP(w, r) }); bug != nil {
			bug.Log(log)
			panic(http.ErrAbortHandler)
		}
	})
}
