package gateway_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	rpcstatus "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// reply sends a route such as "GET /metrics" with no body to the gateway.
func (s *secured) reply(route, token, contentType string) (status int, replyType string, body []byte) {
	method, path, _ := strings.Cut(route, " ")
	request, err := http.NewRequestWithContext(s.t.Context(), method, "https://"+s.addr(httpPort)+path, nil)
	if err != nil {
		s.t.Fatal(err)
	}
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set("Content-Type", contentType)
	response, err := s.http.Do(request)
	if err != nil {
		s.t.Fatal(err)
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	if err != nil {
		s.t.Fatal(err)
	}
	return response.StatusCode, response.Header.Get("Content-Type"), body
}

func TestRefusalsSayWhatIsWrongInTheSendersProtocol(t *testing.T) {
	t.Parallel()
	s := startSecured(t)
	ingest, search := s.token("ingest"), s.token("search")

	decoders := map[string]func([]byte, proto.Message) error{"application/x-protobuf": proto.Unmarshal, "application/json": protojson.Unmarshal}
	for _, c := range []struct {
		route, token string
		status       int
	}{
		{"POST /v1/logs", "mistyped", http.StatusUnauthorized},
		{"POST /otlp/v1/logs", search, http.StatusForbidden},
		{"GET /v1/logs", ingest, http.StatusMethodNotAllowed},
		{"POST /v1/traces", ingest, http.StatusNotFound},
		{"POST /otlp/v1/metrics", ingest, http.StatusNotFound},
	} {
		for contentType, decode := range decoders {
			status, replyType, body := s.reply(c.route, c.token, contentType)
			var reason rpcstatus.Status
			if err := decode(body, &reason); err != nil || status != c.status || replyType != contentType || reason.GetMessage() == "" {
				t.Errorf("%s in %s got %d, %s, %q: %v", c.route, contentType, status, replyType, body, err)
			}
		}
	}

	for _, route := range []string{"POST /logs/_search", "GET /_msearch", "GET /logs/_count", "POST /services/collector"} {
		for _, token := range []string{ingest, search} {
			if status, _, body := s.reply(route, token, "application/json"); status != http.StatusNotFound || !strings.Contains(string(body), "served") {
				t.Errorf("%s got %d %s", route, status, body)
			}
		}
		if status, _, _ := s.reply(route, "mistyped", "application/json"); status != http.StatusUnauthorized {
			t.Errorf("%s got %d from a stranger", route, status)
		}
	}
}
