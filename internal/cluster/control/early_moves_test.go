package control

import (
	"errors"
	"testing"

	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func TestMovesAwaitTheEndOfAnUpgrade(t *testing.T) {
	apply := func(to settings.Set, text string) settings.Set {
		file, err := settings.ParseFile(text)
		if err == nil {
			to, err = file.Apply(to, to.Latest().At+1)
		}
		if err != nil {
			t.Fatal(err)
		}
		return to
	}
	before := apply(settings.Set{}, "datasets: {a: {aliases: [shop]}, b: {}}\nroles: {sender: {write: [a]}}")
	for text, waits := range map[string]bool{
		"datasets: {a: {}, b: {aliases: [shop]}}": true, "datasets: {a: {}, b: {}, shop: {}}": true, "roles: {sender: {write: [b]}}": true,
		"datasets: {a: {}, b: {aliases: [new]}}": false, "roles: {sender: {read: [a]}}": false, "rules: [{mask: card}]": false,
	} {
		next := apply(before, text)
		during, after := refuseEarlyMoves(shardmap.ThirdClusterVersion, before, next), refuseEarlyMoves(shardmap.FourthClusterVersion, before, next)
		if errors.Is(during, shardmap.ErrAwaitsUpgrade) != waits || after != nil {
			t.Errorf("%s gives %v during an upgrade, and %v after it", text, during, after)
		}
	}
}
