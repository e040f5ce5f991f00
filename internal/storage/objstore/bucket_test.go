package objstore

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestOnlyTheStoreCanSayThatAnObjectIsAbsent(t *testing.T) {
	for body, absent := range map[string]bool{"<Error><Code>NoSuchKey</Code></Error>": true, "404 page not found": false, "<html>404</html>": false, "": false} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { http.Error(w, body, http.StatusNotFound) }))
		t.Cleanup(server.Close)
		if _, err := openAt(t, server.URL).Read(t.Context(), "name", 0, Whole); err == nil || errors.Is(err, ErrAbsent) != absent {
			t.Errorf("%q gives %v", body, err)
		}
	}
}

func openAt(t *testing.T, endpoint string) Store {
	for name, value := range map[string]string{"ENDPOINT_URL_S3": endpoint, "ACCESS_KEY_ID": "made-up", "SECRET_ACCESS_KEY": "made-up", "REGION": "us-east-1"} {
		t.Setenv("AWS_"+name, value)
	}
	store, err := openBucket("logs", "")
	if err != nil {
		t.Fatal(err)
	}
	return store
}
