package query

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/model/pb"
)

// MaxExprNodes bounds the operands and operators of one expression.
const MaxExprNodes = 128

// Expr is arithmetic on the fields of a line or the columns of a row. A stage holds it in postfix order.
type Expr []Step

// Step is an operand, which it puts on a stack, or an operator on those that are there.
type Step struct {
	// Op is FieldStep, ConstantStep, one of + - * /, or a key of MathFunctions.
	Op string
	// Text is a field's name, or a number or a duration.
	Text string
}

// The steps that are operands.
const (
	FieldStep    = "field"
	ConstantStep = "constant"
)

// MathFunctions are those of one argument. round takes a half away from zero.
var MathFunctions = map[string]func(float64) float64{"round": math.Round, "floor": math.Floor, "abs": math.Abs}

// operands returns how many a step takes from the stack, or -1 if it is no step.
func (s Step) operands() int {
	switch {
	case s.Op == FieldStep || s.Op == ConstantStep:
		return 0
	case MathFunctions[s.Op] != nil:
		return 1
	case len(s.Op) == 1 && strings.Contains("+-*/", s.Op):
		return 2
	}
	return -1
}

func (e *Expr) walk(c *codec, num pb.Number) {
	pb.List(c.Codec, num, (*[]Step)(e), func(_ *pb.Codec, s *Step) {
		pb.String(c.Codec, 1, &s.Op)
		pb.String(c.Codec, 2, &s.Text)
	})
	depth, sound := 0, len(*e) <= MaxExprNodes
	for _, s := range *e {
		sound = sound && s.operands() >= 0 && s.operands() <= depth
		depth += 1 - s.operands()
	}
	if !sound || depth != 1 {
		c.refuse("an expression must have one result, and at most %d parts", MaxExprNodes)
	}
}

func (e Expr) fields() (names []string) {
	for _, s := range e {
		if s.Op == FieldStep && !slices.Contains(names, s.Text) {
			names = append(names, s.Text)
		}
	}
	return names
}

func (e Expr) String() string {
	var stack []string
	for _, s := range e {
		at := len(stack) - s.operands()
		text := s.Text
		switch {
		case s.Op == FieldStep:
			text = Quote(s.Text)
		case s.operands() == 1:
			text = s.Op + "(" + stack[at] + ")"
		case s.operands() == 2:
			text = "(" + stack[at] + " " + s.Op + " " + stack[at+1] + ")"
		}
		stack = append(stack[:at], text)
	}
	return stack[0]
}

// amount is a value as arithmetic takes it. Its number is NaN if it has none.
type amount struct {
	number float64
	// slack is the most by which number is wrong.
	slack float64
	// time is set for an RFC 3339 time, whose number is its seconds since 1970. It keeps a difference of two exact.
	time time.Time
}

// amountOf reads a number, a duration as its seconds, or a time.
func amountOf(text string, present bool) amount {
	if !present {
		return amount{number: math.NaN()}
	}
	if number, ok := Float(text); ok {
		return amount{number: number}
	}
	if d, ok := ParseDuration(text); ok {
		return amount{number: float64(d) / 1e9}
	}
	if t, ok := ParseTime(text); ok {
		return amount{number: float64(t.Unix()) + float64(t.Nanosecond())/1e9, time: t}
	}
	return amount{number: math.NaN()}
}

// IsAmount reports whether arithmetic takes a value.
func IsAmount(text string) bool { return !math.IsNaN(amountOf(text, true).number) }

// ParseTime reads an RFC 3339 time. It first rules out most text, as an error allocates.
func ParseTime(text string) (time.Time, bool) {
	if len(text) < len("2006-01-02T15:04:05Z") || text[10] != 'T' {
		return time.Time{}, false
	}
	t, err := time.Parse(time.RFC3339, text)
	return t, err == nil
}

// evaluator works out one expression, for one goroutine.
type evaluator struct {
	expr Expr
	// constants has an amount for each step that is one.
	constants, stack []amount
}

func (e Expr) evaluator() *evaluator {
	v := &evaluator{expr: e}
	for _, s := range e {
		v.constants = append(v.constants, amountOf(s.Text, s.Op == ConstantStep))
	}
	return v
}

// result is not Valid if an operand is no amount, or if any part is infinite or undefined, as after a division by zero.
func (v *evaluator) result(read func(name string) amount) Result {
	v.stack = v.stack[:0]
	for i, s := range v.expr {
		a, at := v.constants[i], len(v.stack)-s.operands()
		switch {
		case s.Op == FieldStep:
			a = read(s.Text)
		case at == len(v.stack)-1:
			a = v.stack[at].apply(MathFunctions[s.Op])
		case at == len(v.stack)-2:
			a = v.stack[at].combine(s.Op[0], v.stack[at+1])
		}
		if math.IsNaN(a.number) || math.IsInf(a.number, 0) {
			return Result{}
		}
		v.stack = append(v.stack[:at], a)
	}
	a := v.stack[0]
	result := Result{Number: a.number + 0, Valid: true} // There is no -0.
	if a.slack > 0 {
		result.Error = 1
		if least := math.Abs(a.number) - a.slack; least > a.slack {
			result.Error = a.slack / least
		}
	}
	return result
}

func (a amount) apply(f func(float64) float64) amount {
	result := amount{number: f(a.number)}
	if a.slack > 0 {
		result.slack = max(math.Abs(f(a.number+a.slack)-result.number), math.Abs(f(a.number-a.slack)-result.number))
	}
	return result
}

func (a amount) combine(operator byte, b amount) amount {
	x, y := math.Abs(a.number), math.Abs(b.number)
	switch {
	case operator == '-' && !a.time.IsZero() && !b.time.IsZero() && math.Abs(a.number-b.number) < math.MaxInt64/2e9:
		return amount{number: float64(a.time.Sub(b.time)) / 1e9}
	case operator == '+':
		return amount{number: a.number + b.number, slack: a.slack + b.slack}
	case operator == '-':
		return amount{number: a.number - b.number, slack: a.slack + b.slack}
	case operator == '*':
		return amount{number: a.number * b.number, slack: x*b.slack + y*a.slack + a.slack*b.slack}
	}
	return amount{number: a.number / b.number, slack: (x+a.slack)/max(y-b.slack, 0) - x/y}
}
