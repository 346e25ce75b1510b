package series

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// Sieve finds the metrics in which one target after another may have a series of interest. It reads only the names of series, which
// a band has for all its members together. So it can rule a series out, but never show that a target has one in a span.
//
// Interest may fade, but must never return: the sieve does not ask again about what has once been turned down. It is for one goroutine.
type Sieve struct {
	// Metrics, unless nil, lists all that may be of interest. That spares a look at the others.
	Metrics []string
	// Takes tells whether a metric is of interest.
	Takes func(metric string) bool
	// TakesLabels, if set, tells whether a metric's series may be, given all the names that their labels have.
	TakesLabels func(names []string) bool
	// Wants, if set, tells whether a series of such a metric is.
	Wants func(scrape.Series) bool

	meter
	room   *Room
	visit  func(metric string) error
	files  []*File
	cursor *cursor // from the pool, once it is needed
	// visited has the metrics of the target in hand.
	visited map[string]bool
	bands   map[*band]*siftedBand
	// taken has the metrics of each vocabulary that were of interest when the sieve last met it.
	taken map[vocabularyID][]siftedMetric
	// lastDirectory has the same for the names of metrics that it last read from a band.
	lastDirectory struct {
		prefixes []byte
		taken    []siftedMetric
		counted  int // on the meter
	}
	// These have been turned down: the stored names of a metric, and the series of heads by their numbers.
	dullNames  map[string]bool
	dullSeries map[*Dictionary][]bool
	bandBytes  int // of bands, on the meter
}

// siftedBand is what may still be of interest in a band.
type siftedBand struct{ metrics []siftedMetric }

type siftedMetric struct {
	name   string
	labels []string // their names, if the band's vocabulary has told them
	// sample is a series that was wanted when the metric was last sifted, or "".
	sample scrape.Series
}

// ErrEnough may be returned by a visitor, to end the sifting of a target without a failure.
var ErrEnough = errors.New("the target has been sifted enough")

// ForgetBands frees what the sieve knows of bands, as when it turns to another day.
func (s *Sieve) ForgetBands() {
	clear(s.bands)
	s.free(s.bandBytes)
	s.bandBytes = 0
}

// Rest lets go of all files and heads. The sieve still knows which names it has turned down, and their memory stays reserved.
func (s *Sieve) Rest() {
	s.ForgetBands()
	for _, dull := range s.dullSeries {
		s.free(len(dull))
	}
	clear(s.dullSeries)
	c := s.cursor
	s.cursor, s.files, s.visit = nil, nil, nil
	if c == nil {
		return
	}
	s.free(c.counted)
	if c.counted <= meterStep {
		c.band, c.counted = nil, 0
		sieveCursors.Put(c)
	}
}

var sieveCursors = sync.Pool{New: func() any { return new(cursor) }}

// Sift visits, once each, the metrics in which a target may have a wanted series in a span. The room keeps vocabularies.
func (s *Sieve) Sift(from Stored, span model.Span, room *Room, visit func(metric string) error) (err error) {
	if s.bands == nil {
		s.bands, s.visited = map[*band]*siftedBand{}, map[string]bool{}
		s.taken, s.dullNames, s.dullSeries = map[vocabularyID][]siftedMetric{}, map[string]bool{}, map[*Dictionary][]bool{}
	}
	if len(s.visited) > 0 {
		s.visited = map[string]bool{}
	}
	s.room, s.visit, s.files = room, visit, append(s.files[:0], from.Files...) // the visitor may reuse the list
	var last *layout
	for i, rows := 0, from.Head.all(); i < len(rows) && err == nil; i++ {
		r := &rows[i]
		if r.layout != last && span.From <= r.time && r.time < span.To {
			last, err = r.layout, s.siftLayout(r.layout)
		}
	}
	for i := 0; i < len(s.files) && err == nil; i++ {
		var b *band
		b, _, err = s.files[i].find(from.ID)
		if b != nil {
			err = s.siftBand(b)
		}
	}
	if errors.Is(err, ErrEnough) {
		return nil
	}
	return err
}

