package intake

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/storage/vfs"
)

func TestASpoolIsAQueueWithinItsShare(t *testing.T) {
	dir := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		const share = allSpoolBytes / 4 * 3
		all, taken := new(byteBudget), share-rapid.IntRange(0, 200_000).Draw(t, "room")
		all.take("token", taken, share, 0)
		s := spool{dir: dir, space: vfs.OS.Space, all: all, token: "token"}
		var conn, want bytes.Buffer
		sent := 0
		for _, step := range rapid.SliceOf(rapid.IntRange(-60_000, 60_000)).Draw(t, "steps") {
			for range step {
				sent++
				conn.WriteByte(byte(sent % 251))
				want.WriteByte(byte(sent % 251))
			}
			if step > 0 {
				if err := s.fill(conn.Read); err != nil && !errors.Is(err, io.EOF) {
					t.Fatal(err)
				}
			} else if !s.isEmpty() {
				got := make([]byte, -step)
				n, err := s.Read(got)
				if err != nil || n == 0 && step < 0 || !bytes.Equal(got[:n], want.Next(n)) {
					t.Fatalf("read %d wrong bytes: %v", n, err)
				}
			}
			if held := int(s.end-s.start) + len(s.unwritten); held+conn.Len() != want.Len() || all.of("token") != taken+int(s.end) {
				t.Fatalf("it holds %d bytes, and is charged %d", held, all.of("token")-taken)
			}
		}
		s.close()
		if all.of("token") != taken {
			t.Fatal("its room is not given back")
		}
	})
}

func TestASpoolLeavesRoomForNodesOnItsDisk(t *testing.T) {
	const total, free = 100 << 20, 12 << 20
	s := spool{dir: t.TempDir(), all: new(byteBudget), token: "token"}
	defer s.close()
	s.space = func(string) (vfs.Space, error) { return vfs.Space{TotalBytes: total, FreeBytes: free - s.end}, nil }
	if err := s.fill(bytes.NewReader(make([]byte, free)).Read); err != nil || s.end != free-total/10 {
		t.Errorf("it took %d bytes of %d: %v", s.end, free, err)
	}
}

func TestASpoolsFileHasNoPlainText(t *testing.T) {
	s := spool{dir: t.TempDir(), space: vfs.OS.Space, all: new(byteBudget)}
	defer s.close()
	text := bytes.Repeat([]byte("card 4111111111111111 "), 1000)
	if err := s.fill(bytes.NewReader(text).Read); !errors.Is(err, io.EOF) {
		t.Fatal(err)
	}
	if stored, err := io.ReadAll(s.file); err != nil || len(stored) != len(text) || bytes.Contains(stored, []byte("41111111")) {
		t.Errorf("the file has %.40q (%v)", stored, err)
	}
}

// of returns the bytes that are counted under a name.
func (t *byteBudget) of(name string) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.byName[name]
}
