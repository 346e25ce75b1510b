package store

import (
	"cmp"
	"errors"
	"io"
	"iter"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
	"github.com/lacuna-archive/lacuna/internal/store/series"
	"github.com/lacuna-archive/lacuna/model"
)

// content is what a new part is to hold.
type content struct {
	day int64
	ids []model.SourceID // rising
	// facts returns those of ids[i], which last until the next call.
	facts func(i int) (sourceDay, error)
	// from reads the parts that they come from, if any.
	from cursors
	// goOn, if set, tells whether they are still wanted.
	goOn func() error
	// heads has the scrapes of each source, if they come from the head.
	heads []*series.Head
	// These are set when the part is written: each source's cohort, and the annexes of from.
	cohortOf []uint64
	annexes  []*series.File
}

// contentOf returns all that some parts of one day have of some sources. It gives up when goOn fails.
func contentOf(parts []*part, ids []model.SourceID, goOn func() error) *content {
	from := walk(parts)
	return &content{day: parts[0].day, ids: ids, from: from, goOn: goOn, facts: func(i int) (sourceDay, error) {
		if err := goOn(); err != nil {
			return sourceDay{}, err
		}
		return from.needed(ids[i])
	}}
}

// draft returns the part for some content, in the format that is in force when it is written.
func (s *Shard) draft(c *content) draft {
	return draft{c.day, func(to io.Writer) (err error) {
		defer c.from.rest()
		if c.annexes, err = c.from.annexes(); err != nil {
			return err
		}
		c.cohortOf = make([]uint64, len(c.ids))
		if s.format() < NewestFormat && !c.hasScrapes() { // a scrape, too, proves that no node can go back
			return c.writePages(to)
		}
		if s.options.Cohorts != nil {
			s.options.Cohorts(c.ids, c.cohortOf)
		}
		return c.writeGroups(to, s.options.Room)
	}}
}

// cohorts yields the places of each metric's sources in each cohort. The cursors rest after each.
func (c *content) cohorts() iter.Seq[[]int] {
	compare := func(i, j int) int {
		return cmp.Or(cmp.Compare(c.ids[i].Metric(), c.ids[j].Metric()), cmp.Compare(c.cohortOf[i], c.cohortOf[j]))
	}
	return func(yield func([]int) bool) {
		order := make([]int, len(c.ids))
		for i := range order {
			order[i] = i
		}
		slices.SortFunc(order, func(i, j int) int { return cmp.Or(compare(i, j), i-j) })
		for from, to := 0, 0; from < len(order); from = to {
			for to < len(order) && compare(order[from], order[to]) == 0 {
				to++
			}
			if !yield(order[from:to]) {
				return
			}
			c.from.rest()
		}
	}
}

func (c *content) writeGroups(to io.Writer, room *series.Room) error {
	w := dayfile.NewWriter(to, c.day*model.Day)
	var ids []model.SourceID
	for places := range c.cohorts() {
		ids = ids[:0]
		for _, i := range places {
			ids = append(ids, c.ids[i])
		}
		var err error
		if p, entries := c.groupsOf(ids); entries != nil {
			err = copyGroups(w, p, entries)
		} else {
			err = w.AddCohort(ids, func(k int) iter.Seq2[model.Fact, error] { return c.factsOf(places[k]) })
		}
		if err != nil {
			return err
		}
	}
	w.AddAnnex(func() (dayfile.Annex, error) { return c.writeScrapes(to, room) })
	_, err := w.Close()
	return err
}

func (c *content) factsOf(i int) iter.Seq2[model.Fact, error] {
	return func(yield func(model.Fact, error) bool) {
		d, err := c.facts(i)
		if err == nil {
			err = d.eachFact(c.day, func(f *model.Fact) bool { return yield(*f, nil) })
		}
		if err != nil {
			yield(model.Fact{}, err)
		}
	}
}

// groupsOf returns the groups of one part that have all the facts of a cohort and no others, if there are such.
func (c *content) groupsOf(ids []model.SourceID) (only *part, groups []*dayfile.Entry) {
	for _, from := range c.from {
		p := from.part
		_, entries, err := p.contents(ids[0].Metric())
		if err != nil || p.format < NewestFormat {
			return nil, nil // reading the facts reports any error
		}
		for k := range entries {
			switch e, n := &entries[k], lanesAmong(&entries[k], ids); {
			case n == 0:
			case n < e.Lanes() || only != nil && only != p:
				return nil, nil
			default:
				only, groups = p, append(groups, e)
			}
		}
	}
	return only, groups
}

func lanesAmong(e *dayfile.Entry, ids []model.SourceID) (n int) {
	for lane, _ := e.Lane(ids[0]); lane < e.Lanes() && e.Source(lane) <= ids[len(ids)-1]; lane++ {
		if _, found := slices.BinarySearch(ids, e.Source(lane)); found {
			n++
		}
	}
	return n
}

func copyGroups(w *dayfile.Writer, p *part, entries []*dayfile.Entry) error {
	file, err := p.open()
	if err != nil {
		return err
	}
	g := openGroups.Get().(*openGroup)
	defer openGroups.Put(g)
	for _, e := range entries {
		g.Open(file.groups, e)
		err := w.Copy(&g.Group)
		if errors.Is(err, codec.ErrChecksum) || errors.Is(err, codec.ErrMalformed) {
			err = p.damage(err)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
