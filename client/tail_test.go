package client_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/client"
)

func checkpoint(cursor string) string {
	return fmt.Sprintf(`{"checkpoint":{"cursor":%q}}`+"\n", cursor)
}

func TestTailResumesFromTheLastCheckpoint(t *testing.T) {
	// The first gateway dies after line b, and before the checkpoint that covers it.
	first := newGateway(t, crash(checkpoint("0")+lineJSON("a")+checkpoint("1")+checkpoint("")+lineJSON("b")))
	second := newGateway(t, func(w http.ResponseWriter, r *http.Request) {
		switch cursor := r.FormValue("cursor"); cursor {
		case "1":
			fmt.Fprint(w, lineJSON("b"), checkpoint("2"), completeSummary)
		case "2":
			fmt.Fprint(w, lineJSON("c"), `{"checkpoint":{"cursor":"3","gaps":[{"shard":4,"reason":"behind"}]}}`+"\n")
		default:
			http.Error(w, "unexpected cursor "+cursor, http.StatusBadRequest)
		}
	})

	var seen []string
	enough := errors.New("enough")
	err := newClient(t, first.url, second.url).Tail(t.Context(), client.TailRequest{}, func(round client.Round) error {
		if round.Interrupted != nil {
			seen = append(seen, "interrupted")
		}
		for _, line := range round.Lines {
			seen = append(seen, line.ID)
		}
		if len(round.Gaps) > 0 {
			return enough
		}
		return nil
	})
	if want := []string{"a", "interrupted", "b", "c"}; !errors.Is(err, enough) || !slices.Equal(seen, want) {
		t.Errorf("saw %v and ended with %v, want %v", seen, err, want)
	}
}

func TestTailEndsWhenRefused(t *testing.T) {
	g := newGateway(t, func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("cursor") == "" {
			crash(checkpoint("0"))(w, r)
		}
		reply(http.StatusUnauthorized, `{"error":"the token has been revoked"}`)(w, r)
	})
	err := newClient(t, g.url).Tail(t.Context(), client.TailRequest{}, func(client.Round) error { return nil })
	if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.StatusCode != http.StatusUnauthorized {
		t.Errorf("got %v", err)
	}
}

// A gateway lets a tail wait for 5 s, which is also the longest pause that the client allows between checkpoints.
func TestATailThatIsRefusedAfterItsWaitIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := scripted(t, func(w io.Writer, r *http.Request) {
			if r.Method == http.MethodHead {
				fmt.Fprint(w, replyHead)
				return
			}
			time.Sleep(5200 * time.Millisecond)
			fmt.Fprint(w, "HTTP/1.1 429 Too Many Requests\r\nConnection: close\r\n\r\n"+`{"summary":{"status":"busy"}}`+"\n")
			w.(io.Closer).Close()
		})
		err := c.Tail(t.Context(), client.TailRequest{}, func(client.Round) error { return nil })
		if !errors.Is(err, client.ErrBusy) {
			t.Errorf("got %v", err)
		}
	})
}
