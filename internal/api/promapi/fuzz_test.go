package promapi

import (
	"errors"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/wire"
)

// FuzzCompile checks that any text is either refused with a reason or becomes a valid native query.
func FuzzCompile(f *testing.F) {
	f.Add(`100 - sum without (gpu) (avg_over_time(load{site=~"a.*",__lacuna__!=""}[1h] offset 5m)) / 2`)
	f.Add(`-{"load","a b"="\xff"}`)
	f.Add(`max_over_time((load[5m:1m] @ end()))`)
	f.Add(`quantile_over_time(0.95, sum by (site) (load)[1d:] offset 1h)`)
	f.Fuzz(func(t *testing.T, text string) {
		var p *plan
		expr, err := parse(t.Context(), text)
		if err == nil {
			p, err = compile(expr, noLookback)
		}
		if err != nil {
			if refusal, ok := errors.AsType[*wire.Error](err); !ok || refusal.Status/100 != 4 {
				t.Fatalf("the error %v is no refusal", err)
			}
			return
		}
		if p.metric() == "" || p.window < 1 {
			t.Fatalf("the plan has metric %q and window %d", p.metric(), p.window)
		}
		if again, err := inventory.ParseMatchers(p.machines.String()); err == nil && again.String() != p.machines.String() {
			t.Fatalf("the matchers %s reach the archive as %s", p.machines, again)
		}
	})
}
