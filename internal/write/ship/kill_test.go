package ship_test

import (
	"compress/gzip"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
	"github.com/shardlight/shardlight/internal/write/ship"
)

// rotatingLog is a program that logs numbered lines, and its logrotate.
type rotatingLog struct {
	path, time   string
	copyTruncate bool
	lines        int
}

func (l *rotatingLog) text(n int) string {
	if l.copyTruncate {
		return fmt.Sprintf("%s ERROR %d\n\tat Main.run(Main.java:1)", l.time, n)
	}
	return fmt.Sprint(n)
}

// write logs and rotates until stop closes.
func (l *rotatingLog) write(random *rand.Rand, stop <-chan struct{}) error {
	for generation := 0; ; generation++ {
		f, err := os.OpenFile(l.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		for burst := random.IntN(60); burst >= 0 && err == nil; burst-- {
			for n := random.IntN(100); n > 0 && err == nil; n-- {
				format := `{"time":"` + l.time + `","message":%q}` + "\n"
				if l.copyTruncate {
					format = "%s\n"
				}
				_, err = fmt.Fprintf(f, format, l.text(l.lines))
				l.lines++
			}
			time.Sleep(10 * time.Millisecond)
		}
		if err = errors.Join(err, f.Close()); err != nil {
			return err
		}
		select {
		case <-stop:
			return nil
		default:
		}
		if err := l.rotate(fmt.Sprint(l.path, "-", 20270000+generation), random.IntN(2) == 0); err != nil {
			return err
		}
	}
}

func (l *rotatingLog) rotate(to string, compress bool) (err error) {
	if l.copyTruncate {
		err = errors.Join(copyFile(l.path, to, false), os.Truncate(l.path, 0))
	} else {
		err = os.Rename(l.path, to)
	}
	if compress {
		err = errors.Join(err, copyFile(to, to+".gz", true), os.Remove(to))
	}
	return err
}

func copyFile(from, to string, compress bool) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.Create(to)
	if err != nil {
		return err
	}
	var w io.WriteCloser = target
	if compress {
		defer target.Close()
		w = gzip.NewWriter(target)
	}
	_, err = io.Copy(w, source)
	return errors.Join(err, w.Close())
}

// Ship is killed at random while its files rotate and gateways die. Every line
// has the same timestamp, so the order of the answer is ship's doing too.
func TestExactlyOnceThroughKills(t *testing.T) {
	t.Parallel()
	seed := flag.Lookup("seed").Value.(flag.Getter).Get().(uint64)
	random := rand.New(rand.NewPCG(seed, 0))
	c := clustertest.Start(t, clustertest.Options{Gateways: 2})
	dir := t.TempDir()
	ago := func(d time.Duration) string { return time.Now().Add(-d).UTC().Format(time.RFC3339) }
	logs := []*rotatingLog{
		{path: filepath.Join(dir, "renamed.log"), time: ago(time.Hour)},
		{path: filepath.Join(dir, "truncated.log"), time: ago(time.Hour), copyTruncate: true},
	}
	args := []string{"ship", "--state", t.TempDir(), "--url", c.Gateways[0].URL + "," + c.Gateways[1].URL, filepath.Join(dir, "*.log")}
	toTheEnd := func() {
		if result := clustertest.Run(t, nil, args...); result.Code != 0 {
			t.Fatalf("%+v", result)
		}
	}
	for _, l := range logs {
		if err := os.WriteFile(l.path, nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	toTheEnd() // from here on, these logs have been asked for
	ship.Tick()

	stop := make(chan struct{})
	var writers sync.WaitGroup
	stopWriters := sync.OnceFunc(func() { close(stop); writers.Wait() })
	defer stopWriters()
	for i, l := range logs {
		writers.Go(func() {
			if err := l.write(rand.New(rand.NewPCG(seed, uint64(i+1))), stop); err != nil {
				t.Error(err)
			}
		})
	}
	shipper := clustertest.NewMember(t, "ship", append(args, "--follow")...)
	for round := range 24 {
		shipper.Start()
		// Half of the kills fall in the first moments, when a backlog is being committed.
		life := time.Duration(random.IntN([]int{80, 1500}[round%2])) * time.Millisecond
		time.Sleep(life / 2)
		gateway := c.Gateways[random.IntN(2)]
		if round%3 == 0 {
			gateway.Kill()
		}
		time.Sleep(life / 2)
		if shipper.Kill(); !gateway.Running() {
			gateway.Start()
		}
	}
	stopWriters()
	toTheEnd()

	for _, l := range logs {
		var got []string
		clustertest.Eventually(t, "a complete answer", func() error {
			lines, summary, err := c.Client().SearchAll(t.Context(), client.SearchRequest{
				Query: "log_file:" + filepath.Base(l.path), From: ago(24 * time.Hour), To: ago(time.Minute), Timeout: time.Minute,
			})
			if err != nil || summary.Status != "complete" {
				return fmt.Errorf("%+v: %w", summary, err)
			}
			for _, line := range lines {
				got = append(got, line.Message)
			}
			return nil
		})
		t.Logf("%s: %d lines written, %d stored", filepath.Base(l.path), l.lines, len(got))
		for n := range max(l.lines, len(got)) {
			if n >= len(got) || n >= l.lines || got[n] != l.text(n) {
				t.Fatalf("the answer goes wrong at line %d: %q", n, got[max(n-2, 0):min(n+3, len(got))])
			}
		}
	}
}
