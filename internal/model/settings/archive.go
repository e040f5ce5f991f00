package settings

import (
	"cmp"
	"errors"
	"net/url"
	"path"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
)

const archiveKind, archiveSinceKind = "archive", "archive-since"

// archiveSince goes with an archive that a file has stated as it was, and has the revision since which it has stood.
// The archive's own must rise all the same, to outrank a change that control has forgotten.
// It counts only while both entries have one revision, since releases up to 0.3.2 state the archive without it.
var archiveSince = register(Kind[Revision]{Name: archiveSinceKind, Shape: Unlisted})

var archives = register(Kind[Archive]{Name: archiveKind, Shape: Whole, Check: func(all Set, _ string, a Archive) (err error) {
	if a.URL != "" {
		_, err = a.Location()
	}
	if err == nil && all.ShortestHot() > 0 {
		err = a.MayHoldAlone()
	}
	return err
}})

// Archive says where a copy of every line is kept. With no URL there is none.
type Archive struct {
	URL string `json:"url,omitempty" yaml:"url,omitempty"`
	// Durable is the operator's word that a directory is replicated.
	Durable bool `json:"durable,omitempty" yaml:"durable,omitempty"`
}

// Location returns the URL, if it can be an archive's.
func (a Archive) Location() (*url.URL, error) {
	u, err := url.Parse(a.URL)
	switch {
	case err == nil && (u.User != nil || u.RawQuery != "" || u.Fragment != "" || u.Port() != ""):
		return nil, errors.New("an archive's url takes no keys, port or parameters: members read AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	case err == nil && (u.Scheme == "s3" && u.Host != "" || u.Scheme == "file" && u.Host == "" && path.IsAbs(u.Path)):
		return u, nil
	}
	return nil, errors.New("an archive's url is like s3://BUCKET/PREFIX or file:///mnt/logs")
}

// Archive returns the cluster's, and a revision that changes whenever the nodes must read it anew.
func (s Set) Archive() (Archive, Revision) {
	a, _ := archives.Get(s, archiveKind)
	stated := s.find(archiveKind, archiveKind).Revision
	if since, ok := archiveSince.Get(s, archiveSinceKind); ok && s.find(archiveSinceKind, archiveSinceKind).Revision == stated {
		return a, since
	}
	return a, stated
}

// archiveSinceFor returns what must be changed along with a file's entries.
func (s Set) archiveSinceFor(file Set) []Entry {
	present, since := s.Archive()
	switch next, stated := archives.Get(file, archiveKind); {
	case !stated:
		return nil
	case next == present && next.URL != "":
		return []Entry{archiveSince.Put(archiveSinceKind, since)}
	}
	return s.endArchiveSince()
}

// endArchiveSince goes with every other statement of the archive. Else Restated could give both entries one revision.
func (s Set) endArchiveSince() []Entry {
	if _, ok := archiveSince.Get(s, archiveSinceKind); !ok {
		return nil
	}
	return []Entry{archiveSince.Remove(archiveSinceKind)}
}

// RestateArchive makes every node read the archive anew. now is as for With.
func (s Set) RestateArchive(now int64) Set {
	return s.With(now, append(s.endArchiveSince(), s.find(archiveKind, archiveKind))...)
}

// HasArchive reports whether lines are being archived.
func (s Set) HasArchive() bool {
	a, _ := s.Archive()
	return a.URL != ""
}

// MayHoldAlone returns why the archive cannot have the only copy of a line.
func (a Archive) MayHoldAlone() error {
	location, err := a.Location()
	switch {
	case a.URL == "":
		return errors.New("`hot` needs an archive, for the lines that leave the nodes")
	case err == nil && location.Scheme == "file" && !a.Durable:
		return errors.New("with `hot`, the archive has the only copy of older lines. If its directory is replicated, say so with `durable: true`")
	}
	return nil
}

// HotPeriods returns that of each dataset which has one.
func (s Set) HotPeriods() map[line.Dataset]time.Duration {
	periods := map[line.Dataset]time.Duration{}
	for _, e := range s.ofKind(datasetsKind) {
		if d, _ := e.decoded.(Dataset); d.Hot > 0 {
			periods[line.DatasetNamed(e.Name)] = time.Duration(d.Hot)
		}
	}
	return periods
}

// HotRevision returns the last at which the HotPeriods may have changed.
func (s Set) HotRevision() Revision { return Set{entries: s.ofKind(datasetsKind)}.Latest() }

// ShortestHot returns the shortest of the HotPeriods, or 0.
func (s Set) ShortestHot() (shortest time.Duration) {
	for _, hot := range s.HotPeriods() {
		shortest = min(hot, cmp.Or(shortest, hot))
	}
	return shortest
}

// Inherit returns the set with every setting of old's in place of its own, and with old's archive at a URL. now is as for With.
func (s Set) Inherit(old Set, url string, now int64) Set {
	archive, _ := old.Archive()
	archive = Archive{URL: url, Durable: archive.Durable && path.Clean(url) == path.Clean(archive.URL)}
	change := slices.DeleteFunc(slices.Clone(old.entries), func(e Entry) bool { return e.Kind == archiveKind || e.Kind == archiveSinceKind })
	both := Merge(s, old)
	return both.With(now, slices.Concat(change, both.endArchiveSince(), []Entry{archives.Put(archiveKind, archive)})...)
}
