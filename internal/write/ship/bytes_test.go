package ship

import (
	"archive/tar"
	"bytes"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
)

func sample(t *testing.T, name string) string {
	data, err := os.ReadFile("testdata/bytes/" + name)
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

func TestSampleFiles(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ encoding, word string }{
		"cp1252.log": {"windows-1252", "Müller"}, "gbk.log": {"GBK", "支付"}, "utf16-no-bom.log": {"utf-16le", "failed"},
		"rotated-bz2.log.1.bz2": {}, "rotated-xz.log.1.xz": {}, "rotated-zst.log.1.zst": {}, "tar-gz.tar.gz": {},
	} {
		for _, piped := range []bool{false, true} {
			r := newRig(t, "any name")
			r.appendText("any name", sample(t, name))
			if piped {
				r.config.Inputs, r.config.Stdin = []string{"-"}, strings.NewReader(sample(t, name))
			}
			if c.encoding != "" {
				r.config.Encoding, _ = LookupEncoding(c.encoding)
			}
			r.ship()
			got := r.store.Messages()
			if all := strings.Join(got, ""); len(got) < 1 || c.word == "" && len(got) != 2 || !strings.Contains(all, c.word) || strings.ContainsAny(all, "\x00\ufffd") || len(r.notices) > 0 {
				t.Errorf("%s: stored %q, with notices %q", name, got, r.notices)
			}
		}
	}
}

func TestBzip2IsKnownAtEveryLevel(t *testing.T) {
	t.Parallel()
	for level := '1'; level <= '9'; level++ {
		r := newRig(t, "log")
		r.appendText("log", "BZh"+string(level)+sample(t, "rotated-bz2.log.1.bz2")[4:])
		r.ship()
		if got := r.store.Messages(); len(got) != 2 || len(r.notices) > 0 {
			t.Errorf("level %c: stored %q, with notices %q", level, got, r.notices)
		}
	}
}

func TestIndentedJSONMayHaveAnObjectOnOneLine(t *testing.T) {
	t.Parallel()
	r := newRig(t, "log")
	r.appendText("log", "{\n  \"items\": [\n    {}\n  ],\n  \"message\": \"whole\"\n}\n")
	r.written = []string{"whole"}
	r.ship()
	r.check()
}

func TestTextThatIsNotUTF8IsNamed(t *testing.T) {
	t.Parallel()
	r := newRig(t, "latin", "wide")
	r.appendText("latin", "caf\xe9\n")
	r.appendText("wide", sample(t, "utf16-no-bom.log"))
	r.written = []string{"caf\xe9"}
	if _, err := Run(t.Context(), r.config); err == nil || !r.noticed("latin is not UTF-8") || !r.noticed("wide: it is not UTF-8") || !r.noticed("--encoding") {
		t.Fatalf("%v, with notices %q", err, r.notices)
	}
	r.check()
	r.config.Inputs = r.config.Inputs[1:]
	r.config.Encoding, _ = LookupEncoding("utf-16le")
	if r.ship(); len(r.store.Messages()) != 3 {
		t.Errorf("stored %q", r.store.Messages())
	}
}

// The file grows a byte at a time, so that characters are cut everywhere.
func TestEncodedFilesAreFollowed(t *testing.T) {
	t.Parallel()
	for name, word := range map[string]string{
		"utf-16le": "😀Ċ", "UTF-16BE": "ਊ😀", "utf-32le": "😀", "shift_jis": "表示", "iso-2022-jp": "表示", "gb18030": "支😀", "IBM437": "é", "euc-kr": "한",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, "app.log")
			var err error
			r.config.Encoding, err = LookupEncoding(name)
			r.must(err)
			r.written = []string{word, "b " + word, "c"}
			raw, err := r.config.Encoding.NewEncoder().String(tied(r.written[0]) + tied(r.written[1]) + tied(r.written[2]))
			r.must(err)
			p := r.start()
			for i := range len(raw) {
				r.appendText("app.log", raw[i:i+1])
				if p.scan(); i%50 == 49 {
					p.poll()
					p.s.tracker.close()
					p = r.start()
				}
				p.readAll()
			}
			r.ship()
			r.check()
		})
	}
}

