package totals

import (
	"math"
	"math/bits"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/query/totals/contour"
	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// maker derives and patches the records of a book from one snapshot. It reuses its memory.
type maker struct {
	snapshot
	tracer
	draft draft
	// unfit has the lanes that have kept a record from being made.
	unfit Lanes

	families division
	each     []*vector.Sums // of the tracer's sums
	cover    view.Cover
	shares   []int16
	own      [tile.MaxColumns]readings // by lane
	// untimed has the lanes whose rows in some file are not the record's.
	untimed          Lanes
	earliest, latest [dayfile.MaxLanes]int32
	changes          []view.Change
	runs             []model.Fact

	proved  []proved
	hashed  []byte
	checker checker
}

// derive returns the record of some lanes in a day, or nil if it finds any unfit. The record shares the cast of a
// neighbour, which may be nil, if it can. If they are one family, and a file has their totals, no reading is read.
func (m *maker) derive(lanes Lanes, families division, midnight int64, limits []model.Limits, neighbour *record, declared *inventory.Snapshot) (_ *record, err error) {
	r := newRecord(lists{summary: summary{midnight: midnight}})
	m.families = families
	m.begin(m.roster.pace, r.day(), families.count())
	r.blind, err = m.blindIn(lanes, r.day(), declared)
	if err == nil {
		err = m.gather(lanes)
	}
	if err != nil || !isEmpty(m.unfit) {
		return nil, err
	}
	m.prefetchHoles(lanes, r.day())
	rank := 0
	for lane := range lanes.All {
		m.turnTo(int(m.indexOf[lane]))
		if !m.trace(r, lane, rank) {
			include(&m.unfit, lane)
			return nil, nil
		}
		rank++
	}
	r.cast = m.castOf(lanes, limits, neighbour)
	if r.cast == nil || !m.fillDraft(r) {
		return nil, nil
	}
	m.draft.finish(r, nil, !isEmpty(m.roster.intricate))
	return r, nil
}

// trace gives the tracer a lane, whose readings have been gathered, for a record. It fails if the lane is unfit.
func (m *maker) trace(r *record, lane, rank int) (ok bool) {
	ok, m.sparse = true, false
	if m.roster.intricate.Has(lane) {
		s := view.Level(&m.roster.sources[lane])
		s.Blind = r.blind.Has(lane)
		ok = m.traceIntricate(rank, m.facts(lane), &s, &m.own[lane])
	} else {
		m.tracePlain(rank, m.facts(lane), &m.own[lane])
	}
	if m.sparse {
		include(&r.sparse, lane)
	}
	return ok && m.levels.Plain()
}

// gather reads what some lanes have in the tracer's day, and within a hold before it.
func (m *maker) gather(lanes Lanes) error {
	m.shares, m.untimed = buffers.Sized(m.shares, len(m.laneAt)), Lanes{}
	for i, lane := range m.laneAt {
		m.shares[i] = -1
		if lanes.Has(int(lane)) {
			m.shares[i] = int16(m.families.familyOf(int(lane)))
			m.own[lane].reset()
		}
	}
	m.each = m.each[:0]
	for i := range m.sums {
		m.each = append(m.each, &m.sums[i])
	}
	m.cover.Begin(&m.Reader, 0, m.shares)
	defer m.cover.End()
	before := model.Span{From: max(m.midnight-m.roster.reach, m.Span().From), To: m.midnight}
	if !before.Empty() {
		err := m.gatherIn(before, m.addLastChains)
		if err != nil {
			return err
		}
	}
	err := m.gatherIn(m.window, m.addGroup)
	for lane := range m.untimed.All {
		if err == nil {
			err = m.gatherTimes(lane)
		}
	}
	return err
}

// gatherIn reads a span that lies in one day.
func (m *maker) gatherIn(span model.Span, addGroup func(*view.Group, *dayfile.Group) error) error {
	err := m.cover.Turn(model.Floor(span.From, model.Day))
	for i := 0; i < len(m.cover.Groups) && err == nil && isEmpty(m.unfit); i++ {
		g := m.cover.Groups[i]
		err = m.cover.Use(g, func(file *dayfile.Group) error { return addGroup(g, file) })
	}
	if err != nil {
		return err
	}
	err = m.cover.EachRun(span, func(column int, whole *model.Fact) {
		run, ok := whole.Within(span)
		if ok && isEmpty(m.unfit) {
			own := &m.own[m.laneAt[column]]
			m.turnTo(column)
			m.addTimes(own, &run)
			m.addStanding(own, &run)
			m.blame(column)
		}
	})
	for column := range m.cover.Walked.All {
		if err != nil || !isEmpty(m.unfit) {
			break
		}
		var runs []model.Fact
		runs, err = m.BareRuns(column, span)
		m.turnTo(column)
		m.addRuns(&m.own[m.laneAt[column]], &m.Sources[column], runs)
		m.blame(column)
	}
	return err
}

// turnTo has the tracer add levels to the family of a column.
func (m *maker) turnTo(column int) { m.levels = &m.sums[m.shares[column]] }

// blame follows the levels of a column. If the sum is no longer a whole number of units, its lane is unfit.
func (m *maker) blame(column int) {
	if !m.sums[m.shares[column]].Plain() {
		include(&m.unfit, int(m.laneAt[column]))
	}
}

func (m *maker) addLastChains(g *view.Group, file *dayfile.Group) error {
	return file.Chains(func(place int, chains []model.Chain) {
		if g.Shares[place] >= 0 {
			own := &m.own[m.laneAt[g.Columns[place]]]
			own.chains = append(own.chains, chains[len(chains)-1])
		}
	})
}

func (m *maker) addGroup(g *view.Group, file *dayfile.Group) error {
	wanted := []dayfile.Record{dayfile.PresenceRecord, dayfile.ChainsRecord, dayfile.TotalsRecord}
	if !g.Totalled {
		wanted = wanted[:2]
	}
	err := file.Fetch(wanted)
	switch {
	case err != nil:
	case g.Totalled:
		err = file.AddLevels(m.each[g.Shares[0]], 0)
	default:
		err = tile.AddChainLevels(file, g.Shares, 0, m.each)
	}
	if err != nil {
		return err
	}
	presence, err := file.Presence()
	if err != nil {
		return err
	}
	presence.Phases(&m.earliest, &m.latest)
	lead := int32((presence.Start%m.width + m.width) % m.width)
	return file.Chains(func(place int, chains []model.Chain) {
		if g.Shares[place] < 0 {
			return
		}
		m.blame(int(g.Columns[place]))
		lane := int(m.laneAt[g.Columns[place]])
		own, earliest, latest := &m.own[lane], m.earliest[place]+lead, m.latest[place]+lead
		own.chains = append(own.chains, chains...)
		if earliest >= int32(m.width) {
			earliest, latest = earliest-int32(m.width), latest-int32(m.width)
		}
		if presence.Width != m.width || latest >= int32(m.width) {
			include(&m.untimed, lane)
			return
		}
		own.add(earliest, latest)
		for i := 0; i < len(chains) && m.roster.intricate.Has(lane); i++ {
			own.addRows(chains[i].Whole(m.width))
		}
	})
}

// gatherTimes finds the rows and phases of a lane afresh, from its readings.
func (m *maker) gatherTimes(lane int) error {
	own := &m.own[lane]
	own.rows, own.phases = own.rows[:0], noPhases
	runs, err := m.BareRuns(int(m.indexOf[lane]), m.window)
	for i := range runs {
		m.addTimes(own, &runs[i])
	}
	return err
}

// largeUnits is the size from which levels are worth a coarser scale, as those that count bytes are.
const largeUnits = 1 << 24

// scaleOf returns the coarsest scale for what the tracer has of some lanes, and for their limits.
func (m *maker) scaleOf(lanes Lanes, limits []model.Limits) scale {
	var s scale
	var size float64
	for i := range m.sums {
		least, greatest := vector.Extremes(m.sums[i].Units)
		s.places, size = max(s.places, m.sums[i].Places()), size+max(greatest, -least)
	}
	eachValue := func(visit func(float64)) {
		var last model.Limits
		for lane := range lanes.All {
			if limits[lane] != last {
				last = limits[lane]
				visit(last.Min)
				visit(last.Max)
			}
		}
		for h := range m.held {
			for _, held := range m.held[h] {
				visit(held.value)
			}
		}
	}
	eachValue(func(v float64) {
		places, _ := exact.Places(v)
		s.places = max(s.places, places)
	})
	if s.places > 0 || size < largeUnits {
		return s
	}
	var union int64
	for i := range m.sums {
		for _, units := range m.sums[i].Units {
			union |= int64(units)
		}
	}
	eachValue(func(v float64) {
		if math.Abs(v) < mostUnits {
			union |= int64(v)
		}
	})
	s.shift = bits.TrailingZeros64(uint64(union))
	return s
}

// mostUnits is more than any level may be, so that floats can add two without rounding.
const mostUnits = 1 << 52

// castOf returns the cast for what the tracer has of some lanes, or nil if any is unfit.
func (m *maker) castOf(lanes Lanes, limits []model.Limits, neighbour *record) *cast {
	s := m.scaleOf(lanes, limits)
	if neighbour != nil && neighbour.lanes == lanes && neighbour.scale == s && neighbour.families == m.families && m.suits(neighbour.cast) {
		return neighbour.cast
	}
	c, unfit := newCast(lanes, s, limits)
	if !isEmpty(unfit) {
		m.unfit = unfit
		return nil
	}
	c.families = m.families
	for rank, lane := range c.laneOf {
		c.widen(rank, m.own[lane].padded())
	}
	return c
}

// suits tells whether a cast's phases cover those that have been gathered, and little more.
func (m *maker) suits(c *cast) bool {
	const slack = 64 // milliseconds
	for rank, lane := range c.laneOf {
		own := m.own[lane].phases
		if !c.covers(rank, own) || !own.none() && c.latest[rank]-c.earliest[rank] > own.latest-own.earliest+slack {
			return false
		}
	}
	return true
}

// fillDraft gives the draft all that the tracer has of a day, for a record that has its cast. It fails if lanes are unfit.
func (m *maker) fillDraft(r *record) (ok bool) {
	d, c, size := &m.draft, r.cast, 0.0
	d.reset(m.pace, c.families.count())
	for i := range m.sums {
		each := exact.Power(c.places - m.sums[i].Places())
		least, greatest := vector.Extremes(m.sums[i].Units)
		size, r.depth = size+max(greatest, -least)*each, r.depth+max(-least, 0)*each/c.unit()
	}
	for family := len(m.sums) - 1; family >= 0; family-- {
		branch := &m.sums[family]
		if size >= contour.Most || !branch.Plain() {
			m.unfit = c.lanes
			return false
		} else if family > 0 {
			m.sums[c.families.parent(family)].AddSums(0, branch, 0, len(branch.Units))
		}
		each := exact.Power(c.places - branch.Places())
		for h := range dayHours {
			own := d.openBranch(family, h)[:d.hourSlots]
			for i, units := range branch.Units[h*d.hourSlots:][:len(own)] {
				own[i] = int64(units*each) >> (c.shift & 63)
			}
		}
	}
	for h := range d.open {
		d.open[h], d.pieces[h], d.held[h] = true, append(d.pieces[h][:0], m.pieces[h]...), d.held[h][:0]
		if !m.moveHeld(c, h) {
			return false
		}
	}
	return true
}

// moveHeld adds the tracer's held values of an hour to the draft. It fails if one does not fit the scale of a cast.
func (m *maker) moveHeld(c *cast, h int) (ok bool) {
	d := &m.draft
	d.held[h] = slices.Grow(d.held[h], len(m.held[h]))
	for _, held := range m.held[h] {
		units, fits := c.units(held.value)
		if !fits {
			include(&m.unfit, int(c.laneOf[held.rank()]))
			return false
		}
		d.held[h] = append(d.held[h], heldLevel{held.piece, units})
	}
	return true
}
