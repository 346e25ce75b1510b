package dayfile

import (
	"sort"
	"sync/atomic"
	"weak"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
)

// sharedLevels has the first records of a section's groups, from when a scan has read them until the next collection of garbage.
type sharedLevels [][levelRecords]atomic.Pointer[piece]

// Share has [Group.Fetch] share the records that need no head with other scans, until the next Open. That pays only for
// days that many questions want.
func (g *Group) Share() { g.shares = true }

func (g *Group) sharedRecords() *[levelRecords]atomic.Pointer[piece] {
	s := g.file.section(g.entry.Metric)
	entries := *s.entries.Load()
	var all *sharedLevels
	if levels := s.levels.Load(); levels != nil {
		all = levels.Value()
	}
	if all == nil {
		all = new(make(sharedLevels, len(entries)))
		s.levels.Store(new(weak.Make(all)))
	}
	return &(*all)[sort.Search(len(entries)-1, func(i int) bool { return entries[i].head.at >= g.entry.head.at })]
}

// fetchShared is Fetch for records that need no head. It shares only those that are sound.
func (g *Group) fetchShared(wanted []Record) error {
	shared, missing := g.sharedRecords(), make([]Record, 0, levelRecords)
	for _, r := range wanted {
		if p := shared[r].Load(); p != nil {
			g.pieces = append(g.pieces, *p)
		} else {
			missing = append(missing, r)
		}
	}
	if err := g.fetch(missing); err != nil {
		return err
	}
	for _, r := range missing {
		b, err := g.Bytes(r)
		if err != nil {
			return err
		}
		if len(b) > 0 {
			own := append(make([]byte, 0, len(b)+crcSize+vector.Overrun), b[:len(b)+crcSize]...)
			shared[r].Store(&piece{g.entry.body.at + g.endOf(r-1), own})
		}
	}
	return nil
}
