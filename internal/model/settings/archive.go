package settings

import (
	"errors"
	"net/url"
	"path"
)

const archiveKind = "archive"

var archives = register(Kind[Archive]{Name: archiveKind, Shape: Whole, Check: func(_ Set, _ string, a Archive) (err error) {
	if a.URL != "" {
		_, err = a.Location()
	}
	return err
}})

// Archive says where a copy of every line is kept. With no URL there is none.
type Archive struct {
	URL string `json:"url,omitempty" yaml:"url,omitempty"`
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

// Archive returns the cluster's, and a revision that rises each time that it is stated.
func (s Set) Archive() (Archive, Revision) {
	a, _ := archives.Get(s, archiveKind)
	return a, s.find(archiveKind, archiveKind).Revision
}

// HasArchive reports whether lines are being archived.
func (s Set) HasArchive() bool {
	a, _ := s.Archive()
	return a.URL != ""
}
