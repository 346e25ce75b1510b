package relay

import (
	"encoding/binary"

	"github.com/prometheus/prometheus/model/value"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
)

// memo is what the relay remembers of a source between requests.
type memo struct {
	// seen is the time of the last sample, whatever became of it, and labels tells its series.
	seen, labels int64
	// unbroken is the time of the last sample, or zero if it was stale or refused.
	unbroken int64
	// contested is when two series were last seen to feed the source.
	contested int64
	// step is the last step, which has come repeats times in a row. pace is the last steady step.
	step, repeats, pace int64
}

func (m *memo) fields() [7]*int64 {
	return [...]*int64{&m.seen, &m.labels, &m.unbroken, &m.contested, &m.step, &m.repeats, &m.pace}
}

func (m *memo) load(b []byte) {
	for _, field := range m.fields() {
		var size int
		*field, size = binary.Varint(b)
		b = b[max(size, 0):]
	}
}

func (m *memo) bytes() []byte {
	b := make([]byte, 0, 40)
	for _, field := range m.fields() {
		b = binary.AppendVarint(b, *field)
	}
	return b
}

// steadySteps is how many equal steps in a row show a series' pace.
const steadySteps = 3

// joins tells whether a sample at time t follows the last one without a silence. A series that is
// steadily faster than the stated interval is held to its own pace, or it could lose a sample
// unnoticed.
func (m *memo) joins(t, interval int64) bool {
	if m.unbroken == 0 {
		return false
	}
	step := t - m.unbroken
	usual := interval
	if m.pace > 0 {
		usual = min(m.pace, interval)
	}
	if max(step-m.step, m.step-step) > step/50 {
		m.repeats = 0
	}
	if m.step, m.repeats = step, min(m.repeats+1, steadySteps); m.repeats == steadySteps {
		m.pace = step
	}
	return !cadence.Silent(step, usual)
}

// number takes the samples into the spool. After a silence, a new epoch begins.
func (s *series) number(tx *spool.Tx, interval int64, count *tally) {
	source, err := tx.Source(s.machine, s.metric, client.Duration(cadence.Period(interval, interval)))
	if err != nil {
		count.refuse(len(s.samples), "%w: relay fewer metrics, or share the machines among several relays", err)
		return
	}
	var m memo
	m.load(source.Memo)
	for i, sample := range s.samples {
		t, labels := sample.time, int64(sample.labels)
		if value.IsStaleNaN(sample.value) {
			// The scrape failed or the target has gone: nobody knows what the machine did next.
			if count.samples[stale]++; labels == m.labels && t > m.seen {
				m.unbroken = 0
			}
			continue
		}
		if s.rivalFollows(i, interval) || m.seen != 0 && labels != m.labels && max(t-m.seen, m.seen-t) <= interval/2 {
			m.contested = max(m.contested, t)
		} else if t <= m.seen {
			count.samples[old]++
			continue
		}
		m.seen, m.labels = max(m.seen, t), labels
		if m.contested != 0 && !cadence.Silent(t-m.contested, interval) {
			m.unbroken = 0
			count.refuse(1, "several series give %s of %s: relay a recording rule that leaves one series for each machine", s.metric, s.machine)
			continue
		}
		joined := m.joins(t, interval)
		if m.unbroken = t; !joined && m.repeats == steadySteps && cadence.Silent(m.pace, interval) {
			count.slowPace = client.Duration(m.pace)
		}
		switch {
		case t < source.Next:
			m.unbroken = 0
			count.refuse(1, "%s of %s has two samples in one slot of %v, its declared period: --interval must be the scrape interval", s.metric, s.machine, source.Period)
			continue
		case !joined:
			tx.Restart(source, t)
		case source.Broken:
			tx.Restart(source, source.Next)
		}
		if tx.Take(source, t, sample.value) == nil {
			count.samples[taken]++
		}
	}
	source.Memo = m.bytes()
}

// rivalFollows tells whether sample i is closely followed by one of another series.
func (s *series) rivalFollows(i int, interval int64) bool {
	if i+1 == len(s.samples) {
		return false
	}
	this, next := s.samples[i], s.samples[i+1]
	return next.labels != this.labels && next.time-this.time <= interval/2 && !value.IsStaleNaN(next.value)
}
