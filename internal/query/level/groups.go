package level

import (
	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// groupRoom is what a day needs for the chains of its groups.
type groupRoom struct {
	midnight int64
	// inside has the panes' times that lie inside the day, from some index on.
	inside    []int64
	firstTime int
	onHours   bool // all of them
	// stops has the slots of the day at which its panes begin and end, from some pane on.
	stops     []int
	firstPane int

	counter counter
	hours   [24]dayfile.Hour
	areas   [][]exact.Sum // of each share, before each stop
	levels  []*vector.Sums
	changes [][]float64 // of each share's number of chains, by slot
}

func (d *day) addGroups() error {
	if len(d.cover.Groups) == 0 {
		return nil
	}
	d.findStops()
	for _, g := range d.cover.Groups {
		if err := d.cover.Use(g, func(file *dayfile.Group) error { return d.addGroup(g, file) }); err != nil {
			return err
		}
	}
	return nil
}

func (d *day) findStops() {
	if d.Empty() {
		return
	}
	p := &d.panes
	d.midnight, d.firstPane = model.Floor(d.From, model.Day), p.paneOf(d.From/d.period)
	origin, end := d.midnight/d.period, d.To/d.period
	d.stops = append(d.stops[:0], int(d.From/d.period-origin))
	for cut := d.firstPane + 1; p.cuts[cut] < end; cut++ {
		d.stops = append(d.stops, int(p.cuts[cut]-origin))
	}
	d.stops = append(d.stops, int(end-origin))

	d.firstTime, d.onHours = int(p.timeOf[d.firstPane]), true
	if p.times[d.firstTime] <= d.midnight {
		d.firstTime++
	}
	last := d.firstTime
	for ; last < len(p.times) && p.times[last] < d.midnight+model.Day; last++ {
		d.onHours = d.onHours && p.times[last]%model.Hour == 0
	}
	d.inside = p.times[d.firstTime:last]
}

func (d *day) addGroup(g *view.Group, file *dayfile.Group) error {
	if d.Empty() {
		return d.keepChains(g, file)
	}
	if d.sumsLanes(g, file) {
		return d.addSummed(g, file)
	}
	for _, step := range [...]func(*day, *view.Group, *dayfile.Group) error{
		(*day).fetch, (*day).addLevels, (*day).addStanding, (*day).countPanes, (*day).countLanes, (*day).keepChains,
	} {
		if err := step(d, g, file); err != nil {
			return err
		}
	}
	return nil
}

// fetch reads together all that is needed of a group, apart from its lanes.
func (d *day) fetch(g *view.Group, file *dayfile.Group) error {
	hourly, counted := g.Totalled && d.onHours && len(d.inside) > 0, !g.Totalled || !d.onHours || d.lacks(0) || d.lacks(1)
	wanted := make([]dayfile.Record, 0, 4)
	for r, needed := range [...]bool{
		dayfile.HoursRecord: hourly, dayfile.PresenceRecord: counted,
		dayfile.TotalsRecord: g.Totalled && (!d.onHours || d.curved), dayfile.ChainsRecord: d.kind != plain || !file.Entry().HasTotals,
	} {
		if needed {
			wanted = append(wanted, dayfile.Record(r))
		}
	}
	err := file.Fetch(wanted)
	if err == nil && hourly {
		err = file.Hours(&d.hours)
	}
	if err == nil && counted {
		err = d.counter.open(file)
	}
	return err
}

// addLevels adds the levels of a group's chains to the curves, or else their areas to the panes.
func (d *day) addLevels(g *view.Group, file *dayfile.Group) error {
	switch {
	case d.shares[0].Across == model.AcrossCount:
		return nil
	case !d.curved:
		return d.addAreas(g, file)
	case g.Totalled:
		took(ByTotalsOfSlots)
		return file.AddLevels(d.builders[g.Shares[0]].slots(d.period).column(sure), d.stops[0])
	}
	took(ByLanesOfSlots)
	d.levels = d.levels[:0]
	for i := range d.builders {
		d.levels = append(d.levels, d.builders[i].slots(d.period).column(sure))
	}
	defer clear(d.levels)
	return tile.AddChainLevels(file, g.Shares, d.stops[0], d.levels)
}

func (d *day) addAreas(g *view.Group, file *dayfile.Group) (err error) {
	d.areas = buffers.Sized(d.areas, len(d.shares))
	from, to := 0, len(d.shares)
	if g.Totalled {
		from, to = int(g.Shares[0]), int(g.Shares[0])+1
	}
	for share := from; share < to; share++ {
		d.areas[share] = zeroed(d.areas[share], len(d.stops))
	}
	switch {
	case !g.Totalled:
		took(ByLanes)
		err = tile.AddChainAreas(file, g.Shares, d.stops, d.areas)
	case !d.onHours:
		took(ByTotals)
		err = file.AreasBefore(d.areas[from], d.stops)
	case len(d.inside) == 0:
		took(ByDays)
		d.areas[from][1] = file.Entry().Area()
	default:
		took(ByHours)
		d.addHours(d.sums[from].column(&d.panes, sure)[d.firstPane:])
		return nil
	}
	for share := from; share < to && err == nil; share++ {
		sums, before := d.sums[share].column(&d.panes, sure)[d.firstPane:], d.areas[share]
		for i := range before[1:] {
			grow(&sums[i], before[i+1].Add(before[i].Neg()))
		}
	}
	return err
}

// addHours adds the hours' areas to the day's panes.
func (d *day) addHours(sums []exact.Sum) {
	slots := int(model.Hour / d.period)
	hour := d.stops[0] / slots
	for i, end := range d.stops[1:] {
		for ; hour*slots < end; hour++ {
			grow(&sums[i], d.hours[hour].Area)
		}
	}
}

// addStanding adds to the curves of a count or a mean how many of a group's lanes are in a chain.
func (d *day) addStanding(g *view.Group, file *dayfile.Group) error {
	if !d.curved || d.shares[0].Across == model.AcrossSum {
		return nil
	}
	begins, firsts, lengths, err := file.ChainSlots()
	if err != nil {
		return err
	}
	origin, steps := int64(d.stops[0]), d.Length()/d.period
	d.changes = buffers.Sized(d.changes, len(d.shares))
	for i := range d.changes {
		d.changes[i] = d.changes[i][:0]
	}
	for lane, share := range g.Shares {
		for i := begins[lane]; i < begins[lane+1] && share >= 0; i++ {
			if from, to := max(firsts[i]-origin, 0), min(firsts[i]+lengths[i]-origin, steps); from < to {
				changes := filled(&d.changes[share], int(steps)+1)
				changes[from], changes[to] = changes[from]+1, changes[to]-1
			}
		}
	}
	d.addChanges()
	return nil
}

// addChanges adds the changes up, to how many sources have a stored level in each slot.
func (d *day) addChanges() {
	k := complete
	if d.shares[0].Across == model.AcrossCount { // a count is a sum of ones
		k = sure
	}
	for share, changes := range d.changes {
		var sum int64 // adding floats would wait four cycles for each
		for i, change := range changes {
			sum += int64(change)
			changes[i] = float64(sum)
		}
		if len(changes) > 0 {
			d.builders[share].slots(d.period).column(k).AddUnits(0, changes[:len(changes)-1], 0)
		}
	}
}

// countPanes adds the number of a group's readings to the sums.
func (d *day) countPanes(g *view.Group, file *dayfile.Group) error {
	switch {
	case g.Totalled && len(d.inside) == 0:
		d.sums[g.Shares[0]].stored[d.firstTime] += file.Entry().Readings
	case g.Totalled && d.onHours:
		stored, passed := d.sums[g.Shares[0]].stored[d.firstTime:], 0
		for hour := range d.hours {
			if passed < len(d.inside) && d.inside[passed] == d.midnight+int64(hour)*model.Hour {
				passed++
			}
			stored[passed] += d.hours[hour].Readings
		}
	default:
		return d.counter.addTo(d.sums, g, d.firstTime, d.inside)
	}
	return nil
}

// lacks tells whether the day may have readings that the count of some source lacks at one end.
func (d *day) lacks(side int) bool { return !d.uncounted[side].Intersect(d.Span).Empty() }

// countLanes adds to each source's count what it lacks of a group.
func (d *day) countLanes(g *view.Group, _ *dayfile.Group) (err error) {
	for side, span := range &d.uncounted {
		if err == nil && d.lacks(side) && span.From < d.counter.end() && span.To > d.counter.Start {
			err = d.counter.complete(d.Counts[d.first:], side, g)
		}
	}
	return err
}

// keepChains gathers those of a group, unless its sources are plain.
func (d *day) keepChains(g *view.Group, file *dayfile.Group) error {
	if d.kind == plain {
		return nil
	}
	return file.Chains(func(lane int, chains []model.Chain) {
		if g.Shares[lane] >= 0 {
			d.chains[g.Columns[lane]] = append(d.chains[g.Columns[lane]], chains...)
		}
	})
}
