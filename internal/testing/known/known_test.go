package known

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

// bodyVariable tells TestABody which of the bodies to run.
const bodyVariable = "SHARDLIGHT_TEST_BODY"

var bodies = map[string]func(*testing.T){
	"fails":  func(t *testing.T) { t.Fatal("a line is lost") },
	"panics": func(*testing.T) { panic("a line is lost") },
	"passes": func(*testing.T) {},
	"skips":  func(t *testing.T) { t.Skip("no kernel support") },
	"hangs":  func(*testing.T) { time.Sleep(time.Hour) },
}

// TestABody is the test that the others run. Alone, it has nothing to do.
func TestABody(t *testing.T) {
	if body := bodies[os.Getenv(bodyVariable)]; body != nil {
		t.Run("odd name (1)", func(t *testing.T) { Bug(t, "bug-example.md", body) })
	}
}

// TestAnIntermittentBody is TestABody for the other form.
func TestAnIntermittentBody(t *testing.T) {
	if body := bodies[os.Getenv(bodyVariable)]; body != nil {
		IntermittentBug(t, "bug-example.md", body)
	}
}

func runBody(test, name, strict string) (string, error) {
	command := exec.Command(os.Args[0], "-test.v", "-test.run="+only(test))
	command.Env = append(os.Environ(), bodyVariable+"="+name, strictVariable+"="+strict)
	output, err := command.CombinedOutput()
	return string(output), err
}

func TestABugFailsItsTestOnlyIfItMustShowAndDoesNot(t *testing.T) {
	for name, wants := range map[string][]string{
		"fails":  {"failed as expected", "a line is lost"},
		"panics": {"failed as expected", "a line is lost"},
		"passes": {"DID NOT SHOW"},
		"skips":  {"DID NOT RUN (skipped)"},
	} {
		for _, test := range []string{"TestABody", "TestAnIntermittentBody"} {
			output, err := runBody(test, name, "")
			fails := name == "passes" && test == "TestABody"
			if (err != nil) != fails || strings.Contains(output, "no longer shows") != fails {
				t.Errorf("%s, with a body that %s, ends with %v:\n%s", test, name, err, output)
			}
			for _, want := range append(wants, "journal/bugs/open/bug-example.md") {
				if !strings.Contains(output, want) {
					t.Errorf("%s, with a body that %s: %q is not in:\n%s", test, name, want, output)
				}
			}
		}
	}
}

func TestAHungBodyIsEnded(t *testing.T) {
	defer func(usual time.Duration) { patience = usual }(patience)
	patience = 100 * time.Millisecond
	if os.Getenv(bodyVariable) == "hangs" {
		bodies["hangs"](t)
	}
	t.Setenv(bodyVariable, "hangs")
	if _, err := runApart(t); err == nil || !strings.Contains(err.Error(), "still running") {
		t.Errorf("the body ended with %v", err)
	}
}

func TestAStrictRunShowsTheFailure(t *testing.T) {
	if output, err := runBody("TestABody", "fails", "1"); err == nil || !strings.Contains(output, "a line is lost") {
		t.Errorf("%v, want a failure:\n%s", err, output)
	}
	if output, err := runBody("TestABody", "passes", "1"); err != nil {
		t.Errorf("%v:\n%s", err, output)
	}
}
