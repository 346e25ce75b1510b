package scan

import "github.com/lacuna-archive/lacuna/model"

// A site that is cut off, or a range in the future, has many sources of which nothing is known from
// some time on. They differ only in period and limits, so those that are alike are folded in one pass.

// silence is what such sources have in common.
type silence struct {
	row    uint8
	from   int // the first bucket
	period int64
	limits model.Limits
}

// shortSilence is the most buckets that are not worth sharing.
const shortSilence = 3

// silentFrom returns the first of the buckets that lie wholly in a source's last tail, if they are worth sharing.
func (f *folder) silentFrom(s *source) int {
	g, since := &f.grid, max(s.Start, s.timeline.Tail().From)
	if s.End < g.To || since > g.From+int64(g.Buckets-1-shortSilence)*g.Step {
		return g.Buckets
	}
	return int((max(since-g.From, 0) + g.Step - 1) / g.Step)
}

// allSilent sets some sources aside whole, if nothing is known of any of them.
func (f *folder) allSilent(sources []source, rows []uint8) bool {
	for i := range sources {
		if f.silentFrom(&sources[i]) > 0 {
			return false
		}
	}
	for i := range sources {
		f.noteSilence(&sources[i], rows[i])
	}
	return true
}

// noteSilence sets aside the buckets from silentFrom on, and returns the first.
func (f *folder) noteSilence(s *source, row uint8) int {
	from := f.silentFrom(s)
	if from == f.grid.Buckets {
		return from
	}
	if f.silences == nil {
		f.silences = map[silence]int{}
	}
	f.silences[silence{row, from, s.Period, s.limits}]++
	return from
}

// addSilences adds the buckets that were set aside.
func (f *folder) addSilences() {
	tail := model.Hole{To: model.Forever}
	for k, n := range f.silences {
		cutsSlots := f.grid.cutsSlots(k.period)
		for i := k.from; i < f.grid.Buckets; i++ {
			slots := tail.Counts(k.period, f.grid.bucket(i)).InTail
			f.shared[f.offset+i] = f.shared[f.offset+i] || cutsSlots
			for _, t := range f.targets {
				t.AddSilent(&t.cells[f.cellOf(k.row, i)], slots, k.limits, n)
			}
		}
	}
}
