package sum

import (
	"errors"
	"fmt"
	"testing"

	"github.com/shardlight/shardlight/internal/rpc/msg"
)

func TestALargeTallyIsGivenUpAtTheDeadline(t *testing.T) {
	var table msg.Table
	for i := range LookAfterWork {
		table = table.AppendRow(fmt.Sprint(i), true, []msg.Cell{{Count: 1}})
	}
	inTime, late := new(fakeHost), &fakeHost{late: true}
	tally := newTally(nil, nil, late.Overdue)
	if _, err := tally.add(table); !errors.Is(err, ErrOverdue) || tally.values.Len() > LookAfterWork/ValueWork {
		t.Errorf("summed %d values: %v", tally.values.Len(), err)
	}
	tally = newTally(nil, nil, inTime.Overdue)
	if _, err := tally.add(table); err != nil {
		t.Fatal(err)
	}
	tally.overdue = late.Overdue
	if _, err := tally.largest(10); !errors.Is(err, ErrOverdue) {
		t.Errorf("ranking: %v", err)
	}
}
