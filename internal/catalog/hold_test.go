package catalog

import (
	"testing"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestDeclaringAHold(t *testing.T) {
	base, _ := declareJSON(t, founded("", "", ""), first)
	hold := func(backdate, hold string) string {
		return `{"backdate": ` + backdate + `, "machines": [{"name": "a", "streams": {"jobs": {"hold": "` + hold + `"}}}]}`
	}
	held, err := declareJSON(t, base, hold("true", "90s"))
	if err != nil || held.Version == base.Version || held.Describe(held.Machine("a")).Streams["jobs"].Hold != 90*wire.Second {
		t.Fatalf("an administrator's hold is not listed in a new version: %v", err)
	}
	if again, err := declareJSON(t, held, hold("false", "90s")); err != nil || again.Version != held.Version {
		t.Errorf("the same hold again: %v", err)
	}
	for _, c := range []struct {
		before            *Catalog
		declaration, code string
	}{
		{base, hold("false", "90s"), wire.CodeBackdated},
		{base, hold("true", "45s"), wire.CodeInvalid},
		{base, hold("true", "400d"), wire.CodeInvalid},
		{held, hold("true", "60s"), wire.CodeConflict},
	} {
		if _, err := declareJSON(t, c.before, c.declaration); !wire.HasCode(err, c.code) {
			t.Errorf("%s: got %v, want %s", c.declaration, err, c.code)
		}
	}
}

func TestRetiredMachineStaysUntilItsHoldHasExpired(t *testing.T) {
	s, err := declareJSON(t, founded("", "", ""),
		`{"machines": [{"name": "a", "site": "ayr", "end": 1798848000000, "streams": {"jobs": {"period": "1m", "hold": "2m"}}}]}`)
	if err != nil {
		t.Fatal(err)
	}
	const end = 1798848000000
	if len(s.Expire(end).Dropped) != 0 || len(s.Expire(end+model.Day).Dropped) != 1 {
		t.Error("the machine must outlast the day that its last hold reaches into, and no longer")
	}
}
