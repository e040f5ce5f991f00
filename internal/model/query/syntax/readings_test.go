package syntax

import "testing"

func TestHabitsThatLookLikePlainTextHaveAnotherReading(t *testing.T) {
	for source, want := range map[string]string{
		`service in (cart)`:                   `service:(cart)`,
		`level:error service IN [cart pay] x`: `level:error service:(cart OR pay) x`,
		`service not in (cart)`:               `("service":* NOT service:(cart))`,
		`path contains api`:                   `path=*"api"*`,
		`path startsWith /api`:                `path="/api"*`,
		`level is error`:                      `"level"==error`,
		`level:"error,warn"`:                  `level:(error OR warn)`,
		`"slow","served"`:                     `("slow" OR "served")`,
		`level:(error)|(warn)`:                `level:(error OR warn)`,
		`grep timeout`:                        `timeout`,
		`grep -i "connection reset"`:          `"connection reset"`,
		`grep -v timeout`:                     ``,
		`"service in (cart)"`:                 ``,
		`could not connect`:                   ``,
		`level:error 88-4123`:                 ``,
		`reset or timeout`:                    ``,
	} {
		if got := MustParse(source).OtherReading(); got.Query != want || want != "" && got.Message == "" {
			t.Errorf("%s is offered as %+v, want %s", source, got, want)
		}
	}
}
