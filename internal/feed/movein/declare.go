package movein

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/listings"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model"
)

// machinesAtOnce keeps a declaration, and the URL of a listing, within what proxies take.
const machinesAtOnce = 100

// declare gives all that the survey has found of some machines a place in the archive.
func (j *job) declare(ctx context.Context, machines []*machine) error {
	for some := range slices.Chunk(machines, machinesAtOnce) {
		if err := j.lookUpMachines(ctx, some...); err != nil {
			return err
		}
	}
	for _, step := range []func(context.Context, *machine) error{j.checkNotMoved, j.plan} {
		for _, m := range machines {
			if err := step(ctx, m); err != nil {
				return err
			}
		}
	}
	return j.declareAll(ctx, machines)
}

// declareAll submits the plans at once, so that no total has only some of the machines. If that is refused, it finds out for whose sake.
func (j *job) declareAll(ctx context.Context, machines []*machine) error {
	err := j.submit(ctx, machines...)
	refusal, _ := errors.AsType[*client.Error](err)
	if half := len(machines) / 2; half > 0 && (isRefusal(err) || refusal != nil && refusal.Status == http.StatusRequestEntityTooLarge) {
		return cmp.Or(j.declareAll(ctx, machines[:half]), j.declareAll(ctx, machines[half:]))
	}
	for attempt := 0; isRefusal(err) && machines[0].refusal == nil; attempt++ {
		m, before := machines[0], machines[0].listed
		if err := j.lookUpMachines(ctx, m); err != nil {
			return err
		}
		if attempt == rivalries || reflect.DeepEqual(before, m.listed) { // nobody has got ahead of the copy
			m.refusal = err
		}
		if err := j.plan(ctx, m); err != nil {
			return err
		}
		err = j.submit(ctx, m)
	}
	return err
}

// isRefusal tells whether the archive has refused a declaration for what it says of some machine.
func isRefusal(err error) bool {
	return client.HasCode(err, client.CodeConflict) || client.HasCode(err, client.CodeInvalid)
}

func aboutToken(err error) error {
	if client.HasCode(err, client.CodeForbidden) {
		return errors.New("a copy declares machines in the past, which takes an administrator's token: give that with --token-file")
	}
	return err
}

func (j *job) list(ctx context.Context, match string) ([]client.Machine, error) {
	listing, err := j.archive.Machines(ctx, match)
	if client.HasCode(err, client.CodeNoMatch) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return listing.Machines, nil
}

func (j *job) nameAtSite(m *machine) string { return spool.NameAtSite(m.given, j.Site) }

// lookUpMachines finds the names and the terms of some machines. A name that has never been at the site is another machine's.
func (j *job) lookUpMachines(ctx context.Context, machines ...*machine) error {
	var names []string
	for _, m := range machines {
		names = append(names, regexp.QuoteMeta(m.given))
	}
	listed, err := j.list(ctx, fmt.Sprintf("{machine=~%q}", "("+strings.Join(names, "|")+")(@.*)?"))
	terms := map[string][]client.Machine{}
	for _, term := range listed {
		terms[term.Name] = append(terms[term.Name], term)
	}
	names = slices.DeleteFunc(slices.Sorted(maps.Keys(terms)), func(name string) bool { return !slices.ContainsFunc(terms[name], j.isHere) })
	for _, m := range machines {
		m.name, m.namesakes = m.given, nil
		if other := j.nameAtSite(m); !slices.Contains(names, m.given) && (terms[m.given] != nil || slices.Contains(names, other)) {
			m.name, m.elsewhere = other, terms[m.given]
		}
		m.declared, m.listed = terms[m.name], terms[m.name]
		for _, name := range names {
			if name != m.name && strings.HasPrefix(name, m.given+"@") {
				m.namesakes = append(m.namesakes, terms[name])
			}
		}
	}
	return err
}

func (j *job) submit(ctx context.Context, machines ...*machine) error {
	declaration := client.Declaration{Backdate: true}
	var members []*machine
	for _, m := range machines {
		members = append(members, m.family()...)
	}
	for _, m := range members {
		for _, i := range slices.Sorted(maps.Keys(m.changes)) {
			declaration.Machines = append(declaration.Machines, m.changes[i])
		}
	}
	if len(declaration.Machines) > 0 && !j.DryRun {
		if _, err := j.archive.Declare(ctx, declaration); err != nil {
			return err
		}
	}
	for _, m := range members {
		clear(m.changes)
	}
	return nil
}

// declareUnscraped makes a hole for each metric that comes between a target's scrapes, as a relay does. The scrapes
// would show it as certainly absent.
func (j *job) declareUnscraped(ctx context.Context, o *outlet, metrics map[string]bool) error {
	if len(metrics) == 0 || len(o.homes) == 0 {
		return nil
	}
	j.declaring.Lock()
	defer j.declaring.Unlock()
	address := maps.Clone(o.life.Labels) // such a series may lack any other label
	maps.DeleteFunc(address, func(name, _ string) bool { return name != "job" && name != "instance" })
	for metric := range metrics {
		spans := map[string]model.Span{}
		for _, h := range o.homes {
			if listings.Allows(h.Target.Profile...)(metric) || h.addedTo == nil && !listings.Answers(o.stream.Target, metric) {
				spans[h.name] = hull(spans[h.name], h.span)
			}
		}
		for of, span := range spans {
			name, stream := selection.ReportName(of, metric), o.stream
			if slices.Contains(o.unscraped, name) {
				continue
			}
			stream.Target = &client.Target{Labels: address, Profile: []client.Rule{{Metric: metric}}}
			stream.Period, stream.Hold, stream.Interval = o.homes[0].Period, o.homes[0].Hold, o.homes[0].Interval
			o.machine.cover(name, stream, span, span.To != model.Forever)
			o.unscraped = append(o.unscraped, name)
		}
	}
	return j.submit(ctx, o.machine)
}

// declareSummed declares the labels of a sum's parts, before any sum of them is written.
func (j *job) declareSummed(ctx context.Context, o *outlet, summed *client.Summed) (err error) {
	for _, h := range o.homes {
		if all, more := h.Summed.With(summed); summed != nil && more && err == nil {
			h.Summed, err = all, j.amend(ctx, h, client.Stream{Summed: all})
		}
	}
	return err
}

// declarePaces shortens the interval of each source that the old archive has at a faster pace. Its holes may hide so many more readings.
func (w *window) declarePaces(ctx context.Context) error {
	for h, pace := range w.paces {
		if interval := max(client.Duration(h.slot(pace)), h.Period); interval < h.Interval {
			if err := w.amend(ctx, h, client.Stream{Interval: interval}); err != nil {
				return err
			}
			h.Interval = interval
		}
	}
	return nil
}

func (j *job) amend(ctx context.Context, h *home, change client.Stream) error {
	if j.DryRun {
		return nil
	}
	_, err := j.archive.Declare(ctx, client.Declaration{
		Backdate: true, Machines: []client.Machine{{Name: h.machine, Term: h.term, Streams: map[string]client.Stream{h.name: change}}},
	})
	return err
}
