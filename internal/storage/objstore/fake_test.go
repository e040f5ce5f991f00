package objstore

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
)

// fakeBucket is a server that follows Amazon's rules, but for what its fields say. Change those only between requests.
type fakeBucket struct {
	// refusal, if set, gives the status with which to refuse a request, or 0.
	refusal func(*http.Request) int
	// versioning is "", "Enabled" or "Suspended".
	versioning                                         string
	ignoresIfNoneMatch, ignoresIfMatch, matchesAbsence bool
	// marksOnlyOnReads is MinIO's way while versioning is suspended: a removal's reply does not show its marker, and an absent object gets none.
	marksOnlyOnReads bool

	url string
	mu  sync.Mutex
	// versions has those of each key, the newest first.
	versions map[string][]fakeVersion
	lastID   int
	// fenced and unfenced count the uploads of the secret, with If-Match and without.
	fenced, unfenced int
}

type fakeVersion struct {
	id, data string
	isMarker bool
}

const secret = "hunter2"

func (f *fakeBucket) start(t *testing.T) Store {
	server := httptest.NewServer(f)
	t.Cleanup(server.Close)
	f.url, f.versions = server.URL, map[string][]fakeVersion{}
	return openAt(t, f.url)
}

func (f *fakeBucket) hasSecret() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, versions := range f.versions {
		if slices.ContainsFunc(versions, func(v fakeVersion) bool { return strings.Contains(v.data, secret) }) {
			return true
		}
	}
	return false
}

func (f *fakeBucket) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body) // It may be in signed chunks.
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.refusal != nil {
		if status := f.refusal(r); status != 0 {
			w.WriteHeader(status)
			return
		}
	}
	key, query := strings.TrimPrefix(r.URL.Path, "/logs/"), r.URL.Query()
	latest := fakeVersion{isMarker: true}
	if len(f.versions[key]) > 0 {
		latest = f.versions[key][0]
	}
	needsObject := r.Method == http.MethodGet || r.Header.Get("If-Match") != "" && !f.ignoresIfMatch && !f.matchesAbsence
	switch {
	case r.ContentLength < 0:
		w.WriteHeader(http.StatusLengthRequired)
	case query.Has("versions"):
		f.listVersions(w, query.Get("prefix"))
	case r.Method == http.MethodDelete:
		f.remove(w, key, query.Get("versionId"))
	case latest.isMarker && needsObject:
		if f.marksOnlyOnReads && len(f.versions[key]) > 0 {
			w.Header().Set("X-Amz-Delete-Marker", "true")
		}
		http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
	case r.Method == http.MethodGet:
		f.describe(w, latest)
		_, _ = io.WriteString(w, latest.data)
	default:
		f.put(w, r, key, latest, string(body))
	}
}

func (v fakeVersion) tag() string { return fmt.Sprintf(`"%x0"`, v.data) }

func (f *fakeBucket) describe(w http.ResponseWriter, v fakeVersion) {
	w.Header().Set("ETag", v.tag())
	w.Header().Set("Last-Modified", "Sat, 09 Jan 2027 00:00:00 GMT")
	w.Header().Set("X-Amz-Version-Id", v.id)
}

func (f *fakeBucket) put(w http.ResponseWriter, r *http.Request, key string, latest fakeVersion, body string) {
	ifMatch := r.Header.Get("If-Match")
	isTaken := r.Header.Get("If-None-Match") != "" && !f.ignoresIfNoneMatch
	differs := ifMatch != "" && ifMatch != latest.tag() && !f.ignoresIfMatch
	if !latest.isMarker && (isTaken || differs) {
		w.WriteHeader(http.StatusPreconditionFailed)
		return
	}
	if strings.Contains(body, secret) && ifMatch != "" {
		f.fenced++
	} else if strings.Contains(body, secret) {
		f.unfenced++
	}
	f.describe(w, f.add(key, fakeVersion{data: body}))
}

func (f *fakeBucket) add(key string, v fakeVersion) fakeVersion {
	v.id = "null"
	if f.versioning == "Enabled" {
		f.lastID++
		v.id = strconv.Itoa(f.lastID)
	}
	f.drop(key, v.id)
	f.versions[key] = slices.Insert(f.versions[key], 0, v)
	return v
}

func (f *fakeBucket) drop(key, id string) {
	f.versions[key] = slices.DeleteFunc(f.versions[key], func(v fakeVersion) bool { return v.id == id })
}

func (f *fakeBucket) remove(w http.ResponseWriter, key, id string) {
	if id != "" || f.versioning == "" {
		f.drop(key, cmp.Or(id, "null"))
	} else if f.marksOnlyOnReads {
		if len(f.versions[key]) > 0 {
			f.add(key, fakeVersion{isMarker: true})
		}
	} else {
		f.describe(w, f.add(key, fakeVersion{isMarker: true}))
		w.Header().Set("X-Amz-Delete-Marker", "true")
	}
	w.WriteHeader(http.StatusNoContent)
}

func (f *fakeBucket) listVersions(w io.Writer, key string) {
	fmt.Fprint(w, "<ListVersionsResult>")
	for _, v := range f.versions[key] {
		element := map[bool]string{false: "Version", true: "DeleteMarker"}[v.isMarker]
		fmt.Fprintf(w, "<%s><Key>%s</Key><VersionId>%s</VersionId><Size>%d</Size></%[1]s>", element, key, v.id, len(v.data))
	}
	fmt.Fprint(w, "</ListVersionsResult>")
}
