package ship

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/ship/parse"
)

const podLog = "pods/shop_cart-0_1234/app/0.log"

// newPodRig has one pod, whose label "track" is the returned value, and which is unknown while that is nil.
func newPodRig(t *testing.T) (*rig, *atomic.Pointer[string]) {
	r, track := newRig(t, strings.TrimPrefix(PodLogs, "/var/log/")), new(atomic.Pointer[string])
	r.must(os.MkdirAll(r.path(strings.TrimSuffix(podLog, "0.log")), 0o700))
	r.config.Pods = func(uid string) ([]line.Field, bool) {
		if value := track.Load(); value != nil && uid == "1234" {
			return []line.Field{{Name: "pod_labels.track", Value: *value}}, true
		}
		return nil, false
	}
	return r, track
}

func (r *rig) valuesOf(name string) (values []string) {
	for _, record := range r.store.Records() {
		value, _ := record.Field(name)
		values = append(values, value)
	}
	return values
}

func TestLinesAreMarkedUntilTheirPodIsKnown(t *testing.T) {
	t.Parallel()
	r, track := newPodRig(t)
	r.log(podLog, "early")
	r.appendText(podLog+".20270105-100000.tmp", "half of a compressed log\n")
	r.follow()
	r.await()
	track.Store(new("stable"))
	r.log(podLog, "late")
	r.await()
	r.check()
	marks, tracks := r.valuesOf(line.PodUnknownField), r.valuesOf("pod_labels.track")
	if !slices.Equal(marks, []string{"true", ""}) || !slices.Equal(tracks, []string{"", "stable"}) {
		t.Errorf("the marks are %q, and the labels %q", marks, tracks)
	}
}

func TestASkippedContainerIsNotSent(t *testing.T) {
	t.Parallel()
	r, _ := newPodRig(t)
	r.config.Skipped = Containers{"private"}
	const dir = "pods/shop_cart-0_1234/private/"
	r.must(os.MkdirAll(r.path(dir), 0o700))
	r.appendText(dir+"0.log", "a secret\n")
	r.log(podLog, "first")
	r.ship()
	r.rename(dir+"0.log", dir+"0.log.20270105-100000")
	r.gzip(dir + "0.log.20270105-100000")
	r.appendText(dir+"0.log", "another secret\n")
	r.log(podLog, "second")
	r.ship()
	r.check()
}

func TestARetryIsRecognisedAfterLabelsChange(t *testing.T) {
	t.Parallel()
	r, track := newPodRig(t)
	track.Store(new("canary"))
	target, _ := url.Parse(r.url)
	r.proxy.Store(new(func(w http.ResponseWriter, request *http.Request) bool { // Each request is saved, and its reply lost.
		if request.Header.Get("X-Forwarded-For") != "" {
			return false
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(httptest.NewRecorder(), request)
		http.Error(w, "lost", http.StatusBadGateway)
		return true
	}))
	r.log(podLog, "once")
	stop := r.follow()
	r.await()
	stop()
	if !r.hasWaitingRequest() {
		t.Fatal("there is nothing to retry")
	}
	track.Store(new("stable"))
	r.proxy.Store(nil)
	r.log(podLog, "later")
	r.ship()
	r.check()
	if tracks := r.valuesOf("pod_labels.track"); !slices.Equal(tracks, []string{"canary", "stable"}) {
		t.Errorf("the labels are %q", tracks)
	}
}

func TestAPodWithTooManyLabelsIsMarked(t *testing.T) {
	t.Parallel()
	var labels []line.Field
	for i := range parse.MaxFields {
		labels = append(labels, line.Field{Name: fmt.Sprint(line.PodLabelPrefix, i), Value: "x"})
	}
	lookUp := PodFields(func(string) ([]line.Field, bool) { return labels, true })
	given := []line.Field{{Name: "pod", Value: "cart-0"}}
	fields := lookUp.addTo(given, "/var/log/"+podLog)
	if len(fields) != parse.MaxFields || fields[0] != given[0] || fields[len(fields)-1].Name != line.PodUnknownField {
		t.Errorf("got %v", fields)
	}
	if fields := lookUp.addTo(given, "/var/log/syslog"); !slices.Equal(fields, given) {
		t.Errorf("a file that is no pod's got %v", fields)
	}
}
