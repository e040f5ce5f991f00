package objstore_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/storage/objstore"
)

// Opening a FIFO hangs, as any call does on a hard NFS mount whose server is away.
func TestACallToAHungDirectoryEndsWithItsContext(t *testing.T) {
	dir := t.TempDir()
	if err := syscall.Mkfifo(filepath.Join(dir, "object"), 0o600); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := objstore.Directory(dir).Read(ctx, "object", 0, objstore.Whole); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("the read gave %v", err)
	}
	if err := objstore.Directory(dir).Create(ctx, "late", nil); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a create after the deadline gave %v", err)
	}
	if writer, err := os.OpenFile(filepath.Join(dir, "object"), os.O_RDWR, 0); err == nil {
		writer.Close()
	}
}
