package objstore

import (
	"errors"
	"net/http"
	"testing"
)

func TestARemovalTakesTheTextWhateverTheVersioning(t *testing.T) {
	for _, c := range [][2]string{{"", ""}, {"", "Enabled"}, {"", "Suspended"}, {"Enabled", "Enabled"}, {"Enabled", "Suspended"}, {"Suspended", "Enabled"}} {
		for _, restarts := range []bool{false, true} {
			fake := &fakeBucket{versioning: c[0]}
			store := fake.start(t)
			err := upload(t, store)
			fake.versioning = c[1]
			if restarts {
				store = openAt(t, fake.url)
			}
			if err = errors.Join(err, store.Remove(t.Context(), "a")); err != nil || fake.hasSecret() {
				t.Errorf("versioning %q and then %q, restarted %v: got %v, and the bucket has %v", c[0], c[1], restarts, err, fake.versions)
			}
		}
	}
}

func TestARemovalTakesTheTextWhereOnlyAReadShowsAMarker(t *testing.T) {
	for _, full := range []bool{false, true} {
		fake := &fakeBucket{versioning: "Enabled"}
		if err := upload(t, fake.start(t)); err != nil {
			t.Fatal(err)
		}
		fake.versioning, fake.marksOnlyOnReads = "Suspended", true
		fake.refusal = func(r *http.Request) int {
			if full && r.Method == http.MethodPut {
				return http.StatusForbidden
			}
			return 0
		}
		if err := openAt(t, fake.url).Remove(t.Context(), "a"); err != nil || fake.hasSecret() {
			t.Errorf("full %v: got %v, and the bucket has %v", full, err, fake.versions)
		}
	}
}

func forbidVersions(r *http.Request) int {
	if r.URL.Query().Has("versions") || r.URL.Query().Has("versionId") {
		return http.StatusForbidden
	}
	return 0
}

func TestAnObjectWhoseVersionsCannotBeRemovedIsNotHidden(t *testing.T) {
	fake := &fakeBucket{versioning: "Enabled"}
	if err := upload(t, fake.start(t)); err != nil {
		t.Fatal(err)
	}
	fake.versioning, fake.refusal = "Suspended", forbidVersions
	store := openAt(t, fake.url)
	removal := store.Remove(t.Context(), "a")
	if _, err := store.Read(t.Context(), "a", 0, Whole); removal == nil || err != nil {
		t.Errorf("the removal gives %v, and a sweep would find: %v", removal, err)
	}
}

func TestAFullBucketWithoutVersionsNeedsNoRightToThem(t *testing.T) {
	fake := new(fakeBucket)
	if err := upload(t, fake.start(t)); err != nil {
		t.Fatal(err)
	}
	fake.refusal = func(r *http.Request) int {
		if r.Method == http.MethodPut {
			return http.StatusForbidden
		}
		return forbidVersions(r)
	}
	if err := openAt(t, fake.url).Remove(t.Context(), "a"); err != nil || fake.hasSecret() {
		t.Errorf("got %v, and the bucket has %v", err, fake.versions)
	}
}
