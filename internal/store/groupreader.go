package store

import (
	"slices"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
	"github.com/lacuna-archive/lacuna/model"
)

// groupReader is the laneReader of format 3. The sources of several groups may alternate, so it keeps each group
// open while it is among that group's sources.
type groupReader struct {
	part    *part
	file    *dayfile.File
	walking bool
	entry   *dayfile.Entry
	lane    int
	open    []*openGroup
}

type openGroup struct {
	dayfile.Group
	page int
}

var openGroups = sync.Pool{New: func() any { return new(openGroup) }}

func (r *groupReader) seek(id model.SourceID) (model.SourceID, error) {
	opened, err := r.part.open()
	if err != nil {
		return noSource, err
	}
	if r.file != opened.groups { // it has been closed since the last use, if there was one
		r.rest()
		r.file, r.entry = opened.groups, nil
	}
	if e := r.entry; e != nil && r.lane+1 < e.Lanes() && e.Source(r.lane+1) == id {
		r.lane++
		return id, nil
	}
	metrics, found := r.file.Metrics(), noSource
	for m, _ := slices.BinarySearch(metrics, id.Metric()); m < len(metrics) && found == noSource; m++ {
		entries, err := r.file.Contents(metrics[m])
		if err != nil {
			return noSource, err
		}
		for k := range entries {
			e, lane := &entries[k], 0
			if e.Source(e.Lanes()-1) < id {
				continue
			}
			if e.Source(0) < id {
				lane, _ = e.Lane(id)
			}
			if e.Source(lane) < found {
				r.entry, r.lane, found = e, lane, e.Source(lane)
			}
		}
	}
	return found, nil
}

func (r *groupReader) group() *openGroup {
	id, page := r.entry.Source(r.lane), r.lane/dayfile.PageLanes
	for _, g := range r.open {
		// A group keeps all that it reads, and a reader of many days has many. So those begin afresh with each page.
		if g.Entry() == r.entry && (r.walking || g.page == page) {
			return g
		}
	}
	r.close(func(e *dayfile.Entry) bool { return e == r.entry || id < e.Source(0) || id > e.Source(e.Lanes()-1) })
	g := openGroups.Get().(*openGroup)
	g.Open(r.file, r.entry)
	g.page, r.open = page, append(r.open, g)
	return g
}

func (r *groupReader) close(done func(*dayfile.Entry) bool) {
	r.open = slices.DeleteFunc(r.open, func(g *openGroup) bool {
		if !done(g.Entry()) {
			return false
		}
		openGroups.Put(g)
		return true
	})
}

func (r *groupReader) rest() { r.close(func(*dayfile.Entry) bool { return true }) }

func (r *groupReader) period() int64 { return r.entry.Period }

func (r *groupReader) extremes() (least, greatest float64, _ error) {
	return r.group().Extremes(r.lane)
}

func (r *groupReader) number() (*codec.Numbering, error) { return r.group().Numbering(r.lane) }

func (r *groupReader) runs(runs []model.Fact, span model.Span) ([]model.Fact, error) {
	g := r.group()
	runs, err := g.Runs(runs, r.lane, span)
	if !r.walking {
		g.Disown()
	}
	return runs, err
}

// eachGroup visits the groups of a file. It passes each failure, of visit or to read some contents, to failed, and goes
// on if that returns nil.
func eachGroup(file *dayfile.File, visit func(*dayfile.Group) error, failed func(error) error) error {
	g := openGroups.Get().(*openGroup)
	defer openGroups.Put(g)
	judge := func(err error) error {
		if err != nil {
			return failed(err)
		}
		return nil
	}
	for _, metric := range file.Metrics() {
		entries, err := file.Contents(metric)
		err = judge(err)
		for k := 0; k < len(entries) && err == nil; k++ {
			g.Open(file, &entries[k])
			err = judge(visit(&g.Group))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func appendSources(ids []model.SourceID, e *dayfile.Entry) []model.SourceID {
	for lane := range e.Lanes() {
		ids = append(ids, e.Source(lane))
	}
	return ids
}