func (s *Sieve) offer(metric string) error {
	if s.visited[metric] {
		return nil
	}
	s.visited[metric] = true
	return s.visit(metric)
}

func (s *Sieve) wants(one scrape.Series) bool { return s.Wants == nil || s.Wants(one) }

func (s *Sieve) siftLayout(l *layout) error {
	if l.ids == nil {
		return s.siftPacked(l.list)
	}
	names, dull := l.names(), s.dullSeries[l.in]
	if more := len(names) - len(dull); more > 0 {
		if s.take(more) != nil {
			return s.refusal
		}
		dull = append(dull, make([]bool, more)...)
		s.dullSeries[l.in] = dull
	}
	sift := func(ids []int32) (err error) {
		for i := 0; i < len(ids) && err == nil; i++ {
			if dull[ids[i]] {
				continue
			}
			one := names[ids[i]]
			switch metric := one.Metric(); {
			case s.visited[metric]:
			case s.Takes(metric) && s.wants(one):
				err = s.offer(metric)
			default:
				dull[ids[i]] = true
			}
		}
		return err
	}
	if s.Metrics == nil {
		return sift(l.ids)
	}
	var err error
	for i := 0; i < len(s.Metrics) && err == nil; i++ {
		from, to := l.family(s.Metrics[i] + prefixEnd)
		err = sift(l.ids[from:to])
	}
	return err
}

func (s *Sieve) siftPacked(list scrape.List) error {
	metric, taken := "", false
	return list.Stream(func(one scrape.Series) error {
		if one.Metric() != metric {
			metric = strings.Clone(one.Metric())
			taken = s.Takes(metric)
		}
		if !taken || !s.wants(one) {
			return nil
		}
		taken = false
		return s.offer(metric)
	})
}

func (s *Sieve) siftBand(b *band) (err error) {
	sifted := s.bands[b]
	if sifted == nil {
		sifted = new(siftedBand)
		sifted.metrics, err = s.metricsOf(b)
		s.bands[b] = sifted
	}
	kept, rest := sifted.metrics[:0], sifted.metrics
	for ; len(rest) > 0 && err == nil; rest = rest[1:] {
		m, isOfInterest := &rest[0], true
		if !s.visited[m.name] {
			isOfInterest, err = s.siftMetric(b, m)
		}
		if isOfInterest {
			kept, err = append(kept, *m), s.offer(m.name)
		}
	}
	if len(kept)+len(rest) < len(sifted.metrics) {
		sifted.metrics = append(kept, rest...)
	}
	return err
}

// metricsOf returns the metrics of a band that a first look does not rule out.
func (s *Sieve) metricsOf(b *band) (all []siftedMetric, err error) {
	if s.Metrics != nil {
		for _, metric := range s.Metrics {
			all = append(all, siftedMetric{name: metric})
		}
	} else {
		all, err = s.takenIn(b)
	}
	return all, cmp.Or(err, s.raise(&s.bandBytes, s.bandBytes+bytesOfSifted(all)))
}

func bytesOfSifted(all []siftedMetric) int {
	const eachBytes = 96
	bytes := eachBytes
	for i := range all {
		bytes += eachBytes + len(all[i].name)
	}
	return bytes
}

// takenIn returns the metrics of a band that the sieve takes. It reads the band's vocabulary only if that can rule more out.
func (s *Sieve) takenIn(b *band) (all []siftedMetric, err error) {
	id := b.vocabulary.Load()
	if id != nil && s.taken[*id] != nil {
		s.taken[*id] = slices.DeleteFunc(s.taken[*id], func(m siftedMetric) bool { return !s.takes(&m) })
		return slices.Clone(s.taken[*id]), nil
	}
	v := s.room.vocabulary(id)
	if v == nil {
		all, err = s.takenByName(b)
		if err == nil && len(all) > 0 && s.TakesLabels != nil && id != &noVocabulary {
			v, err = s.cursor.readVocabulary(s.room)
		}
	}
	if v == nil {
		return all, err
	}
	all = []siftedMetric{}
	for _, m := range v.metrics {
		all = s.appendTaken(all, siftedMetric{name: m.name, labels: m.labels})
	}
	s.taken[v.id] = slices.Clone(all)
	return all, s.take(bytesOfSifted(all))
}

