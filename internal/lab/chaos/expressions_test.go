package chaos

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"

	common "github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
	scrapes "github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// expressions keep only labels that the truth has, and none depends on how many readings were taken. No true figure lies
// on a threshold.
var expressions = []string{
	`sum by (site) (running_jobs{site!="big"}) > 45.005`,
	`max by (machine) (queue_length) < 20.005`,
	`sum(queue_length) > 60.005`,
	`min by (site) (min_over_time(queue_length[30s])) > 8.005`,
	`count(running_jobs{site!="big"} > 30.005)`,
	`sum by (machine) (queue_length) unless on (machine) running_jobs{site!="big"} > 30.005`,

	`sum by (site, account) (slots) > 20.005`,
	`sum by (account) (slots) < 15.005`,
	`sum by (machine, account, partition) (slots)`,
	`sum by (exported_site) (abs(slots))`,
	`avg by (partition) (slots > 10.005)`,
	`count by (site) (slots) > 3.5`,
	`count(count by (account) (slots))`,
	`max by (account) (max_over_time(slots{partition!="long"}[30s])) > 25.005`,
	`min by (site) (min_over_time(slots[30s])) < 5.005`,
	`max_over_time(sum by (account) (slots offset 1ms)[20s:10s])`,
	`sum(topk(2, sum by (account) (slots)))`,
	`quantile by (site) (0.5, slots)`,
	`absent(slots{account=~"guest.*"})`,
	`sum by (site, account) (slots) / on (site) group_left sum by (site) (queue_length) > 0.700001`,
	`sum by (machine) (queue_length) unless on (machine) slots{account="cms"}`,
	`sum by (account) (slots{partition="short"}) or sum by (account) (slots{partition="long"})`,
}

// longestWindow is how far any of them looks back.
const longestWindow = 3 * step

// longestLag is the most that /certain and /possible may say that they leave out: a hold, and as long again for delivery.
const longestLag = 2 * longestHold

// expression is a question at the last instant of each step of some time.
func expression(text string, span model.Span) client.Expression {
	return client.Expression{Expr: text, From: span.From + step - 1, To: span.To - 1, Step: client.Duration(step)}
}

// usefulExpressions leaves out those on series while there are none, and those on machines if one has had two names.
func (f *federation) usefulExpressions() []string {
	return slices.DeleteFunc(slices.Clone(f.expressions), func(text string) bool {
		return strings.Contains(text, slots) && len(f.targets()) == 0 ||
			strings.Contains(text, "machine") && slices.ContainsFunc(f.machines, (*machine).hasTwoNames)
	})
}

// point is one series of a result, at one instant.
type point struct {
	labels       labels.Labels
	lower, upper float64
	certain      bool
}

// points are by their time.
type points map[int64][]point

type seriesSet struct {
	storage.SeriesSet // an empty one, for its Err and Warnings
	rest              []storage.Series
}

func (s *seriesSet) At() storage.Series { return s.rest[0] }
func (s *seriesSet) Next() bool         { s.rest = s.rest[1:]; return len(s.rest) > 0 }

// trueSeries has a sample or a stale marker at the start of each step.
func (s strand) trueSeries(span model.Span) storage.Series {
	all := labels.NewBuilder(labels.FromStrings("__name__", s.metric))
	for _, name := range []string{"site", "machine", "account", "partition", "exported_site"} {
		all.Set(name, s.label(name))
	}
	series := promql.Series{Metric: all.Labels()}
	for t := model.Floor(span.From, step); t <= span.To; t += step {
		var values []float64
		if may, _ := s.isLabelled(t); may {
			values = s.appendAt(nil, t)
		}
		series.Floats = append(series.Floats, promql.FPoint{T: t, F: append(values, math.Float64frombits(value.StaleNaN))[0]})
	}
	return promql.NewStorageSeries(series)
}

// truePoints has Prometheus's engine evaluate an expression on the truth. It leaves out the instants that have none.
func (f *federation) truePoints(x client.Expression) points {
	var used []strand
	truth := &storage.MockQueryable{MockQuerier: &storage.MockQuerier{
		SelectMockFunction: func(_ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
			set := &seriesSet{storage.EmptySeriesSet(), []storage.Series{nil}}
			name := matchers[slices.IndexFunc(matchers, func(m *labels.Matcher) bool { return m.Name == "__name__" })]
			for _, s := range f.strands(name.Value, matchers, "site") {
				used, set.rest = append(used, s), append(set.rest, s.trueSeries(model.Span{From: hints.Start, To: hints.End}))
			}
			return set
		},
	}}
	engine := promql.NewEngine(promql.EngineOpts{
		MaxSamples: 1e7, Timeout: time.Minute, Parser: promQL, LookbackDelta: client.Duration(2 * step).Std(),
	})
	query, err := engine.NewRangeQuery(context.Background(), truth, nil, x.Expr, time.UnixMilli(x.From), time.UnixMilli(x.To), x.Step.Std())
	f.must(err)
	matrix, err := query.Exec(context.Background()).Matrix()
	f.must(err)
	all := points{}
	for _, series := range matrix {
		for _, p := range series.Floats {
			all[p.T] = append(all[p.T], point{series.Metric, p.F, p.F, true})
		}
	}
	clear := points{}
	for t := x.From; t <= x.To; t += step {
		window := model.Span{From: t + 1 - longestWindow, To: t + 1}
		if !slices.ContainsFunc(used, func(s strand) bool { return !s.isClear(window) || !s.hasClearLabels(window) || s.hidesBreach(window) }) {
			clear[t] = all[t]
		}
	}
	return clear
}

