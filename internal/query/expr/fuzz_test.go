package expr

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/internal/query/points"
	"github.com/lacuna-archive/lacuna/internal/query/render"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/wire"
)

// emptyArchive has no machines, and checks what it is asked.
type emptyArchive struct{ t *testing.T }

func (a emptyArchive) Answer(ctx context.Context, r query.Request) (*wire.Answer, error) {
	if r.Window < 1 {
		a.t.Fatalf("the question has a window of %d", r.Window)
	}
	_, err := a.Readings(ctx, r.Asker, r.Selection(), nil)
	return nil, err
}

func (a emptyArchive) Cells(ctx context.Context, r query.Request, _ func(*render.Answer) error) error {
	_, err := a.Answer(ctx, r)
	return err
}

func (a emptyArchive) Readings(
	_ context.Context, _ string, s wire.Selection, _ func(*wire.SourceReadings) error,
) (*wire.Readings, error) {
	if s.Metric == "" || s.From < 0 || s.From >= s.To {
		a.t.Fatalf("the question is about %+v", s)
	}
	if again, err := catalog.ParseMatchers(s.Match); err == nil && again.String() != s.Match {
		a.t.Fatalf("the matchers %s reach the archive as %s", s.Match, again)
	}
	return nil, wire.Errorf(404, wire.CodeNoMatch, "no source matches")
}

func (a emptyArchive) Points(ctx context.Context, asker string, q *points.Question, _ func([]points.Row) error) error {
	_, err := a.Readings(ctx, asker, wire.Selection{Metric: q.Metrics.String(), Match: q.Matchers.String(), From: q.Range().From, To: q.To}, nil)
	return err
}

func (a emptyArchive) Parts(ctx context.Context, asker string, parts []query.Part) ([]query.PartAnswer, func(), error) {
	answers := make([]query.PartAnswer, len(parts))
	for i, part := range parts {
		for _, q := range part.Selectors {
			answers[i].NoMatch = append(answers[i].NoMatch, a.Points(ctx, asker, q, nil))
		}
	}
	return answers, func() {}, nil
}

func (emptyArchive) SeriesEach(*points.Question) (int, bool) { return 0, false }

func (emptyArchive) Vouch(context.Context, string, []*points.Question, int64) (*query.Voucher, error) {
	return nil, query.ErrNoVoucher
}

func (emptyArchive) OverruledMatchers(context.Context, query.SeriesChoice) ([]int, error) {
	return nil, nil
}

func (emptyArchive) CheckUnambiguous(context.Context, query.SeriesChoice, string, bool) error {
	return nil
}

func (emptyArchive) Targets(context.Context, string, *inventory.Snapshot, catalog.Matchers, catalog.Matchers) ([]catalog.Selected, error) {
	return nil, nil
}

func (emptyArchive) Narrow(
	_ context.Context, _ string, _ *inventory.Snapshot, m catalog.Matchers, _ []uint32,
) (catalog.Matchers, error) {
	return m, nil
}

func (emptyArchive) Run(_ context.Context, job sched.Job) (err error) {
	for task := 0; task < job.Tasks && err == nil; task++ {
		err = job.Run(task)
	}
	return err
}

func (emptyArchive) Current() *inventory.Snapshot { return inventory.Empty() }

func (emptyArchive) Refresh(context.Context) (*inventory.Snapshot, error) {
	return inventory.Empty(), nil
}

// FuzzEvaluate checks that any text is either refused with a reason or asks valid native questions.
func FuzzEvaluate(f *testing.F) {
	f.Add(`100 - sum without (gpu) (avg_over_time(load{site=~"a.*",__lacuna__!=""}[1h] offset 5m)) / 2`)
	f.Add(`-{"load","a b"="\xff"}`)
	f.Add(`max_over_time((load[5m:1m] @ end()))`)
	f.Add(`quantile_over_time(0.95, sum by (site) (load)[1d:] offset 1h)`)
	f.Add(`topk(scalar(a), label_replace(vector(1), "b", "$1", "c", "(.*)") or on (b) rate(x[1m] @ 5) > bool time())`)
	f.Add(`predict_linear(clamp(absent(a{b="c"}), 0, 1)[1h:7s], 60) / ignoring (b) group_left (c) hour()`)
	f.Add(`label_replace(a, "b", "", "", "(")`)
	f.Fuzz(func(t *testing.T, text string) {
		e, err := Parse(t.Context(), text)
		if err == nil {
			engine := Engine{Archive: emptyArchive{t}, Inventory: emptyArchive{t}, Now: time.Now}
			_, err = engine.Evaluate(t.Context(), Request{Expr: e, At: Range(1e12, 1e12+9000, 1000)})
		}
		if refusal, ok := errors.AsType[*wire.Error](err); err != nil && (!ok || refusal.Status/100 != 4) {
			t.Fatalf("the error %v is no refusal", err)
		}
	})
}
