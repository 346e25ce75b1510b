package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/lacuna-archive/lacuna/client"
)

// The federation's first machine carries its Config in a label, so that other
// processes need only the archive's address to simulate the same federation.
const (
	firstMachine = "n0000.site000"
	configLabel  = "simulated"
	configFormat = "seed %d machines %d sites %d gaps %g"
	gridsWord    = " grids " // follows, if there are several
	termsWord    = " terms"  // comes last, if machines have second terms

	machinesPerDeclaration = 5000
)

// ErrNoFederation means that the archive holds no simulated federation.
var ErrNoFederation = errors.New("the archive holds no simulated federation; load one with `lacuna sim load`")

// ErrNoHolds means that a level question cannot be judged, because the federation declares no holds.
var ErrNoHolds = errors.New("the federation has no holds, which level questions need; " +
	"run `lacuna sim load` again without --no-holds, or ask with over")

// Signature spells out what determines the federation, apart from its streams.
func (f *Federation) Signature() string {
	s := fmt.Sprintf(configFormat, f.Seed, f.Machines, f.Sites, f.GapsPerWeek)
	if f.Grids > 1 {
		s += gridsWord + strconv.Itoa(f.Grids)
	}
	if f.Terms {
		s += termsWord
	}
	return s
}

// Declare declares the machines of some sites, backdated to their start.
func (f *Federation) Declare(ctx context.Context, c *client.Client, sites []*Site) error {
	for machines := range slices.Chunk(MachinesOf(sites), machinesPerDeclaration) {
		d := client.Declaration{Backdate: true}
		for _, m := range machines {
			d.Machines = append(d.Machines, f.terms(m)...)
		}
		if _, err := c.Declare(ctx, d); err != nil {
			return fmt.Errorf("declaring the simulated machines: %w", err)
		}
	}
	return nil
}

// MachinesOf lists the machines of some sites.
func MachinesOf(sites []*Site) []*Machine {
	var machines []*Machine
	for _, s := range sites {
		machines = append(machines, s.Machines...)
	}
	return machines
}

// Declaration returns what is declared of a machine.
func (f *Federation) Declaration(m *Machine) client.Machine {
	d := client.Machine{
		Name: m.Name, Site: m.Site.Name, Start: &m.Start,
		Labels: map[string]string{}, Streams: map[string]client.Stream{},
	}
	if m.End != Never {
		d.End = &m.End
	}
	for _, name := range LabelNames {
		if value := m.Label(name); value != "" {
			d.Labels[name] = value
		}
	}
	if m.Name == firstMachine {
		d.Labels[configLabel] = f.Signature()
	}
	for src := range f.sourcesOf(m) {
		lo, hi := src.Limits()
		period, hold := src.Metric.terms()
		stream := client.Stream{Period: client.Duration(period), Start: &src.Start, Min: new(client.Float(lo))}
		if !f.NoHolds {
			stream.Hold = client.Duration(hold)
		}
		if period < Period {
			stream.Interval = client.Duration(Period)
		}
		if !math.IsInf(hi, 1) {
			stream.Max = new(client.Float(hi))
		}
		d.Streams[string(src.Metric)] = stream
	}
	return d
}

// Discover rebuilds the federation that an archive was loaded with.
func Discover(ctx context.Context, c *client.Client) (*Federation, error) {
	listing, err := c.Machines(ctx, fmt.Sprintf("{machine=%q}", firstMachine))
	if client.HasCode(err, client.CodeNoMatch) || err == nil && len(listing.Machines) == 0 {
		return nil, ErrNoFederation
	}
	if err != nil {
		return nil, err
	}
	m := listing.Machines[0]
	signature, hasTerms := strings.CutSuffix(m.Labels[configLabel], termsWord)
	signature, grids, _ := strings.Cut(signature, gridsWord)
	cfg := Config{Terms: hasTerms}
	if _, err := fmt.Sscanf(signature+" "+cmp.Or(grids, "1"), configFormat+" %d", &cfg.Seed, &cfg.Machines, &cfg.Sites, &cfg.GapsPerWeek, &cfg.Grids); err != nil {
		return nil, fmt.Errorf("the archive's machine %s is not the simulator's (%w); use another archive", firstMachine, err)
	}
	for _, metric := range knownMetrics {
		stream, declared := m.Streams[string(metric)]
		if stream.Start == nil {
			stream.Start = m.Start
		}
		if declared && stream.Start != nil {
			cfg.Streams = append(cfg.Streams, Stream{metric, *stream.Start})
			cfg.NoHolds = cfg.NoHolds || stream.Hold == 0
		}
	}
	return New(cfg)
}

// Establish returns the federation of cfg or, if the archive already holds one
// that differs only in when it began, that one, so that loading can be repeated.
func Establish(ctx context.Context, c *client.Client, cfg Config) (*Federation, error) {
	wanted, err := New(cfg)
	if err != nil {
		return nil, err
	}
	held, err := Discover(ctx, c)
	if errors.Is(err, ErrNoFederation) {
		return wanted, nil
	}
	if err != nil {
		return nil, err
	}
	if held.Signature() != wanted.Signature() || !slices.Equal(held.metrics(), wanted.metrics()) {
		return nil, fmt.Errorf("the archive already holds another federation (%s, metrics %v); ask for the same, or use an empty archive",
			held.Signature(), held.metrics())
	}
	held.NoHolds = held.NoHolds && cfg.NoHolds // declaring it again gives it holds
	return held, nil
}

func (f *Federation) metrics() []Metric {
	return slices.DeleteFunc(slices.Clone(knownMetrics), func(m Metric) bool {
		_, found := f.Stream(m)
		return !found
	})
}