// evaluate holds an expression against the truth, at /v1/eval and at the addresses /certain and /possible.
func (f *federation) evaluate(ctx context.Context, node *client.Client, x client.Expression) (*client.Evaluation, error) {
	e, err := node.Evaluate(ctx, x)
	if client.HasCode(err, client.CodeNoMatch) {
		return &client.Evaluation{}, nil
	}
	if err != nil || len(e.Times) == 0 {
		return e, err
	}
	x.To = slices.Max(e.Times) // the last instants are left out if they have not settled
	answers, truth := map[string]points{"/v1/eval": pointsOf(e)}, f.truePoints(x)
	due, judged := now()-longestLag, map[string]int64{"/v1/eval": x.To}
	for _, address := range []string{"/certain", "/possible"} {
		answers[address], judged[address], err = rulings(ctx, node, address, x)
		if err != nil {
			return nil, err
		}
		if next := judged[address] + step; next <= min(due, x.To) {
			return nil, breaks("a rule lags no more than it must", "%s of %s leaves out %s", address, x.Expr, clock(next))
		}
	}
	for address, answer := range answers {
		for t, wanted := range truth {
			if t > judged[address] && answer[t] == nil {
				continue
			}
			f.checked++
			err := checkCertain(answer[t], wanted)
			if address != "/certain" {
				err = cmp.Or(err, checkPossible(answer[t], wanted))
			}
			if address != "/v1/eval" && err == nil && e.Exact && len(answer[t]) != len(wanted) {
				err = breaks("complete means equal", "the truth has %v, and the answer %v", wanted, answer[t])
			}
			if err != nil {
				return nil, fmt.Errorf("%w, in %s of %s at %s", err, address, x.Expr, clock(t))
			}
		}
	}
	return e, nil
}

var standInName = regexp.MustCompile(`^(\w+)@[a-z]+-\d{13}(-\d+)?$`)

// withOwnName puts a machine's name in the place of its stand-in's. What is certain of the stand-in must be true of the machine.
// That it has one fails the run later, for the hole that it leaves.
func withOwnName(of labels.Labels) labels.Labels {
	return labels.NewBuilder(of).Set("machine", standInName.ReplaceAllString(of.Get("machine"), "$1")).Labels()
}

func pointsOf(e *client.Evaluation) points {
	all := points{}
	for _, s := range e.Series {
		for i, t := range e.Times {
			if s.Presence[i] != wire.PresenceAbsent {
				all[t] = append(all[t], point{withOwnName(labels.FromMap(s.Labels)), s.Lower[i], s.Upper[i], s.Presence[i] == wire.PresenceCertain})
			}
		}
	}
	return all
}

// thresholdOf returns the comparison that an expression makes last, if any.
func thresholdOf(text string) string {
	parsed, _ := promQL.ParseExpr(text) // it is one of the world's own
	if last, ok := parsed.(*parser.BinaryExpr); ok && last.Op.IsComparisonOperator() {
		return last.Op.String()
	}
	return ""
}

var stepsLeftOut = regexp.MustCompile(`steps left out at the end: (\d+)`)

// rulings asks at /certain or /possible, and returns the last instant that is answered too. After a threshold, each value is one bound.
func rulings(ctx context.Context, node *client.Client, address string, x client.Expression) (_ points, last int64, _ error) {
	seconds := func(t int64) []string { return []string{common.Time(t).String()} }
	params := url.Values{"query": {x.Expr}, "start": seconds(x.From), "end": seconds(x.To), "step": seconds(step)}
	var reply struct {
		Data struct {
			Result common.Matrix `json:"result"`
		} `json:"data"`
		Infos []string `json:"infos"`
	}
	err := node.Call(ctx, http.MethodGet, address+"/api/v1/query_range", params, nil, &reply)
	all := points{}
	for _, series := range reply.Data.Result {
		own := labels.NewBuilder(labels.EmptyLabels())
		for name, value := range series.Metric {
			own.Set(string(name), string(value))
		}
		for _, sample := range series.Values {
			p := point{withOwnName(own.Labels()), math.Inf(-1), math.Inf(1), address == "/certain"}
			switch address + thresholdOf(x.Expr) {
			case "/certain>", "/possible<":
				p.lower = float64(sample.Value)
			case "/certain<", "/possible>":
				p.upper = float64(sample.Value)
			}
			all[int64(sample.Timestamp)] = append(all[int64(sample.Timestamp)], p)
		}
	}
	if found := stepsLeftOut.FindStringSubmatch(strings.Join(reply.Infos, "\n")); found != nil {
		x.To -= int64(number(found[1])) * step
	}
	return all, x.To, err
}

func (p point) allows(truth point) bool {
	return cell{lower: p.lower, upper: p.upper, missing: 1}.holdAgainst(exactly(truth.lower), near) == nil
}

func (p point) String() string {
	return fmt.Sprintf("%v from %v to %v (certain: %v)", p.labels, p.lower, p.upper, p.certain)
}

func checkCertain(answer, truth []point) error {
	for _, p := range answer {
		if p.certain && !slices.ContainsFunc(truth, func(t point) bool { return labels.Equal(t.labels, p.labels) && p.allows(t) }) {
			return breaks("what is certain is true", "the answer has %v, and the truth %v", p, truth)
		}
	}
	return nil
}

// checkPossible demands each true point among those of the answer, or within an unseen one.
func checkPossible(answer, truth []point) error {
	for _, t := range truth {
		standsFor := func(p point) bool {
			_, fits := fitsUnseen(p.labels.Map(), t.labels.Get)
			return (labels.Equal(t.labels, p.labels) || p.labels.Has(scrapes.UnseenLabel) && fits) && p.allows(t)
		}
		if !slices.ContainsFunc(answer, standsFor) {
			return breaks("what is true is possible", "the truth has %v, and the answer %v", t, answer)
		}
	}
	return nil
}
