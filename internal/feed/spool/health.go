package spool

import (
	"errors"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/internal/feed/health"
	"github.com/lacuna-archive/lacuna/internal/feed/spool/recordlog"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// kindHealth is the kind of key under which the spool's log has the record of a machine's collectors.
const kindHealth = 32

func healthKey(machine string) recordlog.Key {
	return recordlog.Key{Kind: kindHealth, ID: xxh3.HashString(machine)}
}

// recordOf returns a copy of a machine's record, as the running transaction has left it. One that is damaged is empty.
func (s *Spool) recordOf(machine string) (*health.Record, error) {
	key, record := healthKey(machine), new(health.Record)
	stored, err := s.log.Get(key)
	for _, change := range s.noted {
		if change.Key == key {
			stored, err = change.Value, nil
		}
	}
	if err == nil && stored != nil {
		err = json.Unmarshal(stored, record)
	}
	if errors.Is(err, recordlog.ErrDamaged) {
		err = nil
	}
	return record, err
}

// withRecord calls use with a machine's record. What that changes becomes durable with the transaction.
func (tx *Tx) withRecord(machine string, use func(*health.Record)) {
	s, key := tx.spool, healthKey(machine)
	record, err := s.recordOf(machine)
	tx.err = errors.Join(tx.err, err)
	if use(record); record.Changed {
		value, _ := json.Marshal(record) // its texts and numbers are valid
		s.noted = append(slices.DeleteFunc(s.noted, func(c recordlog.Change) bool { return c.Key == key }), recordlog.Change{Key: key, Value: value})
	}
}

// Judge returns the verdict on a scrape of a machine.
func (tx *Tx) Judge(machine string, checks health.Checks, report health.Report) (verdict health.Verdict) {
	tx.withRecord(machine, func(record *health.Record) {
		verdict = checks.Judge(report, record)
		if _, known := tx.spool.unasked[machine]; known || len(record.Questions()) == 0 {
			return
		}
		tx.spool.unasked[machine] = true
		select {
		case tx.spool.newQuestion <- struct{}{}:
		default:
		}
	})
	return verdict
}

// holdFailure keeps an entry, whose list has been read, from an archive that would not understand its failed collector, or has
// yet to be asked about one. It tells whether it has done so.
func (s *Spool) holdFailure(source *Source, e entry) bool {
	if e.scrape != nil && s.unasked[source.local] {
		source.holdList(e.scrape.key)
		return true
	}
	if s.isDated() || e.scrape == nil || !e.scrape.list.hasFailure() {
		return false
	}
	source.holdList(e.scrape.key)
	if s.features != 0 { // or it has yet to say what it takes
		s.warnFeatures.Do(func() {
			s.cfg.Log.Error("scrapes in which a collector has failed wait in the spool until the archive takes them: upgrade all its nodes")
		})
	}
	return true
}

func (l *list) hasFailure() bool {
	if l.failed == nil {
		series, _ := l.series.Series() // they lay under a checksum
		l.failed = new(slices.ContainsFunc(series, func(s scrape.Series) bool { return s.Metric() == scrape.FailedMetric }))
	}
	return *l.failed
}

// noteFeatures takes note of the archive's set, and lets the scrapes go that holdFailure has kept for a later one.
func (s *Spool) noteFeatures(features int) {
	if features > s.features {
		s.releaseLists()
	}
	s.features = features
}

func (s *Spool) isDated() bool { return s.features >= wire.DatedFeatures }
