package ship

import (
	"io"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardlight/shardlight/internal/testing/short"
)

func TestALargeNamedPipeThatIsTooFullToMarkGoesOn(t *testing.T) {
	t.Parallel()
	short.Skip(t)
	for _, reads := range []int{1, 2, 4, 6} {
		r := newRig(t, "fifo")
		r.must(syscall.Mkfifo(r.path("fifo"), 0o600))
		fill := func(text []byte) *os.File {
			pipe, err := os.OpenFile(r.path("fifo"), os.O_RDWR, 0)
			r.must(err)
			t.Cleanup(func() { pipe.Close() })
			if err := setCapacity(pipe, 1<<20); err != nil {
				t.Skip("no pipe of 1 MiB can be had:", err)
			}
			_, err = pipe.Write(text)
			r.must(err)
			return pipe
		}
		pipe := fill(r.randomLines(1000 << 10))
		from, _ := originOf(pipe)
		from.Name = filename(r.path("fifo"))
		left := newSpool(r.config.StateDir, from)
		for range reads {
			_, err := left.take(pipe, make([]byte, pipeChunkBytes-1))
			r.must(err)
		}
		left.close()
		if left.resized || !left.goesOnIn(pipe) {
			t.Fatalf("after %d reads, marked is %t, or the pipe counts as new", reads, left.resized)
		}
		stop := r.follow()
		r.await()
		stop()
		r.check()
	}
}

func TestADatagramIsReadWhole(t *testing.T) {
	t.Parallel()
	for _, kind := range []int{unix.SOCK_DGRAM, unix.SOCK_SEQPACKET} {
		r := newRig(t)
		ends, err := unix.Socketpair(unix.AF_UNIX, kind, 0)
		r.must(err)
		reader, writer := os.NewFile(uintptr(ends[0]), "reader"), os.NewFile(uintptr(ends[1]), "writer")
		defer reader.Close()
		defer writer.Close()
		long := strings.Repeat("long ", pipeChunkBytes/4)
		for _, message := range []string{long, "end\n", "next\n"} {
			_, err = writer.WriteString(message)
			r.must(err)
		}
		var stopped atomic.Pointer[time.Time]
		o, _ := originOf(reader)
		from := &source{from: reader, spool: newSpool(r.config.StateDir, o), stopped: &stopped}
		defer from.spool.close()
		first := make([]byte, 5)
		_, err = io.ReadFull(from, first)
		r.must(err)
		stopped.Store(new(time.Now()))
		if rest, _ := io.ReadAll(from); string(first)+string(rest) != long+"end\n" { // it ends with errStopped
			t.Errorf("read %d bytes of %d, ending in %q", len(first)+len(rest), len(long)+4, tail(rest, 9))
		}
	}
}
