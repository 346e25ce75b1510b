package series

import (
	"bytes"
	"math"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// Sieve finds which values the series of one target after another may give a label. It reads only the names of series, and those
// once for each band and each list. So its findings cover the target's neighbours and the rest of the day too: they can rule a value
// out, but never prove one. It is for one goroutine.
type Sieve struct {
	Label string
	// The series of Metrics count, and those of any metric that Takes accepts, if it is set.
	Metrics []string
	Takes   func(metric string) bool
	// Counts tells whether the value of a series that has the label is of interest.
	Counts func(scrape.Series) bool

	meter
	cursor   cursor
	ofBands  map[*band]Values
	ofLayout map[*layout]Values
}

// Values sums up the values that some series give a label.
type Values struct {
	// Lacking tells that a series has none.
	Lacking bool
	// One holds a value, or "" if there is none. Several tells that there is a second value.
	One     string
	Several bool
}

func (v *Values) add(other Values) {
	v.Lacking = v.Lacking || other.Lacking
	v.Several = v.Several || other.Several || v.One != "" && other.One != "" && v.One != other.One
	if v.One == "" {
		v.One = strings.Clone(other.One)
	}
}

// Close gives back the memory that the sieve has reserved.
func (s *Sieve) Close() { s.release() }

// Values covers the series that a target has in a span.
func (s *Sieve) Values(from Stored, span model.Span) (all Values, _ error) {
	if s.ofBands == nil {
		s.ofBands, s.ofLayout = map[*band]Values{}, map[*layout]Values{}
	}
	for _, f := range from.Files {
		b, _, err := f.find(from.ID)
		if err == nil && b != nil {
			err = addOnce(&all, s.ofBands, b, s.readBand)
		}
		if err != nil {
			return all, err
		}
	}
	var last *layout
	rows := from.Head.all()
	for i := range rows {
		r := &rows[i]
		if r.layout == last || r.time < span.From || r.time >= span.To {
			continue
		}
		last = r.layout
		err := addOnce(&all, s.ofLayout, last, s.readLayout)
		if err != nil {
			return all, err
		}
	}
	return all, nil
}

// addOnce adds the values of a band or a layout, which it reads unless they are known.
func addOnce[K comparable](all *Values, known map[K]Values, key K, read func(*Values, K) error) error {
	const mostKnown = 1 << 12
	v, has := known[key]
	if !has {
		fresh := new(Values)
		err := read(fresh, key)
		if err != nil {
			return err
		}
		if len(known) == mostKnown {
			clear(known)
		}
		v, known[key] = *fresh, *fresh
	}
	all.add(v)
	return nil
}

func (s *Sieve) addSeries(v *Values, one scrape.Series) {
	value := one.Label(s.Label)
	if value == "" || s.Counts(one) {
		v.add(Values{Lacking: value == "", One: value})
	}
}

func (s *Sieve) readBand(v *Values, b *band) error {
	c := &s.cursor
	err := s.raise(&c.counted, int(b.directory))
	if err == nil {
		err = c.open(b, true)
	}
	for i := 0; i < len(s.Metrics) && err == nil; i++ {
		err = s.readMetric(v, s.Metrics[i]+prefixEnd)
	}
	for m := 0; s.Takes != nil && m < c.metrics && err == nil; m++ {
		prefix := string(c.prefix(m))
		if s.Takes(strings.TrimSuffix(prefix, prefixEnd)) {
			err = s.readMetric(v, prefix)
		}
	}
	return err
}

func (s *Sieve) readMetric(v *Values, prefix string) error {
	c, name := &s.cursor, []byte(s.Label+prefixEnd)
	err := c.turnTo(prefix)
	if err != nil || !c.hasMetric {
		return err
	}
	add := func(_ int, labels []byte) error {
		if bytes.Contains(labels, name) {
			s.addSeries(v, scrape.Series(prefix+string(labels)))
		} else {
			v.Lacking = true
		}
		return nil
	}
	if c.names.size > longText {
		return c.streamNames(math.MaxInt, add)
	}
	err = c.holdNames()
	for i := 0; i < len(c.names.labels) && err == nil; i++ {
		err = add(i, c.names.labels[i])
	}
	return err
}

func (s *Sieve) readLayout(v *Values, l *layout) error {
	if l.ids == nil {
		return s.readPacked(v, l.list)
	}
	names := l.names()
	addFamily := func(prefix string) {
		from, to := l.family(prefix)
		for _, id := range l.ids[from:to] {
			s.addSeries(v, names[id])
		}
	}
	for _, metric := range s.Metrics {
		addFamily(metric + prefixEnd)
	}
	if s.Takes != nil {
		l.eachPrefix(func(prefix string) {
			if s.Takes(strings.TrimSuffix(prefix, prefixEnd)) {
				addFamily(prefix)
			}
		})
	}
	return nil
}

func (s *Sieve) readPacked(v *Values, list scrape.List) error {
	metric, taken := "", false
	return list.Stream(func(one scrape.Series) {
		if one.Metric() != metric {
			metric = one.Metric()
			taken = slices.Contains(s.Metrics, metric) || s.Takes != nil && s.Takes(metric)
		}
		if taken {
			s.addSeries(v, one)
		}
	})
}
