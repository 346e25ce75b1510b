package points

import (
	"bytes"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/model"
)

// list adds the labels of a chain's series of a metric, a day at a time and the latest first.
func (w *Worker) list(chain []int, metric string) error {
	if metric == catalog.AnyMetric {
		return nil
	}
	for _, source := range chain {
		for _, day := range slices.Backward(w.Reader.Days()) {
			if w.hasAllOf(metric) {
				return nil
			}
			if err := w.listDay(source, metric, w.spanOf(source).Intersect(model.Span{From: day, To: day + model.Day})); err != nil {
				return err
			}
		}
	}
	return w.ctx.Err()
}

// listsMetrics tells whether the question is for the names of metrics alone.
func (w *Worker) listsMetrics() bool {
	return w.Function == Labels && !w.By.AllBut && slices.Equal(w.By.Listed, []string{NameLabel})
}

// hasMetricsOf tells whether such a question has all those of a chain already. Most targets have the same.
func (w *Worker) hasMetricsOf(chain []int) bool {
	known := len(w.named)
	if !w.listsMetrics() || known == 0 {
		return false
	}
	for _, i := range chain {
		if err := w.Reader.AddMetrics(w.named, i, w.spanOf(i), w.memory); err != nil || len(w.named) > known {
			clear(w.named) // the long way finds which are new, or meets the error again
			return false
		}
	}
	return true
}

// hasAllOf tells whether the target's series of a metric would all make one row, which the job has already.
func (w *Worker) hasAllOf(metric string) bool {
	if w.seeksOwn() {
		return w.hasKeys()
	}
	w.labels = withLabel(append(w.labels[:0], w.targets.fixed...), NameLabel, metric)
	if w.By.AllBut || slices.ContainsFunc(w.By.Listed, func(name string) bool { return valueOf(w.labels, name) == "" }) {
		return false
	}
	w.key = appendKey(w.key[:0], w.labels, w.By, Names{})
	w.mu.Lock()
	defer w.mu.Unlock()
	has := w.keys[string(w.key)]
	if has && w.listsMetrics() {
		w.named[metric] = true
	}
	return has
}

func (w *Worker) listDay(source int, metric string, span model.Span) error {
	if s := w.Sources[source]; span.Intersect(model.Span{From: s.Start, To: s.End}).Empty() {
		return nil
	}
	err := w.open(0, source, metric, span)
	for t := w.targets.terms[0]; err == nil && t.head() != ""; t.next++ {
		if w.seeksOwn() {
			err = w.meetOwn(&w.Sources[source], t.head())
			continue
		}
		w.setKey(t.head())
		if w.Function != LabelNames {
			err = w.meet(w.key)
			continue
		}
		for i := 0; i < len(w.labels) && err == nil; i++ {
			if name := w.labels[i].Name; !w.named[name] {
				w.named[name], w.key = true, appendText(appendText(w.key[:0], name), name)
				err = w.meet(w.key)
			}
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
