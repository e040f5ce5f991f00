package wire_test

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// BenchmarkFanOut times the floor under every search: one request to each of
// 600 otherwise idle processes, and their replies.
//
//	go test ./internal/rpc/wire -run '^$' -bench FanOut -benchtime 200x
func BenchmarkFanOut(b *testing.B) {
	if os.Getenv("FANOUT_SERVER") != "" {
		addr, _ := serve(b, "127.0.0.1:0", wire.Security{}, echo)
		fmt.Println("listening", addr)
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(0)
	}
	var replies sync.WaitGroup
	pool := wire.NewPool(wire.PoolConfig{Lane: wire.Search, Handler: handler{handle: func(*wire.Conn, uint64, msg.Message) { replies.Done() }}})
	defer pool.Close()
	var links []*wire.Link
	var pids []int
	for range 600 {
		addr, pid := startEchoProcess(b)
		links, pids = append(links, pool.Link(wire.Target{Address: addr})), append(pids, pid)
		awaitUp(b, links[len(links)-1])
	}

	request := &msg.Error{Text: strings.Repeat("x", 200)}
	var waits []time.Duration
	callerBefore, serversBefore := ownCPU(b), processCPU(pids)
	for b.Loop() {
		time.Sleep(20 * time.Millisecond)
		start := time.Now()
		replies.Add(len(links))
		for _, link := range links {
			if err := link.Send(1, request); err != nil {
				b.Fatal(err)
			}
		}
		replies.Wait()
		waits = append(waits, time.Since(start))
	}
	slices.Sort(waits)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(waits[len(waits)/2].Seconds()*1e3, "median-ms")
	b.ReportMetric((ownCPU(b)-callerBefore).Seconds()*1e3/float64(b.N), "caller-cpu-ms")
	b.ReportMetric((processCPU(pids)-serversBefore).Seconds()*1e3/float64(b.N), "servers-cpu-ms")
}

func startEchoProcess(b *testing.B) (addr string, pid int) {
	cmd := exec.Command(os.Args[0], "-test.run=^$", "-test.bench=FanOut")
	cmd.Env = append(os.Environ(), "FANOUT_SERVER=1", "GOMAXPROCS=2")
	stdin, _ := cmd.StdinPipe()
	stdout, _ := cmd.StdoutPipe()
	if err := cmd.Start(); err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { stdin.Close(); _ = cmd.Wait() })
	for lines := bufio.NewScanner(stdout); lines.Scan(); {
		if _, addr, ok := strings.Cut(lines.Text(), "listening "); ok {
			return addr, cmd.Process.Pid
		}
	}
	b.Fatal("an echo process did not start")
	return "", 0
}

func ownCPU(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// processCPU sums the scheduler's own counts, as ticks are too coarse here.
func processCPU(pids []int) (total time.Duration) {
	for _, pid := range pids {
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		for _, thread := range threads {
			stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%s/schedstat", pid, thread.Name()))
			ran, _, _ := strings.Cut(string(stat), " ")
			nanoseconds, _ := strconv.ParseInt(ran, 10, 64)
			total += time.Duration(nanoseconds)
		}
	}
	return total
}
