package chaos

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/cli"
	"github.com/lacuna-archive/lacuna/internal/feed/movein"
	"github.com/lacuna-archive/lacuna/internal/feed/movein/origin"
	"github.com/lacuna-archive/lacuna/internal/feed/relay"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/model"
)

// keep stores a request in the Prometheus itself.
func (p *prometheus) keep(s scrape) {
	for _, series := range s.series {
		p.kept.Add(series.ToLabels(new(labels.NewScratchBuilder(0)), nil), origin.Sample{Time: s.time, Value: series.Samples[0].Value})
	}
}

// copyHistory copies what a relay's first Prometheus has, with the relay's flags. It is interrupted after some time,
// and may fail beside faults. The relay has the same samples, wherever they are on their way.
func (f *federation) copyHistory(p *feeder, patience time.Duration) {
	if p.machines == nil {
		return
	}
	cfg := relay.Config{MachineLabel: "instance", Interval: client.Duration(step)}
	if label := p.flags["pass-label"]; label != "" {
		cfg.PassLabels = []string{label}
	}
	var selectors []string
	args := p.prepare(&cli.Console{}, nil)
	for flag := range slices.Chunk(args[slices.Index(args, "--metric"):], 2) {
		if flag[0] == "--series" {
			selectors = append(selectors, flag[1])
			continue
		}
		rule, err := relay.ParseRule(flag[1])
		f.must(err)
		cfg.Rules = append(cfg.Rules, rule)
	}
	selected, err := selection.ParseAll(selectors)
	f.must(err)
	cfg.Series, f.correcting = append(selected, relay.Parts(cfg.Rules)...), true
	for _, m := range p.machines {
		if s := m.source(heldJobs); s.hasBegun() {
			s.excuse(unclear, "a copy may bring the time before its sum was added", model.Span{From: m.life.From, To: s.begun.Load()})
		}
	}
	begin := f.beginOfCopy(p)
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	summary, err := movein.Copy(ctx, &p.senders[0].kept, f.admin, movein.Options{
		Relay: cfg, Site: p.site, Labels: map[string]string{"rack": p.rack()}, From: begin, To: now(),
		Progress: func(string, int64) func(int64) { return func(int64) {} },
	})
	f.log.note("copy: %+v, %v", summary, err)
}

// beginOfCopy leaves out the time before a move, unless the archive has the machines at their old site alone. The copy must find that out.
func (f *federation) beginOfCopy(p *feeder) int64 {
	if !p.hasMoved() {
		return p.moved
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	listing, err := f.admin.Machines(ctx, client.MatchMachines("e1", "e2"))
	if err == nil && len(termsByName(listing)) == 2 && !slices.ContainsFunc(listing.Machines, func(m client.Machine) bool { return m.Site == p.site }) {
		return 0
	}
	return p.moved
}
