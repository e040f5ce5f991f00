package ship

import (
	"crypto/rand"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
)

func (r *rig) spooledBytes() (total int64) {
	paths, _ := filepath.Glob(filepath.Join(r.config.StateDir, spoolPrefix+"*", "0*"))
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			total += info.Size()
		}
	}
	return total
}

func TestASpoolDoesNotGrowWithItsStream(t *testing.T) {
	for name, pack := range map[string]func([]byte) []byte{"plain": func(text []byte) []byte { return text }, "gzip": gzipped} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			var text strings.Builder
			for text.Len() < 6*partBytes {
				message := ""
				for range 40 {
					message += rand.Text()
				}
				r.written = append(r.written, message)
				text.WriteString(tied(message))
			}
			reader, writer, err := os.Pipe()
			r.must(err)
			defer reader.Close()
			r.config.Inputs, r.config.Stdin, r.config.OutboxBytes = []string{"-"}, reader, partBytes
			var running sync.WaitGroup
			running.Go(func() {
				if _, err := Run(t.Context(), r.config); err != nil {
					t.Error(err)
				}
			})
			_, err = writer.Write(pack([]byte(text.String())))
			r.must(err)
			r.eventually("the spool has shrunk", func() bool { return len(r.store.Messages()) > len(r.written)*9/10 && r.spooledBytes() < 2*partBytes })
			r.must(writer.Close())
			running.Wait()
			r.checkInAnyOrder()
		})
	}
}

func TestANewWriterOfANamedPipeDoesNotFinishTheLastOnesLine(t *testing.T) {
	r := newRig(t, "fifo")
	r.must(syscall.Mkfifo(r.path("fifo"), 0o600))
	id, _ := pipeIdentity(os.Stat(r.path("fifo")))
	left := newSpool(r.config.StateDir, origin{identity: id, Name: "fifo"})
	r.must(left.makeRoom())
	_, err := left.part.WriteString("cut sho")
	r.must(err)
	left.close()
	r.written = []string{"cut sho"}
	stop := r.follow()
	r.await()
	r.must(os.WriteFile(r.path("fifo"), []byte(tied("new")), fs.ModePerm))
	r.written = append(r.written, "new")
	r.await()
	stop()
	r.checkInAnyOrder()
}
