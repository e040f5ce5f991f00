package ship

import (
	"archive/tar"
	"bytes"
	"fmt"
	"os"
	"testing"
	"time"
)

// tar returns an archive of some of a directory's files.
func (r *rig) tar(dir string, names ...string) []byte {
	var packed bytes.Buffer
	w := tar.NewWriter(&packed)
	for _, name := range names {
		info, err := os.Stat(r.path(dir + "/" + name))
		r.must(err)
		r.must(w.WriteHeader(&tar.Header{Name: name, Size: info.Size(), ModTime: info.ModTime().Truncate(time.Second)}))
		_, err = w.Write(r.read(dir + "/" + name))
		r.must(err)
	}
	r.must(w.Close())
	return packed.Bytes()
}

func TestARenamedDirectorysUnseenLinesMayBeLeftOnlyInATarArchive(t *testing.T) {
	for archive, names := range map[string][]string{
		"app.log.tar.gz": {"app.log"},
		"all.tgz":        {"notes.txt", "app.log.1", "app.log"},
		"all.tar.gz":     {"app.log", "notes.txt", "app.log.1"},
	} {
		for _, stopped := range []bool{false, true} {
			t.Run(fmt.Sprint(archive, " ", stopped), func(t *testing.T) {
				t.Parallel()
				r := newRig(t, "logs/app.log")
				r.must(os.Mkdir(r.path("logs"), 0o700))
				r.appendText("logs/notes.txt", "not asked for\n")
				r.logNow("logs/app.log", "read")
				p := r.resting()
				r.logNow("logs/app.log", "unread")
				r.rename("logs/app.log", "logs/app.log.1")
				tick()
				r.logNow("logs/app.log", "unseen")
				tick()
				r.rename("logs", "old")
				r.must(os.Mkdir(r.path("logs"), 0o700))
				tick()
				r.logNow("logs/app.log", "new")
				r.appendText("old/"+archive, string(gzipped(r.tar("old", names...))))
				for _, name := range names {
					r.reserveInode("old/" + name)
					r.remove("old/" + name)
				}
				if stopped {
					p = p.restart()
					p.scan()
					r.must(p.s.batch.commit())
					p = p.restart()
				}
				p.storesEachLineOnce()
				p.restart().storesEachLineOnce()
			})
		}
	}
}
