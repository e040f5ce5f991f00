package settings

import (
	"strings"
	"time"
)

// SignInLife is how long a sign-in lasts. Gateways do not ask the provider meanwhile.
const SignInLife = 12 * time.Hour

// SignOuts end sign-ins early. An entry is named by a sign-in's ID, or by EverySignInOf. It ends those that began by its time.
var SignOuts = register(Kind[time.Time]{Name: "signouts", Shape: Unlisted, Max: 10_000})

// EverySignInOf names the entry of SignOuts that covers one engineer.
func EverySignInOf(engineer string) string { return "@" + strings.ToLower(engineer) }

// IsSignedOut reports whether a sign-in has been ended, by its ID or under any of its engineer's names.
func IsSignedOut(s Set, id string, names []string, began time.Time) bool {
	_, ended := SignOuts.Get(s, id)
	return ended || !began.After(LastSignOut(s, names))
}

// LastSignOut returns the zero time if none of an engineer's names has been signed out. One whose names are unknown may be anybody.
func LastSignOut(s Set, names []string) (last time.Time) {
	if names == nil {
		for _, entry := range SignOuts.Names(s) {
			if name, ok := strings.CutPrefix(entry, EverySignInOf("")); ok {
				names = append(names, name)
			}
		}
	}
	for _, name := range names {
		if at, _ := SignOuts.Get(s, EverySignInOf(name)); at.After(last) {
			last = at
		}
	}
	return last
}

// NextSignOut dates the sign-out of a name after every other, whatever the clock did meanwhile.
func NextSignOut(s Set, now time.Time) time.Time {
	for _, name := range SignOuts.Names(s) {
		if at, _ := SignOuts.Get(s, name); !now.After(at) {
			now = at.Add(time.Nanosecond)
		}
	}
	return now
}

// isSpent reports whether the sign-ins that a sign-out ended have run out. It waits twice as long, for a gateway whose clock is wrong.
func isSpent(signOut, now time.Time) bool { return now.Sub(signOut) >= 2*SignInLife }

// ForgetOldSignOuts returns a change that drops the entries whose sign-ins have all run out, once there
// are enough to be worth it. It clears the kind and puts the others back, since a tombstone for each would stay for good.
func ForgetOldSignOuts(s Set, now time.Time) []Entry {
	const worthwhile = 100
	names := SignOuts.Names(s)
	change := []Entry{SignOuts.Remove("")}
	for _, name := range names {
		if at, _ := SignOuts.Get(s, name); !isSpent(at, now) {
			change = append(change, SignOuts.Put(name, at))
		}
	}
	if len(names)-(len(change)-1) < worthwhile {
		return nil
	}
	return change
}
