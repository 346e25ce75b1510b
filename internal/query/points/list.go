package points

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/store/series"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// listedTarget is how far the listing of a source has come.
type listedTarget struct {
	*sieves
	// hasFixedRows tells that the list has all that the target's fixed labels add to it.
	hasFixedRows bool
}

// mayAdd is false only for a series of the target that adds nothing to the list.
func (t *listedTarget) mayAdd(one scrape.Series) bool {
	return !t.hasFixedRows || t.adding == nil || t.adding.Wants == nil || t.adding.Wants(one)
}

// listTargets adds the labels of the task's series, a day at a time and the latest first.
func (w *Worker) listTargets() error {
	targets, sifting := make([]listedTarget, len(w.Sources)), w.takeSifting()
	defer sifting.giveBack()
	for _, day := range slices.Backward(w.Reader.Days()) {
		for i := 0; i < len(targets) && !w.isListWhole(); i++ {
			s, t := &w.Sources[i], &targets[i]
			span := w.spanOf(i).Intersect(model.Span{From: day, To: day + model.Day})
			if span.Intersect(model.Span{From: s.Start, To: s.End}).Empty() {
				continue
			}
			if t.sieves == nil {
				t.sieves = sifting.sievesOf(i)
				t.hasFixedRows = w.hasFixedRows(t.sieves)
			}
			err := cmp.Or(w.listTarget(i, t, span), w.ctx.Err())
			if err != nil {
				return err
			}
		}
		sifting.eachSieve((*series.Sieve).ForgetBands)
	}
	return nil
}

// isListWhole tells whether no series can add to the list.
func (w *Worker) isListWhole() bool {
	if !w.seeksOwn() {
		return false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.keys) > 0
}

// hasFixedRows tells whether the list has all that the fixed labels of the target in hand add to it.
func (w *Worker) hasFixedRows(s *sieves) bool {
	switch {
	case w.Function == LabelNames:
		return !s.isNew(NameLabel) && !slices.ContainsFunc(s.fixed, func(l catalog.Label) bool { return s.isNew(l.Name) })
	case s.adding != nil:
		return true
	}
	_, has := w.oneRowOf("")
	return has
}

// listTarget adds the series that a source has in part of a day. Any series will do for the rows of its fixed labels.
func (w *Worker) listTarget(source int, t *listedTarget, span model.Span) (err error) {
	list := func(metric string) error {
		_, answers := w.limitsIn(source, metric)
		if !answers {
			return nil
		}
		err := w.listMetric(t, source, metric, span)
		if err == nil && w.isListWhole() {
			return series.ErrEnough
		}
		return err
	}
	if !t.hasFixedRows {
		err = w.Reader.Sift(t.passing, source, span, func(metric string) error {
			err := list(metric)
			w.fix(source)
			t.hasFixedRows = w.hasFixedRows(t.sieves)
			if err == nil && t.hasFixedRows {
				return series.ErrEnough
			}
			return err
		})
	}
	if err != nil || !t.hasFixedRows || t.adding == nil {
		return err
	}
	return w.Reader.Sift(t.adding, source, span, list)
}

// oneRowOf tells whether the series of a metric in the target in hand would all make one row, and whether the job has that already.
// Without a metric, it goes for all the target's series.
func (w *Worker) oneRowOf(metric string) (isOneRow, has bool) {
	if w.By.AllBut || w.seeksOwn() {
		return false, false
	}
	w.labels = withLabel(append(w.labels[:0], w.targets.fixed...), NameLabel, metric)
	if slices.ContainsFunc(w.By.Listed, func(name string) bool { return valueOf(w.labels, name) == "" }) {
		return false, false
	}
	w.key = appendKey(w.key[:0], w.labels, w.By, Names{})
	return true, w.has(w.key)
}

// listMetric adds the series that a source has of a metric in a span.
func (w *Worker) listMetric(target *listedTarget, source int, metric string, span model.Span) error {
	w.fix(source)
	isOneRow, has := w.oneRowOf(metric)
	if has {
		return nil
	}
	t := w.termFor(0, source, metric)
	if isOneRow && len(t.tests) == 0 {
		has, err := w.Reader.Has(&t.Samples, source, span)
		if has {
			err = w.meet(w.key)
		}
		return cmp.Or(err, w.ctx.Err(), w.spend(seriesCost))
	}
	var met time.Duration
	err := w.Reader.List(&t.Samples, source, span, func(name int32) (err error) {
		met++
		switch {
		case !target.mayAdd(t.Series(name)), !w.wants(t, name):
			return nil
		case w.seeksOwn():
			return w.meetOwn(&w.Sources[source], t.Series(name))
		case !t.isFirstListing(name, source):
			return nil
		case w.Function == LabelNames:
			err = target.meetNames(t.Series(name))
			target.hasFixedRows = target.hasFixedRows || w.hasFixedRows(target.sieves)
			return err
		}
		w.setKeyOf(t, name)
		err = w.meet(w.key)
		if err == nil && isOneRow {
			return series.ErrEnough
		}
		return err
	})
	if errors.Is(err, series.ErrEnough) {
		err = nil
	}
	return cmp.Or(err, w.ctx.Err(), w.spend(seriesCost+met*windowCost))
}

// meetOwn gives the answer its one row, if a series is of the kind that is sought.
func (w *Worker) meetOwn(target *catalog.Source, s scrape.Series) error {
	label := w.By.Listed[0]
	if ownKind(target, label, s.Label(label)) != w.Function {
		return nil
	}
	w.key = appendLabel(w.key[:0], catalog.Label{Name: label, Value: w.Function})
	return w.meet(w.key)
}

func (s *sifting) meetNames(one scrape.Series) (err error) {
	w := s.w
	w.labels = withLabel(catalog.SeriesLabels(w.labels, w.targets.fixed, one), NameLabel, one.Metric())
	for i := 0; i < len(w.labels) && err == nil; i++ {
		if name := w.labels[i].Name; s.isNew(name) {
			err = w.meet(appendLabel(w.key[:0], catalog.Label{Name: name, Value: name}))
		}
	}
	return err
}

// writeList is for the last task.
func (w *Worker) writeList() error {
	for key := range w.keys {
		if err := w.write([]byte(key), nil); err != nil {
			return err
		}
	}
	return nil
}

// cutList keeps only the first keys, once there are twice as many. The caller holds the lock.
func (j *Job) cutList() {
	if int64(len(j.keys)) < 2*j.MaxRows {
		return
	}
	keys := make([][]byte, 0, len(j.keys))
	for key := range j.keys {
		keys = append(keys, []byte(key))
	}
	slices.SortFunc(keys, compareKeys)
	for _, key := range keys[j.MaxRows:] {
		delete(j.keys, string(key))
		j.memory.Shrink(RowBytes + int64(len(key)))
	}
	j.lastKey = keys[j.MaxRows-1]
}

// compareKeys orders those of a list by their labels.
func compareKeys(a, b []byte) int {
	for x, y := (codec.Reader{B: a}), (codec.Reader{B: b}); ; {
		text := x.Sized()
		if order := bytes.Compare(text, y.Sized()); order != 0 || len(text) == 0 {
			return order
		}
	}
}
