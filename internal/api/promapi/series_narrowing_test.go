package promapi_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/wire"
)

// liesWithin tells whether a step of a series says at least as much as that of an earlier one, but for rounding.
func liesWithin(s, earlier *wire.EvaluatedSeries, i int) bool {
	switch {
	case earlier.Presence[i] != wire.PresencePossible && s.Presence[i] != earlier.Presence[i]:
		return false
	case s.Presence[i] == wire.PresenceAbsent:
		return true
	case s.Missing[i] > earlier.Missing[i]:
		return false
	case math.IsNaN(s.Lower[i]):
		return math.IsNaN(earlier.Value[i])
	}
	slack := func(v float64) float64 { return min(tolerance(v), 1e290) }
	return earlier.Lower[i]-slack(earlier.Lower[i]) <= s.Lower[i] && s.Upper[i] <= earlier.Upper[i]+slack(earlier.Upper[i])
}

// standsFor tells whether a series is unseen, and some labels fit it.
func standsFor(s *wire.EvaluatedSeries, set map[string]string) bool {
	for name, value := range s.Labels {
		if name != "__unseen__" && set[name] != value {
			return false
		}
	}
	return s.Labels["__unseen__"] == "true"
}

// narrows checks each series of an answer against the same in an earlier one, or else against the unseen ones that it fits.
func narrows(earlier, answer *wire.Evaluation) error {
	find := func(in *wire.Evaluation, s wire.EvaluatedSeries) int {
		return slices.IndexFunc(in.Series, func(o wire.EvaluatedSeries) bool { return maps.Equal(s.Labels, o.Labels) })
	}
	spell := func(s wire.EvaluatedSeries, i int) string {
		return fmt.Sprintf("%v %s %v..%v with %d missing", s.Labels, s.Presence[i], s.Lower[i], s.Upper[i], s.Missing[i])
	}
	for _, s := range earlier.Series {
		if slices.Contains(s.Presence, wire.PresenceCertain) && find(answer, s) < 0 {
			return fmt.Errorf("%v was certain, and is gone", s.Labels)
		}
	}
	for _, s := range answer.Series {
		before := slices.DeleteFunc(slices.Clone(earlier.Series), func(o wire.EvaluatedSeries) bool { return !standsFor(&o, s.Labels) })
		if k := find(earlier, s); k >= 0 && s.Labels["__unseen__"] == "" {
			before = earlier.Series[k : k+1]
		}
		for i := range answer.Times {
			if len(before) == 0 && s.Presence[i] == wire.PresenceAbsent ||
				slices.ContainsFunc(before, func(o wire.EvaluatedSeries) bool { return liesWithin(&s, &o, i) }) {
				continue
			}
			var was []string
			for _, o := range before {
				was = append(was, spell(o, i))
			}
			return fmt.Errorf("step %d is %s, and was %q", i, spell(s, i), was)
		}
	}
	return nil
}

// The late scrapes come in any order, and bring series and buckets that no other has.
func TestBoundsOnSeriesOnlyNarrowAsScrapesArrive(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(11, 12))
	a := startScraped(t, exporters(random))
	a.fill(t)
	var late []wire.Run
	for _, x := range a.exporters {
		for _, lost := range x.lost {
			for i := lost[0]; i < min(lost[1], lost[0]+10); i++ {
				x.scrapes[i] = x.draw(random, (x.scrapes[i].time-begin.UnixMilli())/period, slices.Concat(x.kinds, x.rare), random.IntN(3))
				late = append(late, x.run(t, i, i+1))
			}
		}
	}
	random.Shuffle(len(late), func(i, j int) { late[i], late[j] = late[j], late[i] })
	drawn, answers := onSeries(random), map[string]*wire.Evaluation{}
	fails := func(expr string) bool {
		answer, err := a.native.Evaluate(t.Context(), over(acrossHoles, expr))
		if err != nil { // which is right only if Prometheus refuses too
			a.checkWorlds(t, expr, a.truth())
			return true
		}
		if earlier := answers[expr]; earlier != nil {
			err = narrows(earlier, answer)
		}
		if err != nil {
			t.Errorf("%s: %v", expr, err)
		}
		answers[expr] = answer
		return err != nil
	}
	drawn = slices.DeleteFunc(drawn, fails)
	for runs := range slices.Chunk(late, 3) {
		a.write(t, wire.Write{Runs: runs})
		drawn = slices.DeleteFunc(drawn, fails)
	}
}

func TestAJoinCountsAHoleOnceHoweverManyPartnersAreKnown(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.declareAll(t, slurm("head", "ayr", "slurm"), slurm("silent", "bern", "slurm"))
	a.scrapes(t, "head", "slurm", 1, accounts(t), accounts(t, "cms=1"), accounts(t, "cms=1", "atlas=2", "lhcb=3"))
	a.expectMinutes(t, map[string]string{
		`count(jobs{site="bern"} * on (account) jobs{site="ayr"})`:                      ": - 0..3? 0..3? 0..3?",
		`count(jobs{site="bern"} * on (account) group_left (machine) jobs{site="ayr"})`: ": - 0..3? 0..3? 0..3?",
	})
}

// In minute 2 one partner is certain and one in doubt. Were both there, only a certain other side would make that an error.
func TestAJoinAllowsEveryPartnerThatItWouldNotRefuse(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.declareAll(t, slurm("head", "ayr", "slurm"), slurm("late", "bern", "slurm"), slurm("silent", "cork", "slurm"))
	a.scrapes(t, "head", "slurm", 1, accounts(t, "cms=1"), accounts(t, "cms=1"), accounts(t, "cms=1"))
	answers := map[string]*wire.Evaluation{}
	for _, expr := range []string{
		`group(jobs{site="cork"}) * on () jobs{site!="cork"}`,
		`count(group(jobs{site="cork"}) * on () group_left (account) jobs{site!="cork"})`,
		`count(vector(1) * on () group_left (account) (jobs{site="bern"} and on () jobs{site="cork"}))`,
		`vector(1) * on () (jobs{site="ayr"} or jobs{site="bern"} and on () jobs{site="cork"})`,
		`label_replace(max by (account) (jobs{site="ayr"} or jobs{site="bern",account!="cms"} and on () jobs{site="cork"}), "account", "", "", "")`,
	} {
		answers[expr] = nil
	}
	askAll := func() {
		for expr, earlier := range answers {
			answer, err := a.native.Evaluate(t.Context(), wire.Expression{Expr: expr, Time: *minuteAt(3) - 1})
			if answers[expr] = answer; err == nil && earlier != nil {
				err = narrows(earlier, answer)
			}
			if err != nil {
				t.Errorf("%s: %v", expr, err)
			}
		}
	}
	askAll()
	late := accounts(t, "atlas=2", "lhcb=3")
	a.scrapes(t, "late", "slurm", 1, late, late, late)
	askAll()
}
