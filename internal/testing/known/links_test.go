package known

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var (
	// markdownLink finds the path of a relative link, without its anchor.
	markdownLink = regexp.MustCompile(`\]\(([\w./-]+)[)#]`)
	// markdownCode finds code, in which nothing is a link.
	markdownCode = regexp.MustCompile("(?s)```.*?```|`[^`\n]*`")
	journalPath  = regexp.MustCompile(`journal/[\w./-]+\.(?:md|patch)`)
)

// eachFile gives visit the path and text of each of the project's own files whose name has the suffix.
func eachFile(t *testing.T, suffix string, visit func(path, text string)) {
	t.Helper()
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case path != root && (entry.Name() == "node_modules" || entry.IsDir() && strings.HasPrefix(entry.Name(), ".")):
			return filepath.SkipDir
		case strings.HasSuffix(path, suffix):
			visit(path, read(t, path))
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestEveryLinkLeadsToAFile(t *testing.T) {
	eachFile(t, ".md", func(path, text string) {
		for _, link := range markdownLink.FindAllStringSubmatch(markdownCode.ReplaceAllString(text, ""), -1) {
			if _, err := os.Stat(filepath.Join(filepath.Dir(path), link[1])); err != nil {
				t.Errorf("%s links to %s, which does not exist", path, link[1])
			}
		}
	})
}

func TestEveryEntryThatTheCodeNamesExists(t *testing.T) {
	eachFile(t, ".go", func(path, text string) {
		for _, entry := range journalPath.FindAllString(text, -1) {
			if _, err := os.Stat(filepath.Join(root, entry)); err != nil && filepath.Base(path) != "known_test.go" {
				t.Errorf("%s names %s, which does not exist", path, entry)
			}
		}
	})
}

func TestTheJournalsIndexListsEveryDecision(t *testing.T) {
	index := read(t, root+"/journal/README.md")
	entries, err := fs.Glob(os.DirFS(root+"/journal"), "*/*.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, entry := range entries {
		if !strings.Contains(index, "("+entry+")") {
			t.Errorf("journal/README.md does not list %s", entry)
		}
	}
}
