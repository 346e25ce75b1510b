package catalog

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strings"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Limits on what may be declared.
const (
	maxValueBytes = 1024
	maxLabels     = 64
	maxStreams    = 1024
	maxMetrics    = 100_000
	MaxSites      = 20_000
	maxPeriod     = 366 * wire.Day
	maxTerms      = 1000 // that are kept of one machine
	maxTerm       = 1_000_000_000
)

var labelName = regexp.MustCompile(`^[a-zA-Z_][a-zA-Z0-9_]{0,254}$`)

// Validate checks all of a declaration that does not depend on the inventory.
func Validate(d *wire.Declaration) error {
	if d.Machines == nil {
		return wire.Invalidf(`the declaration has no "machines" list`)
	}
	seen := make(map[string]int, len(d.Machines)) // the last term
	for i := range d.Machines {
		m := &d.Machines[i]
		if err := wire.CheckName("name", m.Name); err != nil {
			return wire.Invalidf("machine at index %d: %v", i, err)
		}
		if before, twice := seen[m.Name]; twice && (before == 0 || m.Term <= before) {
			return wire.Invalidf("machine %q is declared twice; merge its entries, or give them terms in order", m.Name)
		}
		seen[m.Name] = m.Term
		if err := validateMachine(m); err != nil {
			return wire.Invalidf("machine %q: %v", m.Name, err)
		}
	}
	return firstError(validateRestored(d), validateWaits(d), validateRefused(d), validateSpool(d.Spool))
}

// maxFeederBytes keeps a feeder within what [Machine.size] counts for a term.
const maxFeederBytes = 64

func validateMachine(m *wire.Machine) error {
	if len(m.Labels) > maxLabels {
		return fmt.Errorf("it has %d labels, limit %d; drop some", len(m.Labels), maxLabels)
	}
	if err := firstError(
		wire.CheckText("site", m.Site, wire.MaxNameBytes),
		wire.CheckText("feeder", m.Feeder, maxFeederBytes),
		checkTime("start", m.Start),
		checkTime("end", m.End),
		checkTime("unheard", m.Unheard),
	); err != nil {
		return err
	}
	if err := firstError(validateTerm(m), validateCorrections(m)); err != nil {
		return err
	}
	for name, value := range m.Labels {
		if name == SiteLabel || name == MachineLabel {
			return errReserved(name)
		}
		if err := validateLabel(name, value); err != nil {
			return err
		}
	}
	for metric, s := range m.Streams {
		if err := firstError(wire.CheckName("the metric's name", metric), validateStream(s), validateSummed(s.Summed), validateTarget(metric, s)); err != nil {
			return fmt.Errorf("stream %.60q: %w", metric, err)
		}
	}
	return nil
}

func errReserved(label string) error {
	return fmt.Errorf("the label name %.60q is reserved; choose another", label)
}

func validateLabel(name, value string) error {
	switch {
	case strings.HasPrefix(name, "__"):
		return errReserved(name)
	case !labelName.MatchString(name):
		return fmt.Errorf("%.60q is no label name; use up to %d letters, digits and _, not starting with a digit", name, wire.MaxNameBytes)
	}
	if err := wire.CheckText("the value", value, maxValueBytes); err != nil {
		return fmt.Errorf("label %s: %w", name, err)
	}
	return nil
}

func validateTerm(m *wire.Machine) error {
	switch {
	case m.Term < 0 || m.Term > maxTerm:
		return fmt.Errorf("term must be from 1 to %d", maxTerm)
	case m.Since != nil && m.Term == 0:
		return errors.New(`it has "since" but no "term"; give the number of the term that begins then`)
	case m.Since != nil && m.Term == 1:
		return errors.New(`term 1 has no "since"; give "start"`)
	}
	return checkTime("since", m.Since)
}

func validateStream(s wire.Stream) error {
	lo, hi := limits(s, math.Inf(-1), math.Inf(1))
	switch {
	case s.Period < 0 || s.Period > maxPeriod:
		return fmt.Errorf("period must be from 1ms to %v", maxPeriod)
	case s.Hold < 0 || s.Hold > maxPeriod:
		return fmt.Errorf("hold must be from one period to %v", maxPeriod)
	case s.FormerHold < 0 || s.FormerHold > maxPeriod && int64(s.FormerHold) != untoldFormerHold:
		return fmt.Errorf("former_hold must be from one period to %v", maxPeriod)
	case s.Hold != 0 && s.NoHold:
		return errors.New(`it has both "hold" and "no_hold"; leave one out`)
	case s.Interval < 0 || s.Interval > maxPeriod:
		return fmt.Errorf("interval must be from one period to %v", maxPeriod)
	case math.IsNaN(lo) || math.IsNaN(hi) || math.IsInf(lo, 1) || math.IsInf(hi, -1):
		return errors.New("its limits allow no finite value; give numbers, or leave a side out")
	case lo > hi:
		return fmt.Errorf("min %v is above max %v", lo, hi)
	case !isValue(figure(s.Lowest, 0)) || !isValue(figure(s.Highest, 0)):
		return errors.New("lowest and highest are values that it took; give finite numbers, or leave them out")
	}
	return firstError(
		checkTime(
			"start",
			s.Start,
		),
		checkTime("end", s.End),
		checkTime("history", s.History),
		checkTime("since", s.Since),
		checkTime("waiting", s.Waiting),
		checkTime("given_up", s.GivenUp),
	)
}

func isValue(v float64) bool { return !math.IsNaN(v) && !math.IsInf(v, 0) }

// limits returns a stream's declared limits, or the given ones where it has none.
func limits(s wire.Stream, lo, hi float64) (float64, float64) {
	return figure(s.Min, lo), figure(s.Max, hi)
}

func figure(declared *wire.Float, otherwise float64) float64 {
	if declared == nil {
		return otherwise
	}
	return float64(*declared)
}

func checkTime(what string, t *int64) error {
	switch {
	case t == nil:
	case *t < 0 || *t > model.MaxTime:
		return fmt.Errorf("%s %d is outside the years 1970 to 9999; send Unix milliseconds", what, *t)
	case *t >= 1e9 && *t < 1e10:
		return fmt.Errorf("%s %d looks like seconds; send Unix milliseconds", what, *t)
	}
	return nil
}

func firstError(errs ...error) error {
	for _, err := range errs {
		if err != nil {
			return err
		}
	}
	return nil
}

// CheckCellLabel checks the name of the label that chooses a machine's cell.
func CheckCellLabel(name string) error {
	if name == MachineLabel || strings.HasPrefix(name, "__") || !labelName.MatchString(name) {
		return fmt.Errorf("%.60q is no label that machines can share; name one that a whole region has, such as grid",
			name)
	}
	return nil
}

func one(b bool) int {
	if b {
		return 1
	}
	return 0
}
