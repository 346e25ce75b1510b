package usage

import (
	"fmt"
	"log/slog"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/asker"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestALedgerStaysSmallInAFloodAndForgets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		l := NewLedger("n1", 0, slog.New(slog.NewTextHandler(&log, nil)))
		var flood []*Question
		for i := range 3 * mostUsers {
			flood = append(flood, l.Begin(asker.For(asker.At("a@b", "::1"), fmt.Sprint("user", i))))
		}
		time.Sleep(DefaultSlow)
		for _, q := range flood {
			q.End(Outcome{Path: "/v1/eval", Status: 200, Parameters: url.Values{"expr": {strings.Repeat("é", mostParameters)}}})
		}
		l.Worked(asker.At("modest", "::1"), time.Second)

		byUser := l.Report(time.Minute)
		byToken := Merge([]wire.Top{byUser}, false).Askers
		if len(byUser.Askers) != mostUsers+2 || byToken[0].Token != "modest" || byToken[1].Token != "a@b" || byToken[1].Slow != 3*mostUsers {
			t.Errorf("there are %d users, and the tokens %+v", len(byUser.Askers), byToken)
		}
		if lines := strings.Count(log.String(), "\n"); lines != keptSlow || len(byUser.Slow) != keptSlow || log.Len() > keptSlow*(mostParameters+200) {
			t.Errorf("%d slow questions are kept, and %d logged in %d bytes", len(byUser.Slow), lines, log.Len())
		}
		time.Sleep(wire.LongestTop.Std())
		if recent, all := l.Report(5*time.Minute), l.Report(wire.LongestTop.Std()); len(recent.Askers)+len(recent.Slow) > 0 || len(all.Askers) != len(byUser.Askers) {
			t.Errorf("later, %d askers are recent, of %d", len(recent.Askers), len(all.Askers))
		}
	})
}