// takenByName is takenIn without the band's vocabulary.
func (s *Sieve) takenByName(b *band) ([]siftedMetric, error) {
	err := s.open(b)
	if err != nil {
		return nil, err
	}
	c, last := s.cursor, &s.lastDirectory
	if bytes.Equal(c.prefixes, last.prefixes) {
		last.taken = slices.DeleteFunc(last.taken, func(m siftedMetric) bool { return !s.takes(&m) })
		return slices.Clone(last.taken), nil
	}
	last.prefixes, last.taken = append(last.prefixes[:0], c.prefixes...), last.taken[:0]
	for m := range c.metrics {
		last.taken = s.appendTaken(last.taken, siftedMetric{name: strings.TrimSuffix(string(c.prefix(m)), prefixEnd)})
	}
	return slices.Clone(last.taken), s.raise(&last.counted, len(last.prefixes)+bytesOfSifted(last.taken))
}

func (s *Sieve) appendTaken(all []siftedMetric, m siftedMetric) []siftedMetric {
	if s.takes(&m) {
		return append(all, m)
	}
	return all
}

func (s *Sieve) takes(m *siftedMetric) bool {
	return (m.labels == nil || s.TakesLabels == nil || s.TakesLabels(m.labels)) && s.Takes(m.name)
}

// open has the cursor read a band, unless it does.
func (s *Sieve) open(b *band) error {
	if s.cursor == nil {
		s.cursor = sieveCursors.Get().(*cursor)
	}
	c := s.cursor
	if c.band == b {
		return nil
	}
	err := s.raise(&c.counted, int(b.directory))
	if err == nil {
		err = c.open(b, true)
	}
	if err != nil {
		c.band = nil
	}
	return err
}

// siftMetric tells whether a band may have a wanted series of a metric.
func (s *Sieve) siftMetric(b *band, m *siftedMetric) (bool, error) {
	switch {
	case !s.takes(m):
		return false, nil
	case m.sample != "" && s.wants(m.sample), s.Wants == nil && s.Metrics == nil:
		return true, nil
	}
	prefix, err := m.name+prefixEnd, s.open(b)
	if err == nil {
		err = s.cursor.turnTo(prefix)
	}
	if err != nil || !s.cursor.hasMetric {
		return false, err
	}
	if s.Wants == nil {
		m.sample = scrape.Series(prefix)
		return true, nil
	}
	err = s.siftNames(prefix, func(_ int, labels []byte) error {
		one := scrape.Series(prefix + string(labels))
		if !s.Wants(one) {
			return nil
		}
		err := s.raise(&s.bandBytes, s.bandBytes+max(len(one)-len(m.sample), 0))
		m.sample = one
		return cmp.Or(err, errFound)
	})
	if errors.Is(err, errFound) {
		return true, nil
	}
	return false, err
}

// siftNames visits the series of the cursor's metric until that fails. It passes over them if the same have all been visited before.
func (s *Sieve) siftNames(prefix string, visit func(place int, labels []byte) error) error {
	const mostDull = 1 << 12
	c := s.cursor
	if c.names.size > longText {
		return c.eachName(visit)
	}
	packed, err := c.packedNames()
	key := slices.Concat([]byte(prefix), packed)
	if err != nil || s.dullNames[string(key)] {
		return err
	}
	err = c.eachName(visit)
	if err == nil && len(s.dullNames) < mostDull {
		s.dullNames[string(key)], err = true, s.take(len(key))
	}
	return err
}
