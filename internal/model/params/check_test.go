package params

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestWhatACallWouldIgnoreIsRefused(t *testing.T) {
	t.Parallel()
	const form, file = "application/x-www-form-urlencoded", "multipart/form-data; boundary=b"
	for _, c := range []struct{ request, contentType, body, want string }{
		{"GET count?q=a&from=1h&dataset=a&dataset=b", "", "", ""},
		{"GET count?q=a&q=a", "", "", ""},
		{"GET overview?field=a&field=b", "", "", ""},
		{"GET count?query=a", "", "", `nearest is "q"`},
		{"GET count?start=1h", "", "", `nearest is "from"`},
		{"GET count?startTime=1h", "", "", `nearest is "from"`},
		{"GET count?form=1h", "", "", `nearest is "from"`},
		{"GET count?End=now", "", "", `nearest is "to"`},
		{"GET count?Q=a", "", "", `nearest is "q"`},
		{"GET count?field=host", "", "", `nearest is "by"`},
		{"GET count?newest=5", "", "", `"newest"; this call takes q, from`},
		{"GET search?limit=5", "", "", `nearest is "newest"`},
		{"GET search?datasets=a", "", "", `nearest is "dataset"`},
		{"GET patterns?newest=5", "", "", `nearest is "limit"`},
		{"HEAD tail?from=1h", "", "", `unknown parameter "from"`},
		{"GET count?q=a&q=b", "", "", "q takes one value"},
		{"GET fields?field=a&field=b", "", "", "field takes one value"},
		{"GET count?q=a;b", "", "", "semicolon"},
		{"GET count", form, "q=a", "use POST"},
		{"POST count?q=a", form, "q=b", "q takes one value"},
		{"POST count", form, "query=a", `nearest is "q"`},
		{"POST count", form, `{"q":"a"}`, "not as JSON"},
		{"POST count", "application/json", `{"q":"a"}`, "as a form"},
		{"POST count", file, "--b\r\nContent-Disposition: form-data; name=q; filename=q.txt\r\n\r\na\r\n--b--\r\n", "as a file"},
		{"POST alerts", form, "name=a&q=b", `nearest is "query"`},
		{"GET cluster?verbose=1", "", "", "takes none"},
		{"POST admin/flush", "", "{}", ""},
		{"POST admin/flush", "", `{"dataset":"a"}`, "takes none"},
		{"POST admin/flush", form, "dataset=a", "takes no body"},
		{"POST admin/delete", "", `{"Query":"a"}`, ""},
		{"POST admin/delete", "", `{"q":"a"}`, `nearest is "query"`},
		{"POST admin/delete?confirm=true", "", `{"query":"a"}`, "no parameters in its URL"},
		{"POST admin/nodes/remove", "", `{"names":["a"],"confirm":false}`, `unknown parameter "confirm"`},
		{"POST admin/backup/read?shard=1", "", "{}", "no parameters in its URL"},
		{"POST ingest?dataset=a&zone=UTC", "", "a line", ""},
		{"POST ingest?datset=a", "", "a line", `nearest is "dataset"`},
		{"POST ingest?dataset=a&dataset=b", "", "a line", "dataset takes one value"},
		{"POST ingest?dataset=100%", "", "a line", "cannot be read"},
	} {
		method, path, _ := strings.Cut(c.request, " ")
		r := httptest.NewRequest(method, prefix+path, strings.NewReader(c.body))
		r.Header.Set("Content-Type", c.contentType)
		checked, err := Check(r)
		if call, _ := callOf(r); call.place == inForm && err == nil {
			err = ReadForm(nil, checked)
		} else if err == nil {
			if body, _ := io.ReadAll(checked.Body); string(body) != c.body {
				t.Errorf("%s: the handler would read %q", c.request, body)
			}
		}
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s %s: got %v, want %q", c.request, c.body, err, c.want)
		}
	}
}

func TestOtherProtocolsKeepTheirOwnRules(t *testing.T) {
	t.Parallel()
	for _, path := range []string{"/loki/api/v1/labels", "/loki/api/v1/push", "/_bulk", "/v1/logs", "/api/v1/signin/callback"} {
		r := httptest.NewRequest(http.MethodPost, path+"?refresh=true", nil)
		if _, err := Check(r); err != nil || CheckURL(r) != nil || ReadForeignForm(nil, r) != nil {
			t.Errorf("%s is refused", path)
		}
	}
}
