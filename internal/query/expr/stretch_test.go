package expr

import (
	"context"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
	"github.com/lacuna-archive/lacuna/wire"
)

// waves answers with a series for each of three sites, which are on at different times.
type waves struct {
	emptyArchive
	longest *int
}

func (a waves) Answer(ctx context.Context, r query.Request) (*wire.Answer, error) {
	answer := &wire.Answer{}
	for site := range int64(3) {
		s := wire.Series{Labels: map[string]string{"site": fmt.Sprint(site)}}
		for end := r.From + int64(r.Window); end <= r.To; end += int64(r.Step) {
			v := float64(1 + end/1000*(site+1)%17)
			if end/20_000%3 == site {
				v = math.NaN()
			}
			s.Observed, s.Missing = append(s.Observed, v), append(s.Missing, 0)
			s.Lower, s.Upper = s.Observed, s.Observed
		}
		answer.Series, *a.longest = append(answer.Series, s), max(*a.longest, len(s.Observed))
	}
	return answer, memory.Grow(ctx, query.AnswerBytes(answer))
}

func TestStretchesChangeNoResultAndKeepOnlyItsMemory(t *testing.T) {
	for _, text := range []string{
		"topk(1, max by (site) (a) - max by (site) (a offset 7s))",
		"delta(max by (site) (a)[5s:2s]) + on () group_left sum(min by (site) (a @ end()))",
	} {
		var results [2]string
		var longest [2]int
		for i, points := range []int{0, 10} {
			account := memory.NewAccount(64 << 20)
			ctx, held := account.Begin(t.Context(), "", nil)
			e, _ := Parse(t.Context(), text)
			engine := Engine{Archive: waves{emptyArchive{t}, &longest[i]}, Inventory: emptyArchive{t}, StretchPoints: points, Now: time.Now}
			result, err := engine.Evaluate(ctx, Request{Expr: e, At: Range(1e6, 1e6+100_000, 1000)})
			if err != nil || len(result.Series) != 3 {
				t.Fatal(result, err)
			}
			for _, s := range result.Series {
				for step, p := range s.Points {
					if p.Presence != bounds.Absent {
						results[i] += fmt.Sprint(s.Labels, step, p)
					}
				}
			}
			if account.Held() > 2*vector(result.Series).bytes()+64<<10 {
				t.Errorf("%s leaves %d bytes on the account", text, account.Held())
			}
			held.Release()
		}
		if results[0] != results[1] || longest[0] < 50 || longest[1] > 10 {
			t.Errorf(
				"%s gives, in questions of %d steps,\n%s\nand of %d\n%s",
				text,
				longest[0],
				results[0],
				longest[1],
				results[1],
			)
		}
	}
}
