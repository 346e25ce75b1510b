package expr

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/internal/query/render"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// declared has an inventory, and ends an evaluation at its first native question.
type declared struct {
	emptyArchive
	snapshot *inventory.Snapshot
	*asked
}

// asked is the grouping of a question, and whether each source is a series.
type asked struct {
	by        []string
	ofSources bool
}

var errAsked = errors.New("asked")

func (a declared) Current() *inventory.Snapshot { return a.snapshot }

func (a declared) Answer(_ context.Context, r query.Request) (*wire.Answer, error) {
	a.by = r.By
	return nil, errAsked
}

func (a declared) Cells(_ context.Context, r query.Request, _ func(*render.Answer) error) error {
	a.by, a.ofSources = r.By, true
	return errAsked
}

// firstQuestion returns an expression's first native question about some machines.
func firstQuestion(t *testing.T, text string, machines []wire.Machine, at int64) *asked {
	t.Helper()
	nodes := []placement.Node{{Name: "a", State: placement.Active}, {Name: "b", State: placement.Active}, {Name: "c", State: placement.Active}}
	base := inventory.Empty().Apply(inventory.Found("test", nodes, placement.NoHorizon))
	draft := base.Draft(at)
	if err := draft.Declare(&wire.Declaration{Backdate: true, Machines: machines}); err != nil {
		t.Fatal(err)
	}
	archive := declared{emptyArchive{t}, base.Apply(base.With(draft.Change())), new(asked)}
	e, _ := Parse(t.Context(), text)
	engine := Engine{Archive: archive, Inventory: archive, Now: time.Now}
	if _, err := engine.Evaluate(t.Context(), Request{Expr: e, At: Instant(at)}); !errors.Is(err, errAsked) {
		t.Fatal(err)
	}
	return archive.asked
}

const someDay = 20_000 * model.Day

func withJobs(name, site string) wire.Machine {
	streams := map[string]wire.Stream{"jobs": {Period: wire.Minute, Hold: wire.Minute}}
	return wire.Machine{Name: name, Site: site, Start: new(int64(someDay)), Streams: streams}
}

func TestWithoutAsksForNoMoreNamesThanAMachineHas(t *testing.T) {
	var machines []wire.Machine
	for i := range 100 {
		machines = append(machines, withJobs(fmt.Sprint("m", i), "ayr"))
		machines[i].Labels = map[string]string{fmt.Sprint("job", i): "x"}
	}
	if by := firstQuestion(t, "sum without (machine) (jobs)", machines, someDay+model.Hour).by; len(by) > 65 {
		t.Errorf("it groups by %d labels", len(by))
	}
}

// Comparing every term with every other, for each source, would take minutes.
func TestTheLabelsThatChangeAreFoundAmongVeryManyTerms(t *testing.T) {
	var machines []wire.Machine
	for i := range 10 {
		m := withJobs(fmt.Sprint("m", i), "ayr")
		for m.Term = 1; m.Term <= 1000; m.Term++ {
			m.Labels = map[string]string{"version": fmt.Sprint(m.Term)}
			for j := range 63 {
				m.Labels[fmt.Sprint("label", j)] = "x"
			}
			machines, m.Since = append(machines, m), new(someDay+int64(m.Term)*model.Hour)
		}
	}
	if by := firstQuestion(t, "sum without (site) (jobs)", machines, someDay+model.Hour).by; !slices.Equal(by, []string{"machine", "version"}) {
		t.Errorf("it groups by %v", by)
	}
}

func TestNoAggregationIsAskedForByVeryManyNames(t *testing.T) {
	m, names := withJobs("m", "ayr"), []string{}
	var machines []wire.Machine
	for m.Term = 1; m.Term <= 100; m.Term++ {
		names = append(names, fmt.Sprint("job", m.Term))
		m.Labels = map[string]string{names[m.Term-1]: "x"}
		machines, m.Since = append(machines, m), new(someDay+int64(m.Term)*model.Hour)
	}
	for _, text := range []string{
		"sum(max_over_time(jobs[9d]))", "sum without (site) (jobs)", "sum by (" + strings.Join(names, ",") + ") (jobs)",
	} {
		archive := firstQuestion(t, text, machines, someDay+9*model.Day)
		if !archive.ofSources {
			t.Errorf("%.40s: the groups have %d labels", text, len(archive.by))
		}
	}
}
