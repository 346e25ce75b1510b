package spool

import (
	"errors"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/internal/feed/health"
	"github.com/lacuna-archive/lacuna/internal/feed/spool/recordlog"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// kindHealth is the kind of key under which the spool's log has the record of a machine's collectors.
const kindHealth = 32

// Judge returns the verdict on a scrape of a machine. What that shows of its collectors becomes durable with the transaction.
func (tx *Tx) Judge(machine string, checks health.Checks, report health.Report) health.Verdict {
	key, record := recordlog.Key{Kind: kindHealth, ID: xxh3.HashString(machine)}, new(health.Record)
	at := slices.IndexFunc(tx.spool.noted, func(c recordlog.Change) bool { return c.Key == key })
	var stored []byte
	var err error
	if at >= 0 {
		stored = tx.spool.noted[at].Value
	} else {
		stored, err = tx.spool.log.Get(key)
	}
	if err == nil && stored != nil {
		err = json.Unmarshal(stored, record)
	}
	if !errors.Is(err, recordlog.ErrDamaged) {
		tx.err = errors.Join(tx.err, err)
	}
	verdict := checks.Judge(report, record)
	if !record.Changed {
		return verdict
	}
	if at < 0 {
		at, tx.spool.noted = len(tx.spool.noted), append(tx.spool.noted, recordlog.Change{Key: key})
	}
	tx.spool.noted[at].Value, _ = json.Marshal(record) // its texts and numbers are valid
	return verdict
}

// holdFailure keeps an entry, whose list has been read, from an archive that would not understand its failed collector. It
// tells whether it has done so.
func (s *Spool) holdFailure(source *Source, e entry) bool {
	if s.takesFailures || e.scrape == nil || !e.scrape.list.hasFailure() {
		return false
	}
	source.holdList(e.scrape.key)
	if s.takesTargets { // or it has yet to say what it takes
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

// noteTakesFailures lets the scrapes go that holdFailure has kept.
func (s *Spool) noteTakesFailures(takes bool) {
	if takes && !s.takesFailures {
		s.releaseLists()
	}
	s.takesFailures = takes
}
