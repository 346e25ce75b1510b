package spool

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// declare makes the archive know some sources, and learns their start and period from it.
func (s *Spool) declare(ctx context.Context, archive *client.Client, sources []Source) error {
	known, err := s.list(ctx, archive, sources)
	if err != nil {
		return err
	}
	if wanted := s.lacking(known, sources); len(wanted) > 0 {
		if err := s.submit(ctx, archive, wanted); err != nil {
			return err
		}
		if known, err = s.list(ctx, archive, sources); err != nil {
			return err
		}
	}
	return s.change(sources, func(source *Source) {
		machine := known[source.Machine]
		stream, ok := machine.Streams[source.Metric]
		if !ok {
			source.retry = time.Now().Add(retryAfter)
			return
		}
		source.Start = max(model.Floor(*cmp.Or(stream.History, stream.Start, machine.Start), int64(stream.Period)), 1)
		if stream.Period != source.Period {
			s.warnRefused.Do(func() {
				s.cfg.Log.Warn("the source was declared with another period, which holds", "machine", source.Machine, "metric", source.Metric, "period", stream.Period)
			})
			source.Period, source.Next, source.Broken = stream.Period, model.Ceil(source.Next, int64(stream.Period)), true
		}
		if source.keepsEarly() {
			s.warnEarly.Do(func() {
				s.cfg.Log.Warn("readings from before the source's start stay in the spool for a week: to have them saved, an administrator declares the stream's history with lacuna machines apply --backdate",
					"machine", source.Machine, "metric", source.Metric, "start", source.Start, "history", source.first)
			})
		}
	})
}

// list returns the declared machines among those of some sources, and maybe others of the site.
func (s *Spool) list(ctx context.Context, archive *client.Client, sources []Source) (map[string]client.Machine, error) {
	match := fmt.Sprintf("{site=%q}", s.cfg.Site)
	if !slices.ContainsFunc(sources, func(other Source) bool { return other.Machine != sources[0].Machine }) {
		match = fmt.Sprintf("{site=%q,machine=%q}", s.cfg.Site, sources[0].Machine)
	}
	known := map[string]client.Machine{}
	listing, err := archive.Machines(ctx, match)
	if client.HasCode(err, client.CodeNoMatch) {
		return known, nil
	} else if err != nil {
		return nil, err
	}
	for _, machine := range listing.Machines {
		known[machine.Name] = machine
	}
	return known, nil
}

// lacking returns the declarations that add the unknown sources, and widen the others' limits.
func (s *Spool) lacking(known map[string]client.Machine, sources []Source) []client.Machine {
	wanted := map[string]client.Machine{}
	for _, source := range sources {
		limits := s.cfg.Limits[source.Metric]
		stream := client.Stream{Period: source.Period, Min: limits.Min, Max: limits.Max, Start: &source.first}
		declared, machineKnown := known[source.Machine]
		if old, ok := declared.Streams[source.Metric]; ok {
			stream = client.Stream{}
			if old.Min != nil && limits.Min != nil && *limits.Min < *old.Min {
				stream.Min = limits.Min
			}
			if old.Max != nil && limits.Max != nil && *limits.Max > *old.Max {
				stream.Max = limits.Max
			}
			if stream == (client.Stream{}) {
				continue
			}
		}
		machine, ok := wanted[source.Machine]
		if !ok {
			machine = client.Machine{Name: source.Machine, Site: s.cfg.Site, Streams: map[string]client.Stream{}}
		}
		if !machineKnown && (machine.Start == nil || source.first < *machine.Start) {
			machine.Labels, machine.Start = s.cfg.Labels, stream.Start
		}
		machine.Streams[source.Metric] = stream
		wanted[source.Machine] = machine
	}
	return slices.SortedFunc(maps.Values(wanted), func(a, b client.Machine) int { return cmp.Compare(a.Name, b.Name) })
}

// submit declares machines from their first reading on. If that has passed, only an administrator
// may; for anyone else they start now. A machine that the archive will not have is logged and left
// out, so that it does not hold up the others.
func (s *Spool) submit(ctx context.Context, archive *client.Client, machines []client.Machine) error {
	_, err := archive.Declare(ctx, client.Declaration{Machines: machines})
	if client.HasCode(err, client.CodeBackdated) {
		_, err = archive.Declare(ctx, client.Declaration{Machines: machines, Backdate: true})
		if client.HasCode(err, client.CodeBackdated) || client.HasCode(err, client.CodeForbidden) {
			_, err = archive.Declare(ctx, client.Declaration{Machines: startingNow(machines)})
		}
	}
	var refused *client.Error
	if !errors.As(err, &refused) || refused.Status != http.StatusBadRequest && refused.Status != http.StatusConflict {
		return err
	}
	if half := len(machines) / 2; half > 0 {
		return errors.Join(s.submit(ctx, archive, machines[:half]), s.submit(ctx, archive, machines[half:]))
	}
	s.warnRefused.Do(func() {
		s.cfg.Log.Error("the archive refused to declare a machine, whose readings stay in the spool", "machine", machines[0].Name, "error", err)
	})
	return nil
}

func startingNow(machines []client.Machine) []client.Machine {
	machines = slices.Clone(machines)
	for i := range machines {
		streams := map[string]client.Stream{}
		for metric, stream := range machines[i].Streams {
			stream.Start = nil
			streams[metric] = stream
		}
		machines[i].Start, machines[i].Streams = nil, streams
	}
	return machines
}
