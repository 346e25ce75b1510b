package cli

import (
	"fmt"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/feed/agent"
	"github.com/lacuna-archive/lacuna/internal/feed/pool"
	"github.com/lacuna-archive/lacuna/internal/feed/relay"
	"github.com/lacuna-archive/lacuna/wire"
)

// configurePools gives the relay each --pool, and has it pass their labels on.
func (c *relayCmd) configurePools(cfg *relay.Config) error {
	cfg.PassLabels, cfg.RunCommand = slices.Clip(c.PassLabel), agent.Output
	for _, spec := range c.Pool {
		p, err := pool.Parse(spec)
		if err == nil {
			err = checkNames(c.Site, wire.PoolMachine(p.Name, c.Site), p.Labels, nil)
		}
		clash := slices.IndexFunc(cfg.Pools, func(other pool.Pool) bool { return other.Name == p.Name || other.Overlaps(&p) })
		switch {
		case err != nil:
			return fmt.Errorf("--pool %s: %w", spec, err)
		case clash >= 0:
			return fmt.Errorf("--pool %s: give it another name than the pool %s, and another value for one of its labels", spec, cfg.Pools[clash].Name)
		case p.Command == "" && len(c.Sender) == 0:
			return fmt.Errorf("--pool %s: say where its roster comes from, with --sender or a last option command=COMMAND", spec)
		}
		for _, name := range slices.Sorted(maps.Keys(p.Labels)) {
			if c.Label[name] != "" {
				return fmt.Errorf("--pool %s: leave out --label %s, since the members' own label tells which are in the pool", spec, name)
			}
			if !slices.Contains(cfg.PassLabels, name) {
				cfg.PassLabels = append(cfg.PassLabels, name)
			}
		}
		cfg.Pools = append(cfg.Pools, p)
	}
	return nil
}