func TestAByteOrderMarkOverrulesTheFlag(t *testing.T) {
	t.Parallel()
	r := newRig(t, "a", "b", "c")
	r.config.Encoding, _ = LookupEncoding("gbk")
	r.appendText("a", "\xef\xbb\xbfé\n")
	r.appendText("b", "\xff\xfe\xe9\x00\n\x00")
	r.appendText("c", "\xff\xfe\x00\x00\xe9\x00\x00\x00")
	r.written = []string{"é", "é", "é"}
	r.ship()
	r.check()
	if _, err := LookupEncoding("klingon"); err == nil {
		t.Error("an unknown encoding was accepted")
	}
}

func TestArchives(t *testing.T) {
	t.Parallel()
	r := newRig(t, "logs.tar")
	var archive bytes.Buffer
	w := tar.NewWriter(&archive)
	r.must(w.WriteHeader(&tar.Header{Name: "logs/", Typeflag: tar.TypeDir}))
	for _, member := range [][2]string{
		{"logs/._a.log", "\x00\x05\x16\x07"}, {"logs/a.log", strings.TrimSpace(tied("no newline"))}, {"logs/empty", ""},
		{"logs/b.log.gz", string(gzipped([]byte(tied("packed"))))},
	} {
		r.must(w.WriteHeader(&tar.Header{Name: member[0], Size: int64(len(member[1]))}))
		_, _ = io.WriteString(w, member[1])
	}
	r.must(w.Close())
	r.appendText("logs.tar", archive.String())
	r.written = []string{"no newline", "packed"}
	r.ship()
	r.ship()
	r.check()
}

// A file that is cut short must never pass for complete, or its last line would be sent in part.
func TestEveryCutOfACompressedFileIsNoticed(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"rotated-bz2.log.1.bz2", "rotated-xz.log.1.xz", "rotated-zst.log.1.zst", "tar-gz.tar.gz"} {
		packed := sample(t, name)
		read := func(n int) ([]byte, error) {
			text, err := unpack(strings.NewReader(packed[:n]), false, 0)
			if err != nil {
				return nil, err
			}
			return io.ReadAll(text)
		}
		whole, _ := read(len(packed))
		for n := minCompressedBytes; n < len(packed); n++ {
			if got, err := read(n); err == nil && !slices.Equal(got, whole) {
				t.Errorf("%s, cut at %d of %d, reads as %q", name, n, len(packed), got)
			}
		}
	}
}

func TestPodsLogsNameTheirContainer(t *testing.T) {
	t.Parallel()
	link := "containers/web-5d9_shop_nginx-proxy-" + strings.Repeat("0a", 32) + ".log"
	for _, pattern := range []string{"pods/*/*/*.log", "containers/*.log"} {
		r := newRig(t, pattern)
		r.must(os.MkdirAll(r.path("pods/shop_web-5d9_0b1c-22/nginx-proxy"), 0o700))
		r.must(os.Mkdir(r.path("containers"), 0o700))
		r.appendText("pods/shop_web-5d9_0b1c-22/nginx-proxy/0.log", "2027-01-05T10:00:00Z stdout F ready\n")
		r.must(os.Symlink(r.path("pods/shop_web-5d9_0b1c-22/nginx-proxy/0.log"), r.path(link)))
		r.ship()
		for name, want := range map[string]string{"namespace": "shop", "pod": "web-5d9", "container": "nginx-proxy"} {
			if got, _ := r.store.Records()[0].Field(name); got != want {
				t.Errorf("%s: %s is %q", pattern, name, got)
			}
		}
	}
}
