package inventory

import (
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// declareMachine returns a machine as an entry of a declaration leaves it. Old is nil for a new one.
func (d *Draft) declareMachine(old *Machine, in *wire.Machine, backdate bool) (*Machine, error) {
	var m Machine
	var inherited *int64 // the default start of new streams
	switch {
	case old != nil:
		if err := checkUnchanged(old, in); err != nil {
			return nil, err
		}
		m = *old
		m.Streams = slices.Clone(old.Streams)
	case in.Site == "" || len(in.Streams) == 0:
		return nil, wire.Invalidf("machine %q is not in the inventory; check the name, or give a site and streams to declare it", in.Name)
	default:
		m = Machine{Name: in.Name, Site: in.Site, Labels: sortedLabels(in.Labels), End: NoEnd}
		inherited = in.Start
	}
	for _, metric := range slices.Sorted(maps.Keys(in.Streams)) {
		if err := d.declareStream(&m, metric, in.Streams[metric], inherited, backdate); err != nil {
			err.Message = fmt.Sprintf("machine %q, stream %q: %s", m.Name, metric, err.Message)
			return nil, err
		}
	}
	if old == nil {
		m.Start = firstEpoch(m.Streams)
		if in.Start != nil {
			m.Start = *in.Start
		}
	}
	if in.End != nil && m.End == NoEnd {
		if err := retire(&m, *in.End); err != nil {
			return nil, err
		}
	}
	return &m, nil
}

func firstEpoch(streams []Stream) int64 {
	first := int64(model.Forever)
	for _, s := range streams {
		first = min(first, s.FirstEpoch)
	}
	return first
}

// sortedLabels leaves out empty values, which matchers cannot tell from absent ones.
func sortedLabels(labels map[string]string) (sorted []Label) {
	for name, value := range labels {
		if value != "" {
			sorted = append(sorted, Label{name, value})
		}
	}
	slices.SortFunc(sorted, func(a, b Label) int { return strings.Compare(a.Name, b.Name) })
	return sorted
}

// checkUnchanged refuses changes to what is fixed about a machine.
func checkUnchanged(old *Machine, in *wire.Machine) error {
	differs := func(declared *int64, known int64, round func(t, period int64) int64) bool {
		return declared != nil && slices.ContainsFunc(old.Streams, func(s Stream) bool {
			return round(*declared, s.Period) != round(known, s.Period)
		})
	}
	var known string
	switch {
	case in.Site != "" && in.Site != old.Site:
		known = fmt.Sprintf("site %q", old.Site)
	case len(in.Labels) > 0 && !slices.Equal(sortedLabels(in.Labels), old.Labels):
		known = "labels " + spellLabels(old.Labels)
	case differs(in.Start, old.Start, model.Floor):
		known = "start " + spell(old.Start)
	case old.End != NoEnd && differs(in.End, old.End, model.Ceil):
		known = "end " + spell(old.End)
	default:
		return nil
	}
	return conflictf("machine %q already has %s, which cannot change; leave the field out, or declare a machine of another name", old.Name, known)
}

func (d *Draft) declareStream(m *Machine, metric string, in wire.Stream, inherited *int64, backdate bool) *wire.Error {
	id := d.metricID(metric)
	source, exists := m.Source(id)
	if !exists {
		if in.Start == nil {
			in.Start = inherited
		}
		if err := d.addStream(m, id, in, backdate); err != nil {
			return err
		}
		source, _ = m.Source(id)
	}
	s := source.Stream
	lo, hi := limits(in, s.Min, s.Max)
	switch {
	case in.Period != 0 && int64(in.Period) != s.Period:
		return conflictf("it already has period %v, which cannot change; declare a metric of another name", wire.Duration(s.Period))
	case in.Start != nil && model.Floor(*in.Start, s.Period) != s.FirstEpoch:
		return conflictf(`it already has start %s, which cannot change; leave it out, or reach further back with "history"`, spell(s.FirstEpoch))
	case lo > s.Min || hi < s.Max:
		return conflictf("it already has limits %v to %v, which may only widen", wire.Float(s.Min), wire.Float(s.Max))
	}
	if err := declareHold(s, int64(in.Hold), backdate || !exists); err != nil {
		return err
	}
	s.Min, s.Max = lo, hi
	s.remember(figure(in.Lowest, noOutliers.Lowest), figure(in.Highest, noOutliers.Highest))
	earliest := s.Start - s.Waiting
	if in.Waiting != nil {
		earliest = min(earliest, model.Floor(*in.Waiting, s.Period))
	}
	if in.History != nil && *in.History < s.Start {
		if !backdate {
			return backdatedf(`its history would begin earlier, which changes answers already given; an administrator may send "backdate": true`)
		}
		s.Start = model.Floor(*in.History, s.Period)
	}
	s.Waiting = max(s.Start-earliest, 0)
	return nil
}

// declareHold gives a stream its hold. That changes the level of any past that the stream has.
func declareHold(s *Stream, hold int64, mayChangePast bool) *wire.Error {
	switch {
	case hold == 0 || hold == s.Hold:
		return nil
	case hold%s.Period != 0:
		return wire.Invalidf("hold %v is no whole number of periods of %v; use a multiple, such as %v",
			wire.Duration(hold), wire.Duration(s.Period), wire.Duration(model.Ceil(hold, s.Period)))
	case s.Hold != 0:
		return conflictf("it already has hold %v, which cannot change", wire.Duration(s.Hold))
	case !mayChangePast:
		return backdatedf(`it has no hold, and one would change answers already given; an administrator may send "backdate": true`)
	}
	s.Hold = hold
	return nil
}

func (d *Draft) addStream(m *Machine, metric uint32, in wire.Stream, backdate bool) *wire.Error {
	period := int64(in.Period)
	switch {
	case period == 0:
		return wire.Invalidf(`a new stream needs a period, such as "30s"`)
	case m.End != NoEnd:
		return conflictf("the machine is retired and takes no new streams; declare a machine of another name")
	case len(m.Streams) == maxStreams:
		return wire.Invalidf("a machine may have %d streams; spread them over several machines", maxStreams)
	}
	start := model.Floor(d.now, period) + period
	if in.Start != nil {
		start = model.Floor(*in.Start, period)
	}
	if start < d.now && !backdate {
		return backdatedf(`its first slot begins at %s, in the past, which would falsify answers already given; leave start out, or have an administrator send "backdate": true`, spell(start))
	}
	lo, hi := limits(in, math.Inf(-1), math.Inf(1))
	m.Streams = append(m.Streams, Stream{Metric: metric, Period: period, Start: start, FirstEpoch: start, End: NoEnd, Min: lo, Max: hi})
	return nil
}

func retire(m *Machine, end int64) error {
	lived := false
	for i := range m.Streams {
		s := &m.Streams[i]
		s.End = max(model.Ceil(end, s.Period), s.Start)
		lived = lived || model.Ceil(end, s.Period) >= s.Start
	}
	if !lived {
		return wire.Invalidf("machine %q: end %s is before its start %s; give a later end", m.Name, spell(end), spell(m.Start))
	}
	m.End = end
	return nil
}

func spell(t int64) string {
	return fmt.Sprintf("%d (%s)", t, time.UnixMilli(t).UTC().Format(time.RFC3339Nano))
}

func spellLabels(labels []Label) string {
	pairs := make([]string, len(labels))
	for i, l := range labels {
		pairs[i] = fmt.Sprintf("%s=%q", l.Name, l.Value)
	}
	return "{" + strings.Join(pairs, ",") + "}"
}

func conflictf(format string, args ...any) *wire.Error {
	return wire.Errorf(http.StatusConflict, wire.CodeConflict, format, args...)
}

func backdatedf(format string, args ...any) *wire.Error {
	return wire.Errorf(http.StatusConflict, wire.CodeBackdated, format, args...)
}
