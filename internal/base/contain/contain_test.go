package contain

import (
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func faulty() { panic("a mistake") }

func TestAPanicBreaksOffItsReplyAndIsLoggedWithItsFirstStack(t *testing.T) {
	var logged strings.Builder
	server := httptest.NewServer(Handler(slog.New(slog.NewTextHandler(&logged, nil)), http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, "half")
		_ = http.NewResponseController(w).Flush()
		caught := make(chan *Bug)
		go func() { caught <- Catch(faulty) }()
		panic(<-caught)
	})))
	reply, err := server.Client().Get(server.URL)
	if err == nil {
		_, err = io.ReadAll(reply.Body)
		reply.Body.Close()
	}
	server.Close()
	if err == nil {
		t.Error("the reply looks whole")
	}
	for _, want := range []string{"level=ERROR", "a mistake", "contain.faulty"} {
		if !strings.Contains(logged.String(), want) {
			t.Errorf("the log lacks %q: %s", want, &logged)
		}
	}
}
