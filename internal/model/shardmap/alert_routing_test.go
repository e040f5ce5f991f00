package shardmap

import (
	"errors"
	"testing"

	"github.com/shardlight/shardlight/internal/model/settings"
)

func TestRoutingOfAlertsAwaitsTheUpgrade(t *testing.T) {
	for text, isNew := range map[string]bool{
		"alerts: [{name: A, query: a, labels: {a: b}}]":                        true,
		"alerts: [{name: A, query: a, annotations: {a: b}}]":                   true,
		"notify: {alertmanager: ['http://localhost:1', 'http://localhost:2']}": true,
		"notify: {alertmanager: ['http://localhost:1']}":                       false,
	} {
		file, err := settings.ParseFile(text)
		if err != nil {
			t.Fatal(err)
		}
		next, err := file.Apply(settings.Set{}, 1)
		early := RefuseEarlyChanges(VersionAlertRouting-1, settings.Set{}, next)
		if err != nil || errors.Is(early, ErrAwaitsUpgrade) != isNew || RefuseEarlyChanges(VersionAlertRouting, settings.Set{}, next) != nil {
			t.Errorf("%s: %v, %v", text, err, early)
		}
	}
}
