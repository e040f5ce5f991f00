package loki_test

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/read/loki"
)

var (
	gateway = flag.String("gateway", "", "the URL of a cluster that tools/load has filled")
	epoch   = flag.Int64("epoch", time.Now().Unix(), "where its half hour of lines ends, in Unix seconds")
)

// BenchmarkExplore times the page's one request, and then Explore's two at once, for the same lines and steps.
func BenchmarkExplore(b *testing.B) {
	if *gateway == "" {
		b.Skip("it needs -gateway")
	}
	defer http.DefaultClient.CloseIdleConnections()
	to := time.Unix(*epoch, 0).UTC().Truncate(30 * time.Second)
	from := to.Add(-30 * time.Minute)
	page := "/api/v1/overview?newest=500&step=30s&by=level&names=200&field=service&field=host&from=" + from.Format(time.RFC3339) + "&to=" + to.Format(time.RFC3339)
	for _, q := range []struct{ name, ours, theirs string }{
		{"service", "service:=payments", `{service_name="payments"}`},
		{"level", "level:error", `{service_name=~".+"} | detected_level="error"`},
		{"word", "timeout", `{service_name=~".+"} |= "timeout"`},
		{"both", "service:=payments failed", `{service_name="payments"} |= "failed"`},
		{"any_case", "timeout", `{service_name=~".+"} |~ "(?i)timeout"`},
		{"substring", "*88-NEW*", `{service_name=~".+"} |= "88-NEW"`},
		{"rare", "88-NEW", `{service_name=~".+"} |= "88-NEW"`},
	} {
		for _, size := range []struct{ lines, step string }{{"500", "30s"}, {"1000", "2s"}} {
			b.Run(q.name+"/"+size.lines+"/"+size.step, func(b *testing.B) {
				var own, explore []time.Duration
				for b.Loop() {
					fresh := strings.NewReplacer("NEW", fmt.Sprint(1000+rand.IntN(9000)))
					ours, theirs := fresh.Replace(q.ours), fresh.Replace(q.theirs)
					own = append(own, timeAll(b, page+"&q="+url.QueryEscape(ours)))
					volume := fmt.Sprintf("sum by (level, detected_level) (count_over_time(%s | drop __error__[%s]))", theirs, size.step)
					path := fmt.Sprintf("%squery_range?start=%d&end=%d&limit=%s&step=%s&query=", loki.Prefix, from.UnixNano(), to.UnixNano(), size.lines, size.step)
					explore = append(explore, timeAll(b, path+url.QueryEscape(theirs), path+url.QueryEscape(volume)))
				}
				b.ReportMetric(median(own), "page-ms")
				b.ReportMetric(median(explore), "explore-ms")
				b.ReportMetric(median(explore)/median(own), "ratio")
			})
		}
	}
}

func median(times []time.Duration) float64 {
	slices.Sort(times)
	return times[len(times)/2].Seconds() * 1000
}

func timeAll(b *testing.B, paths ...string) time.Duration {
	began := time.Now()
	var all sync.WaitGroup
	for _, path := range paths {
		all.Go(func() {
			request, _ := http.NewRequest(http.MethodGet, *gateway+path, nil)
			request.Header.Set("X-Loki-Response-Encoding-Flags", "categorize-labels")
			reply, err := http.DefaultClient.Do(request)
			if err != nil {
				b.Error(err)
				return
			}
			defer reply.Body.Close()
			if _, err := io.Copy(io.Discard, reply.Body); err != nil || reply.StatusCode != http.StatusOK {
				b.Error(path, reply.Status, err)
			}
		})
	}
	all.Wait()
	return time.Since(began)
}
